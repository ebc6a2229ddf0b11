package io.quorate.mysql.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * The challenge-response method of mysql_native_password. The client sends SHA-1(password), masked with a hash of the
 * challenge and the verifier SHA-1(SHA-1(password)).
 */
public final class NativePassword {
    private NativePassword() {}

    /**
     * Returns the challenge of {@code user}, whose suffix {@code @GROUP} is ignored. It is the same on every
     * connection, which lets {@link PasswordHash} store a salted hash of the answer (journal/client-authentication.md).
     */
    public static byte[] computeChallenge(String user) {
        String accountName = user.split("@", 2)[0];
        return Greeting.encodeNonce(computeSha256(("quorate:" + accountName).getBytes(UTF_8)));
    }

    /** Computes what a client sends to prove that it knows the password. */
    public static byte[] computeProof(String user, String password) {
        return computeResponse(computeChallenge(user), password);
    }

    static byte[] computeResponse(byte[] challenge, String password) {
        return applyMask(computeSha1(password.getBytes(UTF_8)), computeSha1(challenge, computeVerifier(password)));
    }

    /** Returns whether {@code response} answers {@code challenge} for the password that has {@code verifier}. */
    static boolean verifyResponse(byte[] challenge, byte[] response, byte[] verifier) {
        return response.length == verifier.length
                && MessageDigest.isEqual(verifier, computeSha1(applyMask(response, computeSha1(challenge, verifier))));
    }

    static byte[] computeVerifier(String password) {
        return computeSha1(computeSha1(password.getBytes(UTF_8)));
    }

    static byte[] applyMask(byte[] bytes, byte[] mask) {
        byte[] result = new byte[bytes.length];
        for (int index = 0; index < result.length; index++) {
            result[index] = (byte) (bytes[index] ^ mask[index % mask.length]);
        }
        return result;
    }

    static byte[] computeSha256(byte[]... parts) {
        return computeHash("SHA-256", parts);
    }

    private static byte[] computeSha1(byte[]... parts) {
        return computeHash("SHA-1", parts);
    }

    private static byte[] computeHash(String algorithm, byte[]... parts) {
        try {
            MessageDigest digest = MessageDigest.getInstance(algorithm);
            for (byte[] part : parts) {
                digest.update(part);
            }
            return digest.digest();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK has no message digest " + algorithm, e);
        }
    }
}
