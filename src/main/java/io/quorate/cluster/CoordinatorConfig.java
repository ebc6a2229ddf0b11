package io.quorate.cluster;

import java.util.List;

/** A coordinator in the cluster file. {@code httpAddress} serves its admin API and the dashboard. */
public record CoordinatorConfig(String id, Address httpAddress) implements ProcessConfig {
    public String getDashboardUrl() {
        return "https://" + httpAddress + "/";
    }

    @Override
    public List<Address> listAddresses() {
        return List.of(httpAddress);
    }
}
