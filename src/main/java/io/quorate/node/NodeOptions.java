package io.quorate.node;

import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.security.Credentials;

/** What a node is started with. */
public record NodeOptions(
        NodeConfig config, Credentials credentials, MemoryProfile memoryProfile, boolean faultInjectionEnabled) {
    DataDirectory getDataDirectory() {
        return new DataDirectory(config.dataDirectory());
    }
}
