package io.quorate.cluster.security;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;

/** Converts PEM certificates for the JDK's TLS clients. */
public final class TrustStores {
    private TrustStores() {}

    public static KeyStore createTrustStore(String pem) throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        for (X509Certificate authority : TlsMaterial.parseCertificates(pem)) {
            store.setCertificateEntry("authority-" + store.size(), authority);
        }
        return store;
    }
}
