package io.quorate.cluster.security;

import io.netty.util.NetUtil;
import io.quorate.base.AtomicFiles;
import io.quorate.base.OperationException;
import io.quorate.cluster.ProcessConfig;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.spec.AlgorithmParameterSpec;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.RSAKeyGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * Issues the certificates of one cluster. Only the host that runs {@code quorate init} needs its key.
 *
 * <p>Processes have ECDSA keys, which sign handshakes quickly. The authority has an RSA key, because the JDK verifies
 * its signature in every handshake and does so much faster for RSA (journal/fleet-status.md).
 */
public final class CertificateAuthority {
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);
    private static final Duration PROCESS_VALIDITY = Duration.ofDays(730);
    private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);

    private final Credentials credentials;
    private final X509CertificateHolder certificate;
    private final PrivateKey privateKey;

    private CertificateAuthority(Credentials credentials, X509CertificateHolder certificate, PrivateKey privateKey) {
        this.credentials = credentials;
        this.certificate = certificate;
        this.privateKey = privateKey;
    }

    /**
     * Creates the authority that signs future certificates, and adds it to the authorities that are already trusted.
     */
    public static void create(Credentials credentials) {
        try {
            KeyPair keyPair = generateKeyPair("RSA", new RSAKeyGenParameterSpec(3072, RSAKeyGenParameterSpec.F4));
            X500Name name = createName(credentials, "Quorate authority " + UUID.randomUUID());
            X509v3CertificateBuilder builder = createBuilder(name, name, keyPair.getPublic(), AUTHORITY_VALIDITY)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            String certificate = signCertificate(builder, keyPair.getPrivate());
            Path authorityFile = credentials.getAuthorityFile();
            String trusted = Files.exists(authorityFile) ? Files.readString(authorityFile) : "";
            AtomicFiles.writePublicFile(authorityFile, certificate + trusted);
            writeTrustStore(credentials);
            AtomicFiles.writePrivateFile(getKeyFile(credentials), certificate + encodeKey(keyPair));
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw OperationException.ofFailure(
                    "cannot create a certificate authority in " + credentials.directory(), e);
        }
    }

    public static CertificateAuthority open(Credentials credentials) {
        Path keyFile = getKeyFile(credentials);
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(keyFile))) {
            if (parser.readObject() instanceof X509CertificateHolder certificate
                    && parser.readObject() instanceof PrivateKeyInfo key) {
                return new CertificateAuthority(credentials, certificate, new JcaPEMKeyConverter().getPrivateKey(key));
            }
            throw OperationException.ofFailure(
                    keyFile + " is damaged, expected a certificate followed by a private key");
        } catch (IOException e) {
            throw OperationException.ofFailure(
                    "cannot read the authority's key; run this command on the host that ran 'quorate init'", e);
        }
    }

    /** Writes a new key and certificate to the identity file of each process. */
    public void issueCertificates(List<? extends ProcessConfig> processes) {
        processes.parallelStream().forEach(this::issueCertificate);
    }

    /** Removes every other authority from the trusted ones, unless one of {@code processes} still depends on it. */
    public void removeOtherAuthorities(List<ProcessConfig> processes) {
        String authority = encodePem(certificate);
        for (ProcessConfig process : processes) {
            try {
                new TlsMaterial(Files.readString(credentials.getIdentityFile(process.id())), authority)
                        .verifyCertificate();
            } catch (IOException | GeneralSecurityException e) {
                throw new OperationException(
                        OperationException.Kind.REFUSED,
                        "%s has no valid certificate of the newest authority; run 'quorate certificate rotate' first"
                                .formatted(process.id()),
                        e);
            }
        }
        AtomicFiles.writePublicFile(credentials.getAuthorityFile(), authority);
        writeTrustStore(credentials);
    }

    /** Copies the trusted authorities to a key store, since Connector/J reads no PEM file. */
    static void writeTrustStore(Credentials credentials) {
        try {
            KeyStore store = TrustStores.createTrustStore(Files.readString(credentials.getAuthorityFile()));
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            store.store(bytes, new char[0]);
            AtomicFiles.writePublicFile(credentials.getTrustStoreFile(), bytes.toByteArray());
        } catch (IOException | GeneralSecurityException e) {
            throw OperationException.ofFailure("cannot write " + credentials.getTrustStoreFile(), e);
        }
    }

    private void issueCertificate(ProcessConfig process) {
        try {
            KeyPair keyPair = generateKeyPair("EC", new ECGenParameterSpec("secp256r1"));
            KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
            X509v3CertificateBuilder builder = createBuilder(
                            certificate.getSubject(),
                            createName(credentials, process.id()),
                            keyPair.getPublic(),
                            PROCESS_VALIDITY)
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils()
                                    .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(Extension.subjectAlternativeName, false, listHostNames(process));
            AtomicFiles.writePrivateFile(
                    credentials.getIdentityFile(process.id()),
                    signCertificate(builder, privateKey) + encodeKey(keyPair));
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw OperationException.ofFailure("cannot issue a certificate for " + process.id(), e);
        }
    }

    private static GeneralNames listHostNames(ProcessConfig process) {
        return new GeneralNames(process.listAddresses().stream()
                .flatMap(address ->
                        address.isLoopback() ? Stream.of(address.host(), "localhost") : Stream.of(address.host()))
                .distinct()
                .map(host -> new GeneralName(
                        NetUtil.createByteArrayFromIpAddressString(host) == null
                                ? GeneralName.dNSName
                                : GeneralName.iPAddress,
                        host))
                .toArray(GeneralName[]::new));
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Name issuer, X500Name subject, PublicKey key, Duration validity)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        BigInteger serialNumber = new BigInteger(Credentials.generateSecret(), 16);
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        serialNumber,
                        Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
                        Date.from(now.plus(validity)),
                        subject,
                        key)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    private static X500Name createName(Credentials credentials, String commonName) {
        return new X500NameBuilder()
                .addRDN(BCStyle.O, credentials.clusterId().toString())
                .addRDN(BCStyle.CN, commonName)
                .build();
    }

    private static KeyPair generateKeyPair(String algorithm, AlgorithmParameterSpec parameters)
            throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
        generator.initialize(parameters);
        return generator.generateKeyPair();
    }

    private static String signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
            throws OperatorCreationException {
        return encodePem(builder.build(new JcaContentSignerBuilder("SHA256withRSA").build(key)));
    }

    private static String encodeKey(KeyPair keyPair) throws IOException {
        return encodePem(new JcaPKCS8Generator(keyPair.getPrivate(), null));
    }

    private static String encodePem(Object object) {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(object);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString();
    }

    private static Path getKeyFile(Credentials credentials) {
        return credentials.directory().resolve("ca-key.pem");
    }
}
