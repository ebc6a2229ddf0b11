package io.quorate.cluster.admin.importer;

import io.quorate.base.OperationException;
import io.quorate.cluster.Address;
import org.jspecify.annotations.Nullable;

/**
 * How to connect to a MySQL server.
 *
 * @param authorities the PEM certificates that may sign the server's certificate; without them there is no TLS
 * @param verifyIdentity whether the certificate must also name the host
 */
public record SourceOptions(
        Address address,
        String user,
        String password,
        @Nullable String authorities,
        boolean verifyIdentity) {
    /** Throws if the password would be sent to a server whose certificate is not verified. */
    public void checkVerification() {
        if (authorities == null && (verifyIdentity || !password.isEmpty())) {
            throw OperationException.ofInvalidInput(
                    "the source options have no ssl-ca, and a password is sent only to a verified server; add ssl-ca=FILE, which by default is ca.pem in MySQL's data directory");
        }
    }

    @Override
    public String toString() {
        return user + "@" + address;
    }
}
