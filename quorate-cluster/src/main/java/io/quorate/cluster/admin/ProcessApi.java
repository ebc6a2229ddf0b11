package io.quorate.cluster.admin;

import io.quorate.cluster.security.AdminTokens;
import org.jspecify.annotations.Nullable;

/** The admin API that nodes, routers and coordinators have in common. */
public final class ProcessApi {
    /** Succeeds once the process has started, and only if it has this cluster's credentials. */
    public static final Endpoint<Empty, ProcessIdentity> IDENTIFY =
            Endpoint.ofQuery("process", Empty.class, ProcessIdentity.class);

    private ProcessApi() {}

    /** {@code adminTokens} is null for a process of release 0.1.0, which never reloads its token. */
    public record ProcessIdentity(long pid, AdminTokens.@Nullable Fingerprints adminTokens) {}
}
