package io.quorate.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A router in the cluster file. It prefers replicas in {@code zone} for reads. */
public record RouterConfig(
        String id, @Nullable String zone, Address writeAddress, Address readAddress, Address httpAddress)
        implements ProcessConfig {
    @Override
    public List<Address> listAddresses() {
        return List.of(writeAddress, readAddress, httpAddress);
    }
}
