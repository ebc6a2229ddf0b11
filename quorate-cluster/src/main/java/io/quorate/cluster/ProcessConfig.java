package io.quorate.cluster;

import java.util.List;

/** One process in the cluster file. Its id is unique in the cluster and is the subject of its certificate. */
public sealed interface ProcessConfig permits NodeConfig, RouterConfig, CoordinatorConfig {
    String id();

    Address httpAddress();

    /** Returns every address that the process listens on. */
    List<Address> listAddresses();

    /** Returns the name of the command whose {@code run} subcommand starts this process. */
    default String getKind() {
        return switch (this) {
            case NodeConfig _ -> "node";
            case RouterConfig _ -> "router";
            case CoordinatorConfig _ -> "coordinator";
        };
    }
}
