package io.quorate.cluster.status;

import io.quorate.base.OperationException;
import io.quorate.cluster.CoordinatorConfig;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.AdminClient;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the current status through a coordinator, whose open connections save a TLS handshake with each node
 * (journal/fleet-status.md).
 */
public final class CoordinatorStatus {
    public static final Endpoint<Request, ClusterReport> READ =
            Endpoint.ofQuery("cluster/status", Request.class, ClusterReport.class);

    /** The problems that only a coordinator knows of, which {@link #READ} includes. */
    public static final Endpoint<Empty, ProblemList> LIST_ROLLOUT_PROBLEMS =
            Endpoint.ofQuery("rollout/problems", Empty.class, ProblemList.class);

    /** Shorter than the timeout of a direct read, which includes the handshakes and the start of the client. */
    public static final Duration NODE_TIMEOUT = Duration.ofMillis(450);

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    public record Request(List<String> groups) {}

    public record ProblemList(List<Problem> problems) {}

    private CoordinatorStatus() {}

    /** Returns the problems of rollouts according to the first of {@code coordinators} that answers. */
    public static List<Problem> listRolloutProblems(AdminClient client, List<CoordinatorConfig> coordinators) {
        for (CoordinatorConfig coordinator : coordinators) {
            try {
                return client.call(coordinator.httpAddress(), LIST_ROLLOUT_PROBLEMS, Empty.INSTANCE, REQUEST_TIMEOUT)
                        .problems();
            } catch (OperationException e) {
                // It has just stopped.
            }
        }
        return List.of();
    }

    /** Asks all {@code coordinators} at once, and returns the first report of one that reaches most of the nodes. */
    public static Optional<ClusterReport> findReport(
            AdminClient client, List<CoordinatorConfig> coordinators, List<GroupConfig> groups) {
        Request request = new Request(groups.stream().map(GroupConfig::name).toList());
        CompletableFuture<Optional<ClusterReport>> result = new CompletableFuture<>();
        CompletableFuture<?>[] calls = coordinators.stream()
                .map(coordinator -> CompletableFuture.runAsync(
                        () -> {
                            ClusterReport report =
                                    client.call(coordinator.httpAddress(), READ, request, REQUEST_TIMEOUT);
                            if (areMostNodesReachable(report)) {
                                result.complete(Optional.of(report));
                            }
                        },
                        Thread::startVirtualThread))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(calls).whenComplete((_, _) -> result.complete(Optional.empty()));
        return result.join();
    }

    private static boolean areMostNodesReachable(ClusterReport report) {
        return 2 * report.countReachableNodes() > report.countNodes();
    }
}
