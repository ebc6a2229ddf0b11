package io.quorate.mysql.auth;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/**
 * The stored form of a password: the salted PBKDF2-HMAC-SHA512 of the proof
 * that a client sends. The first 32 bytes of the hash check the proof. The other 20 encrypt the verifier of
 * mysql_native_password, which is a fast hash of the password and must therefore not be stored as it is.
 */
public record PasswordHash(int iterationCount, byte[] salt, byte[] hash) {
    private static final int ITERATION_COUNT = 10_000;
    private static final int SALT_BYTES = 16;
    private static final int CHECK_BYTES = 32;
    private static final int HASH_BYTES = CHECK_BYTES + 20;
    private static final String ALGORITHM = "PBKDF2WithHmacSHA512";

    /** The last field is unused. Stored accounts have it, and nodes of release 0.2.0 require it. */
    private static final Pattern TEXT_FORM =
            Pattern.compile("pbkdf2-sha512:(\\d{1,9}):([0-9a-f]{32}):([0-9a-f]{104}):[0-9a-f]{104}");

    private static final HexFormat HEX = HexFormat.of();
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Hashes {@code password} with a new salt, which takes tens of milliseconds. */
    public static PasswordHash fromPassword(String user, String password) {
        return createHash(user, password, ITERATION_COUNT);
    }

    /** Hashes a random secret of the cluster. It cannot be guessed, so one iteration suffices. */
    public static PasswordHash fromGeneratedSecret(String user, String secret) {
        return createHash(user, secret, 1);
    }

    /** The inverse of {@link #formatText}. */
    public static PasswordHash parseText(String text) {
        Matcher matcher = TEXT_FORM.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("malformed password hash, expected pattern=" + TEXT_FORM);
        }
        return new PasswordHash(
                Integer.parseInt(matcher.group(1)), HEX.parseHex(matcher.group(2)), HEX.parseHex(matcher.group(3)));
    }

    public String formatText() {
        return String.join(
                ":",
                "pbkdf2-sha512",
                Integer.toString(iterationCount),
                HEX.formatHex(salt),
                HEX.formatHex(hash),
                HEX.formatHex(new byte[HASH_BYTES]));
    }

    /** Returns the verifier of mysql_native_password if {@code proof} is valid. Too slow for an event loop. */
    public Optional<byte[]> verifyProof(PasswordProof proof) {
        byte[] plaintext = NativePassword.applyMask(hash, deriveKey(proof.response(), salt, iterationCount));
        return MessageDigest.isEqual(new byte[CHECK_BYTES], Arrays.copyOf(plaintext, CHECK_BYTES))
                ? Optional.of(Arrays.copyOfRange(plaintext, CHECK_BYTES, HASH_BYTES))
                : Optional.empty();
    }

    public boolean matchesPassword(String user, String password) {
        byte[] response = NativePassword.computeProof(user, password);
        return verifyProof(new PasswordProof(new byte[0], new byte[0], response, new byte[0]))
                .isPresent();
    }

    private static PasswordHash createHash(String user, String password, int iterationCount) {
        byte[] salt = new byte[SALT_BYTES];
        RANDOM.nextBytes(salt);
        byte[] plaintext = ByteBuffer.allocate(HASH_BYTES)
                .put(CHECK_BYTES, NativePassword.computeVerifier(password))
                .array();
        byte[] key = deriveKey(NativePassword.computeProof(user, password), salt, iterationCount);
        return new PasswordHash(iterationCount, salt, NativePassword.applyMask(plaintext, key));
    }

    private static byte[] deriveKey(byte[] proof, byte[] salt, int iterationCount) {
        PBEKeySpec input =
                new PBEKeySpec(HEX.formatHex(proof).toCharArray(), salt, iterationCount, HASH_BYTES * Byte.SIZE);
        try {
            return SecretKeyFactory.getInstance(ALGORITHM).generateSecret(input).getEncoded();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK has no key derivation function " + ALGORITHM, e);
        }
    }
}
