package io.quorate.workload.client;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The account that workloads connect with.
 *
 * @param certificateAuthorityFile verifies servers that are not on a loopback address; null for the JDK's trust store
 */
public record SqlAccount(
        String user, String password, @Nullable Path certificateAuthorityFile) {
    @Override
    public String toString() {
        return user;
    }
}
