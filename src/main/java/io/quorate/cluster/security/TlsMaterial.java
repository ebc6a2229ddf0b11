package io.quorate.cluster.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;

/** The PEM text of a process's identity file and of the trusted authorities, read at one time. */
record TlsMaterial(String identity, String authorities) {
    static TlsMaterial read(Credentials credentials, String processId) throws IOException {
        return new TlsMaterial(
                Files.readString(credentials.getIdentityFile(processId)),
                Files.readString(credentials.getAuthorityFile()));
    }

    InputStream openIdentity() {
        return new ByteArrayInputStream(identity.getBytes(UTF_8));
    }

    X509Certificate parseCertificate() throws CertificateException {
        return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(openIdentity());
    }

    List<X509Certificate> parseAuthorities() throws CertificateException {
        return CertificateFactory.getInstance("X.509")
                .generateCertificates(new ByteArrayInputStream(authorities.getBytes(UTF_8)))
                .stream()
                .map(X509Certificate.class::cast)
                .toList();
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
