package io.quorate.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator in the cluster file.
 *
 * @param httpAddress serves its admin API and the dashboard
 * @param rebalanceAfterSeconds how long an imbalance of primaries must last before it is corrected, or null for never
 */
public record CoordinatorConfig(
        String id, Address httpAddress, @Nullable Integer rebalanceAfterSeconds) implements ProcessConfig {
    static final Integer DEFAULT_REBALANCE_AFTER_SECONDS = 300;

    public CoordinatorConfig(String id, Address httpAddress) {
        this(id, httpAddress, DEFAULT_REBALANCE_AFTER_SECONDS);
    }

    public String getDashboardUrl() {
        return "https://" + httpAddress + "/";
    }

    @Override
    public List<Address> listAddresses() {
        return List.of(httpAddress);
    }
}
