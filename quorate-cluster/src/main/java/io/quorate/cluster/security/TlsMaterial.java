package io.quorate.cluster.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.NetUtil;
import io.quorate.cluster.Address;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.security.auth.x500.X500Principal;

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

    /** Throws unless the certificate is that of {@code processId} and belongs to the private key. */
    void verifyIdentity(String processId) throws GeneralSecurityException {
        X509Certificate certificate = parseCertificate();
        X500Principal subject = certificate.getSubjectX500Principal();
        if (findCommonName(subject).filter(processId::equals).isEmpty()) {
            throw new CertificateException("certificate subject is '%s', expected CN=%s".formatted(subject, processId));
        }
        String algorithm = certificate.getPublicKey().getAlgorithm();
        Signature signature = Signature.getInstance(
                switch (algorithm) {
                    case "EC" -> "SHA256withECDSA";
                    case "RSA" -> "SHA256withRSA";
                    default -> algorithm;
                });
        signature.initSign(parsePrivateKey());
        byte[] signed = signature.sign();
        signature.initVerify(certificate.getPublicKey());
        if (!signature.verify(signed)) {
            throw new CertificateException("the private key does not belong to the certificate");
        }
    }

    /** Throws unless the certificate is valid for the host of each of {@code addresses}. */
    void verifyHosts(List<Address> addresses) throws CertificateException {
        List<String> names = Objects.<Collection<List<?>>>requireNonNullElse(
                        parseCertificate().getSubjectAlternativeNames(), List.of())
                .stream()
                .map(name -> normalizeHost(name.get(1).toString()))
                .toList();
        for (Address address : addresses) {
            if (!names.contains(normalizeHost(address.host()))) {
                throw new CertificateException(
                        "certificate hosts are %s, expected %s".formatted(names, address.host()));
            }
        }
    }

    private static String normalizeHost(String host) {
        byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
        return address == null ? host.toLowerCase(Locale.ROOT) : NetUtil.bytesToIpAddress(address);
    }

    static Optional<String> findCommonName(Principal subject) {
        try {
            return new LdapName(subject.getName())
                    .getRdns().stream()
                            .filter(attribute -> attribute.getType().equals("CN"))
                            .map(attribute -> attribute.getValue().toString())
                            .findFirst();
        } catch (InvalidNameException _) {
            return Optional.empty();
        }
    }

    @Override
    public String toString() {
        return "TlsMaterial[redacted]";
    }
}
