package io.quorate.cluster.admin.migration;

import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Endpoint;
import java.util.List;

/** The admin API of a coordinator. Every coordinator of a cluster answers for every rollout. */
public final class RolloutApi {
    /**
     * Returns once the rollout is durable. Repeating an id with the same statement and groups returns the existing
     * rollout.
     */
    public static final Endpoint<StartRequest, MigrationReport> START =
            Endpoint.ofCommand("rollout/start", StartRequest.class, MigrationReport.class);

    public static final Endpoint<MigrationApi.ShowRequest, MigrationReport> SHOW =
            Endpoint.ofQuery("rollout/show", MigrationApi.ShowRequest.class, MigrationReport.class);

    public static final Endpoint<Empty, RolloutList> LIST =
            Endpoint.ofQuery("rollout/list", Empty.class, RolloutList.class);

    /** For {@code REVERT}, returns the inverse rollout. */
    public static final Endpoint<ControlRequest, MigrationReport> CONTROL =
            Endpoint.ofCommand("rollout/control", ControlRequest.class, MigrationReport.class);

    /** Removes an ended rollout from the cluster's problems. */
    public static final Endpoint<MigrationApi.ShowRequest, MigrationReport> DISMISS =
            Endpoint.ofCommand("rollout/dismiss", MigrationApi.ShowRequest.class, MigrationReport.class);

    private RolloutApi() {}

    /**
     * A rollout to start.
     *
     * @param canaryCount the groups that must succeed before any other starts
     * @param admitsByLoad whether the load on the hosts replaces {@code maxConcurrentGroups}
     */
    public record StartRequest(
            MigrationRequest migration,
            List<String> groups,
            int canaryCount,
            int maxConcurrentGroups,
            boolean admitsByLoad) {
        public StartRequest {
            if (groups.isEmpty() || canaryCount < 0 || maxConcurrentGroups < 1 || migration.maxRowsPerSecond() < 0) {
                throw new IllegalArgumentException(
                        "group_count=%d, max_concurrent_groups=%d, expected 1 or more; canary=%d, max_rows_per_second=%d, expected 0 or more"
                                .formatted(
                                        groups.size(), maxConcurrentGroups, canaryCount, migration.maxRowsPerSecond()));
            }
        }
    }

    /** Applies {@code control} to {@code groups}, or to the whole rollout if {@code groups} is empty. */
    public record ControlRequest(MigrationApi.ControlRequest control, List<String> groups) {}

    public record RolloutList(List<MigrationReport> rollouts) {}
}
