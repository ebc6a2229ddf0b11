package io.quorate.mysql.auth;

import static io.quorate.mysql.auth.AuthenticationPlugin.CACHING_SHA2_PASSWORD;
import static io.quorate.mysql.auth.AuthenticationPlugin.NATIVE_PASSWORD;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Optional;

/**
 * The challenge-response methods that a client may choose. In both, the client sends H(password) masked with a hash of
 * the challenge and the verifier H(H(password)).
 */
public enum AuthenticationPlugin {
    NATIVE_PASSWORD("mysql_native_password", "SHA-1"),

    /** Only routers of release 0.1.0 relay proofs of this plugin; see {@link PasswordExchange}. */
    CACHING_SHA2_PASSWORD("caching_sha2_password", "SHA-256");

    private final String protocolName;
    private final String algorithm;

    AuthenticationPlugin(String protocolName, String algorithm) {
        this.protocolName = protocolName;
        this.algorithm = algorithm;
    }

    public static Optional<AuthenticationPlugin> findByName(String protocolName) {
        return Arrays.stream(values())
                .filter(plugin -> plugin.protocolName.equals(protocolName))
                .findFirst();
    }

    /**
     * Returns the challenge of {@code user}, whose suffix {@code @GROUP} is ignored. It is the same on every
     * connection, which lets {@link PasswordHash} store a salted hash of the answer (journal/client-authentication.md).
     */
    public static byte[] computeChallenge(String user) {
        String accountName = user.split("@", 2)[0];
        return Greeting.encodeNonce(CACHING_SHA2_PASSWORD.computeHash(("quorate:" + accountName).getBytes(UTF_8)));
    }

    public String getProtocolName() {
        return protocolName;
    }

    /** Computes what a client sends to prove that it knows the password. */
    public byte[] computeProof(String user, String password) {
        return computeResponse(computeChallenge(user), password);
    }

    byte[] computeResponse(byte[] challenge, String password) {
        return applyMask(computeHash(password.getBytes(UTF_8)), computeMask(computeVerifier(password), challenge));
    }

    /** Returns whether {@code response} answers {@code challenge} for the password that has {@code verifier}. */
    boolean verifyResponse(byte[] challenge, byte[] response, byte[] verifier) {
        return response.length == verifier.length
                && MessageDigest.isEqual(verifier, computeHash(applyMask(response, computeMask(verifier, challenge))));
    }

    byte[] computeVerifier(String password) {
        return computeHash(computeHash(password.getBytes(UTF_8)));
    }

    byte[] computeHash(byte[]... parts) {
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

    private byte[] computeMask(byte[] verifier, byte[] challenge) {
        return this == NATIVE_PASSWORD ? computeHash(challenge, verifier) : computeHash(verifier, challenge);
    }

    static byte[] applyMask(byte[] bytes, byte[] mask) {
        byte[] result = new byte[bytes.length];
        for (int index = 0; index < result.length; index++) {
            result[index] = (byte) (bytes[index] ^ mask[index % mask.length]);
        }
        return result;
    }
}
