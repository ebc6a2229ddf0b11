package io.quorate.node;

import io.quorate.base.ByteSize;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.NodeMemory;
import io.quorate.cluster.security.Credentials;
import io.quorate.node.memory.MemoryGovernor;
import io.quorate.node.storage.DataDirectory;
import io.quorate.replication.ReplicationSettings;
import io.quorate.store.StoreOptions;
import org.jspecify.annotations.Nullable;

/** What a node is started with. */
public record NodeOptions(
        NodeConfig config,
        ClusterConfig cluster,
        Credentials credentials,
        MemoryProfile memoryProfile,
        NodeMemory memory,
        @Nullable ByteSize logRetention,
        boolean faultInjectionEnabled) {
    private static final int LOCAL_GROUP_SIZE = 5;

    GroupConfig getGroup() {
        return cluster.getGroup(config.group());
    }

    /** Returns the most event loops that the SQL listener uses. On loopback, the whole group shares the host. */
    int getSqlThreadCount() {
        return Math.clamp(
                Runtime.getRuntime().availableProcessors() * 3L / 4,
                1,
                config.peerAddress().isLoopback() ? 8 : 12);
    }

    /** Returns this node's share of the host's processors. */
    double getProcessorCount() {
        return (double) Runtime.getRuntime().availableProcessors()
                / (config.peerAddress().isLoopback() ? LOCAL_GROUP_SIZE : 1);
    }

    /** Returns whether the node's busy threads get processors of their own (journal/thread-placement.md). */
    boolean isThreadPlacementEnabled() {
        return !isHostShared() && !"false".equals(System.getProperty("quorate.thread.placement"));
    }

    boolean isHostShared() {
        return config.peerAddress().isLoopback() || cluster.countNodesOnHostOf(config) > 1;
    }

    ReplicationSettings getReplicationSettings() {
        return memoryProfile == MemoryProfile.SMALL ? ReplicationSettings.SHARED_HOST : ReplicationSettings.DEFAULT;
    }

    StoreOptions getStoreOptions() {
        return memoryProfile == MemoryProfile.SMALL ? StoreOptions.SMALL : MemoryGovernor.createStoreOptions(memory);
    }

    DataDirectory getDataDirectory() {
        return new DataDirectory(config.dataDirectory());
    }
}
