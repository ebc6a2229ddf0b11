package io.quorate.mysql.auth;

import static io.quorate.mysql.auth.AuthenticationPlugin.CACHING_SHA2_PASSWORD;
import static io.quorate.mysql.auth.AuthenticationPlugin.NATIVE_PASSWORD;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The stored hashes of one password, one for each {@link AuthenticationPlugin}. Neither suffices to log in. */
public record PasswordVerifier(byte[] sha1Verifier, byte[] sha256Verifier) {
    private static final Pattern HASHES = Pattern.compile("([0-9a-f]{40}):([0-9a-f]{64})");
    private static final String SHA256_SIGNATURE_PREFIX = "\u0001";

    public static PasswordVerifier fromPassword(String password) {
        return new PasswordVerifier(
                NATIVE_PASSWORD.computeVerifier(password), CACHING_SHA2_PASSWORD.computeVerifier(password));
    }

    /** The inverse of {@link #formatHashes}. */
    public static PasswordVerifier parseHashes(String text) {
        Matcher matcher = HASHES.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("malformed password hashes, expected pattern=" + HASHES);
        }
        return new PasswordVerifier(
                HexFormat.of().parseHex(matcher.group(1)), HexFormat.of().parseHex(matcher.group(2)));
    }

    public String formatHashes() {
        return HexFormat.of().formatHex(sha1Verifier) + ":" + HexFormat.of().formatHex(sha256Verifier);
    }

    public boolean verifyProof(PasswordProof proof) {
        byte[] verifier = proof.plugin() == NATIVE_PASSWORD ? sha1Verifier : sha256Verifier;
        return proof.plugin().verifyProof(verifier, proof.nonce(), proof.response());
    }

    /**
     * Returns the info text of the OK packet that ends a login. It binds the server certificate to the password, which
     * lets MariaDB's connectors verify the server without a trust store. Empty where that does not apply.
     */
    public String signCertificate(PasswordProof proof) {
        if (proof.plugin() != NATIVE_PASSWORD || proof.serverCertificate().length == 0) {
            return "";
        }
        byte[] fingerprint = CACHING_SHA2_PASSWORD.computeHash(proof.serverCertificate());
        byte[] signature = CACHING_SHA2_PASSWORD.computeHash(sha1Verifier, proof.nonce(), fingerprint);
        return SHA256_SIGNATURE_PREFIX + HexFormat.of().withUpperCase().formatHex(signature);
    }
}
