package io.quorate.cluster.admin;

/** The admin API that nodes, routers and coordinators have in common. */
public final class ProcessApi {
    /** Succeeds once the process has started, and only if it has this cluster's credentials. */
    public static final Endpoint<Empty, ProcessIdentity> IDENTIFY =
            Endpoint.ofQuery("process", Empty.class, ProcessIdentity.class);

    private ProcessApi() {}

    public record ProcessIdentity(long pid) {}
}
