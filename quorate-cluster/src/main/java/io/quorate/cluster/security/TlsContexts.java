package io.quorate.cluster.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.quorate.base.OperationException;
import io.quorate.base.PeriodicTask;
import io.quorate.cluster.Address;
import io.quorate.cluster.LibraryPreloader;
import io.quorate.cluster.ProcessConfig;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The TLS contexts of one process. Thread-safe.
 *
 * <p>Call a getter for each new connection. Getters never block: a background thread rebuilds the contexts when the
 * identity or authority file changes, and keeps the previous ones if the new files are unusable. Established
 * connections are unaffected by a rotation. The same thread reloads the process's {@link AdminTokens}.
 */
public final class TlsContexts implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TlsContexts.class);
    private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(2);

    /** Netty passes the key through a key store in memory. The default type would spend 0.15 s on encrypting it. */
    private static final String KEY_STORE_TYPE = "JKS";

    private record Contexts(SslContext server, SslContext peerServer, SslContext peerClient, Instant expiry) {}

    private final Credentials credentials;
    private final String processId;
    private final List<Address> addresses;
    private final PeriodicTask reloadTask;
    private volatile Contexts contexts;
    private TlsMaterial lastReadMaterial;

    private TlsContexts(Credentials credentials, String processId, List<Address> addresses)
            throws IOException, GeneralSecurityException {
        this.credentials = credentials;
        this.processId = processId;
        this.addresses = addresses;
        lastReadMaterial = TlsMaterial.read(credentials, processId);
        lastReadMaterial.verifyIdentity(processId);
        contexts = buildContexts(lastReadMaterial);
        reloadTask = PeriodicTask.start("reload credentials", RELOAD_INTERVAL, () -> {
            reloadIfChanged();
            credentials.adminTokens().reloadTokens();
        });
    }

    /** A reload also ignores a certificate that is not valid for the addresses of {@code process}. */
    public static TlsContexts open(Credentials credentials, ProcessConfig process) {
        return open(credentials, process.id(), process.listAddresses());
    }

    public static TlsContexts open(Credentials credentials, String processId) {
        return open(credentials, processId, List.of());
    }

    private static TlsContexts open(Credentials credentials, String processId, List<Address> addresses) {
        LibraryPreloader.waitForNetty();
        try {
            return new TlsContexts(credentials, processId, addresses);
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw OperationException.ofFailure(
                    "cannot load the certificate %s, which 'quorate init' issues"
                            .formatted(credentials.getIdentityFile(processId)),
                    e);
        }
    }

    /** Returns the context of SQL and HTTP listeners, whose clients authenticate with a password or token. */
    public SslContext getServerContext() {
        return contexts.server();
    }

    /** Returns the context of peer listeners, which requires a client certificate of this cluster. */
    public SslContext getPeerServerContext() {
        return contexts.peerServer();
    }

    /**
     * Returns the context of connections to other processes. It presents this process's certificate and accepts any
     * certificate of this cluster; compare {@link #getPeerId} with the expected id.
     */
    public SslContext getPeerClientContext() {
        return contexts.peerClient();
    }

    public Instant getCertificateExpiry() {
        return contexts.expiry();
    }

    /** Returns the process id in the certificate that the other side of {@code session} presented. */
    public static String getPeerId(SSLSession session) throws SSLPeerUnverifiedException {
        Principal subject = session.getPeerPrincipal();
        return TlsMaterial.findCommonName(subject)
                .orElseThrow(() -> new SSLPeerUnverifiedException(
                        "certificate subject '" + subject.getName() + "' has no common name"));
    }

    @Override
    public void close() {
        reloadTask.close();
    }

    synchronized void reloadIfChanged() {
        try {
            TlsMaterial material = TlsMaterial.read(credentials, processId);
            if (!material.equals(lastReadMaterial)) {
                lastReadMaterial = material;
                material.verifyCertificate();
                material.verifyIdentity(processId);
                material.verifyHosts(addresses);
                contexts = buildContexts(material);
                LOG.info("reloaded certificates: process={}, expiry={}", processId, contexts.expiry());
            }
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            LOG.warn(
                    "cannot reload certificates from {}, keeping the previous ones: {}",
                    credentials.directory(),
                    e.toString());
        }
    }

    private static Contexts buildContexts(TlsMaterial material) throws IOException, GeneralSecurityException {
        List<X509Certificate> authorities = material.parseAuthorities();
        PrivateKey key = material.parsePrivateKey();
        List<X509Certificate> chain = material.parseCertificateChain();
        SslContextBuilder serverBuilder = SslContextBuilder.forServer(key, chain)
                .keyStoreType(KEY_STORE_TYPE)
                .trustManager(authorities);
        SslContext server = serverBuilder.protocols("TLSv1.3", "TLSv1.2").build();
        SslContext peerServer = serverBuilder
                .protocols("TLSv1.3")
                .clientAuth(ClientAuth.REQUIRE)
                .build();
        SslContext peerClient = SslContextBuilder.forClient()
                .keyManager(key, chain)
                .keyStoreType(KEY_STORE_TYPE)
                .trustManager(authorities)
                .endpointIdentificationAlgorithm(null)
                .protocols("TLSv1.3")
                .build();
        return new Contexts(
                server,
                peerServer,
                peerClient,
                material.parseCertificate().getNotAfter().toInstant());
    }
}
