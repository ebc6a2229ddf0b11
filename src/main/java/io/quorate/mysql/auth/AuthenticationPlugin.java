package io.quorate.mysql.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Optional;

/**
 * The challenge-response methods that a client may choose. In both, the server stores H(H(password)) and the client
 * sends H(password) masked with a hash of that verifier and the connection's nonce.
 */
public enum AuthenticationPlugin {
    NATIVE_PASSWORD("mysql_native_password", "SHA-1"),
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

    public String getProtocolName() {
        return protocolName;
    }

    /** Computes what a client sends to prove that it knows the password. */
    public byte[] computeProof(String password, byte[] nonce) {
        return applyMask(computeHash(password.getBytes(UTF_8)), computeMask(computeVerifier(password), nonce));
    }

    byte[] computeVerifier(String password) {
        return computeHash(computeHash(password.getBytes(UTF_8)));
    }

    boolean verifyProof(byte[] verifier, byte[] nonce, byte[] proof) {
        return proof.length == verifier.length
                && MessageDigest.isEqual(verifier, computeHash(applyMask(proof, computeMask(verifier, nonce))));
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

    private byte[] computeMask(byte[] verifier, byte[] nonce) {
        return this == NATIVE_PASSWORD ? computeHash(nonce, verifier) : computeHash(verifier, nonce);
    }

    private static byte[] applyMask(byte[] bytes, byte[] mask) {
        byte[] result = new byte[bytes.length];
        for (int index = 0; index < result.length; index++) {
            result[index] = (byte) (bytes[index] ^ mask[index]);
        }
        return result;
    }
}
