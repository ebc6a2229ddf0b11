package io.quorate.mysql.auth;

/**
 * A client's answer to the challenge of one connection.
 *
 * @param serverCertificate the DER encoding of the certificate that the client was shown; empty without TLS
 */
public record PasswordProof(AuthenticationPlugin plugin, byte[] nonce, byte[] response, byte[] serverCertificate) {}
