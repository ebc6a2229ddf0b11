package io.quorate.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A group in the cluster file. Once the group exists, its replicated membership overrides {@code nodes}.
 *
 * @param generation the last recovery or restore, or null if the file names none
 */
public record GroupConfig(
        String name, List<NodeConfig> nodes, @Nullable GenerationId generation) {
    public GroupConfig {
        nodes = List.copyOf(nodes);
    }

    public GroupConfig(String name, List<NodeConfig> nodes) {
        this(name, nodes, null);
    }
}
