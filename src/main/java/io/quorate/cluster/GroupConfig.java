package io.quorate.cluster;

import java.util.List;

/** A group in the cluster file. Once the group exists, its replicated membership overrides {@code nodes}. */
public record GroupConfig(String name, List<NodeConfig> nodes) {
    public GroupConfig {
        nodes = List.copyOf(nodes);
    }
}
