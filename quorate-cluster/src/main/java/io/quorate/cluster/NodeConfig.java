package io.quorate.cluster;

import java.nio.file.Path;
import java.util.List;

/** A node in the cluster file. {@code dataDirectory} is absolute and holds its whole durable state. */
public record NodeConfig(
        String id,
        String group,
        String zone,
        Address peerAddress,
        Address sqlAddress,
        Address httpAddress,
        Path dataDirectory)
        implements ProcessConfig {
    @Override
    public List<Address> listAddresses() {
        return List.of(peerAddress, sqlAddress, httpAddress);
    }
}
