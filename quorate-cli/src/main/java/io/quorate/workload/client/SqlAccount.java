package io.quorate.workload.client;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The account that workloads connect with.
 *
 * @param certificateAuthorityFile verifies the server; if null, the JDK's trust store does, and a loopback connection has no TLS
 */
public record SqlAccount(
        String user, String password, @Nullable Path certificateAuthorityFile) {
    @Override
    public String toString() {
        return user;
    }
}
