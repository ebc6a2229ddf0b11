package io.quorate.mysql.auth;

import java.security.MessageDigest;
import java.util.HexFormat;

/**
 * A client's answer to its account's challenge, with the context of its connection.
 *
 * @param nonce the nonce of the connection's greeting
 * @param nonceResponse the answer to {@code nonce}, which only mysql_native_password has
 * @param response a secret, because it is the same on every connection
 * @param serverCertificate the DER encoding of the certificate that the client was shown; empty without TLS
 */
public record PasswordProof(
        AuthenticationPlugin plugin, byte[] nonce, byte[] nonceResponse, byte[] response, byte[] serverCertificate) {
    private static final String SHA256_SIGNATURE_PREFIX = "\u0001";

    /**
     * Returns whether a mysql_native_password client failed to answer this connection's nonce, as one does that has
     * only captured {@code response}.
     *
     * @param verifier the result of {@link PasswordHash#verifyProof}
     */
    public boolean isReplayed(byte[] verifier) {
        return plugin == AuthenticationPlugin.NATIVE_PASSWORD && !plugin.verifyResponse(nonce, nonceResponse, verifier);
    }

    /** Returns whether the client answered this connection's nonce with {@code secret}. */
    public boolean matchesSecret(String secret) {
        return MessageDigest.isEqual(
                AuthenticationPlugin.NATIVE_PASSWORD.computeResponse(nonce, secret), nonceResponse);
    }

    /** Returns a text that identifies {@code response} and does not suffice to log in. */
    public String computeFingerprint() {
        return plugin + ":" + HexFormat.of().formatHex(computeSha256(response));
    }

    /**
     * Returns the info text of the OK packet that ends the login. It binds the server certificate to the password,
     * which lets MariaDB's connectors verify the server without a trust store. Empty where that does not apply.
     *
     * @param verifier the result of {@link PasswordHash#verifyProof}
     */
    public String signCertificate(byte[] verifier) {
        if (plugin != AuthenticationPlugin.NATIVE_PASSWORD || serverCertificate.length == 0) {
            return "";
        }
        byte[] signature = computeSha256(verifier, nonce, computeSha256(serverCertificate));
        return SHA256_SIGNATURE_PREFIX + HexFormat.of().withUpperCase().formatHex(signature);
    }

    private static byte[] computeSha256(byte[]... parts) {
        return AuthenticationPlugin.CACHING_SHA2_PASSWORD.computeHash(parts);
    }
}
