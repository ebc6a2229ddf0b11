package io.quorate.mysql.auth;

import static io.quorate.mysql.auth.NativePassword.computeSha256;

import java.security.MessageDigest;
import java.util.HexFormat;

/**
 * A client's answer to its account's challenge, with the context of its connection.
 *
 * @param nonce the nonce of the connection's greeting
 * @param nonceResponse the answer to {@code nonce}
 * @param response a secret, because it is the same on every connection
 * @param serverCertificate the DER encoding of the certificate that the client was shown; empty without TLS
 */
public record PasswordProof(byte[] nonce, byte[] nonceResponse, byte[] response, byte[] serverCertificate) {
    private static final String SHA256_SIGNATURE_PREFIX = "\u0001";

    /**
     * Returns whether the client failed to answer this connection's nonce, as one does that has
     * only captured {@code response}.
     *
     * @param verifier the result of {@link PasswordHash#verifyProof}
     */
    public boolean isReplayed(byte[] verifier) {
        return !NativePassword.verifyResponse(nonce, nonceResponse, verifier);
    }

    /** Returns whether the client answered this connection's nonce with {@code secret}. */
    public boolean matchesSecret(String secret) {
        return MessageDigest.isEqual(NativePassword.computeResponse(nonce, secret), nonceResponse);
    }

    /** Returns a text that identifies {@code response} and does not suffice to log in. */
    public String computeFingerprint() {
        return HexFormat.of().formatHex(computeSha256(response));
    }

    /**
     * Returns the info text of the OK packet that ends the login. It binds the server certificate to the password,
     * which lets MariaDB's connectors verify the server without a trust store. Empty where that does not apply.
     *
     * @param verifier the result of {@link PasswordHash#verifyProof}
     */
    public String signCertificate(byte[] verifier) {
        if (serverCertificate.length == 0) {
            return "";
        }
        byte[] signature = computeSha256(verifier, nonce, computeSha256(serverCertificate));
        return SHA256_SIGNATURE_PREFIX + HexFormat.of().withUpperCase().formatHex(signature);
    }
}
