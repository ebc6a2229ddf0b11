package io.quorate.cluster.security;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

/** TLS for blocking sockets in tests. */
public final class TestTls {
    private TestTls() {}

    /** Returns a factory whose sockets present the certificate of {@code processId} and trust the cluster's authority. */
    public static SSLSocketFactory createSocketFactory(Credentials credentials, String processId) throws IOException {
        TlsMaterial material = TlsMaterial.read(credentials, processId);
        try {
            KeyStore store =
                    KeyStore.getInstance(credentials.getTrustStoreFile().toFile(), new char[0]);
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            store.setKeyEntry(
                    processId, material.parsePrivateKey(), new char[0], new Certificate[] {material.parseCertificate()
                    });
            KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keys.init(store, new char[0]);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
            return context.getSocketFactory();
        } catch (GeneralSecurityException e) {
            throw new IOException(e);
        }
    }
}
