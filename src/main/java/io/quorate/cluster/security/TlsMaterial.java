package io.quorate.cluster.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The PEM text of a process's identity file and of the trusted authorities, read at one time. */
record TlsMaterial(String identity, String authorities) {
    private static final Pattern PRIVATE_KEY =
            Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]*)-----END PRIVATE KEY-----\\s*");

    static TlsMaterial read(Credentials credentials, String processId) throws IOException {
        return new TlsMaterial(
                Files.readString(credentials.getIdentityFile(processId)),
                Files.readString(credentials.getAuthorityFile()));
    }

    /** Netty's PEM reader would load Bouncy Castle, which costs each process 20 MiB. */
    PrivateKey parsePrivateKey() throws GeneralSecurityException {
        Matcher matcher = PRIVATE_KEY.matcher(identity);
        if (!matcher.find()) {
            throw new InvalidKeySpecException("the identity file has no unencrypted PKCS #8 private key");
        }
        PKCS8EncodedKeySpec key =
                new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(matcher.group(1)));
        return KeyFactory.getInstance(parseCertificate().getPublicKey().getAlgorithm())
                .generatePrivate(key);
    }

    X509Certificate parseCertificate() throws CertificateException {
        return parseCertificateChain().getFirst();
    }

    List<X509Certificate> parseCertificateChain() throws CertificateException {
        return parseCertificates(PRIVATE_KEY.matcher(identity).replaceAll(""));
    }

    List<X509Certificate> parseAuthorities() throws CertificateException {
        return parseCertificates(authorities);
    }

    static List<X509Certificate> parseCertificates(String pem) throws CertificateException {
        List<X509Certificate> certificates =
                CertificateFactory.getInstance("X.509")
                        .generateCertificates(new ByteArrayInputStream(pem.getBytes(UTF_8)))
                        .stream()
                        .map(X509Certificate.class::cast)
                        .toList();
        if (certificates.isEmpty()) {
            throw new CertificateException("the file has no certificate");
        }
        return certificates;
    }

    /** Throws unless the certificate is currently valid and signed by one of the authorities. */
    void verifyCertificate() throws GeneralSecurityException {
        X509Certificate certificate = parseCertificate();
        certificate.checkValidity();
        X509Certificate issuer = parseAuthorities().stream()
                .filter(authority -> authority.getSubjectX500Principal().equals(certificate.getIssuerX500Principal()))
                .findFirst()
                .orElseThrow(() -> new CertificateException(
                        "issuer '" + certificate.getIssuerX500Principal() + "' is not in ca.pem"));
        certificate.verify(issuer.getPublicKey());
    }

    @Override
    public String toString() {
        return "TlsMaterial[redacted]";
    }
}
