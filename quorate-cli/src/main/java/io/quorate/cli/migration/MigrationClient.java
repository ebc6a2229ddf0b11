package io.quorate.cli.migration;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.base.OperationException.Kind;
import io.quorate.cli.common.GroupResults;
import io.quorate.cluster.Address;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.CoordinatorConfig;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.AdminClient;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.admin.ProcessApi;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.admin.migration.MigrationReport;
import io.quorate.cluster.admin.migration.MigrationRequest;
import io.quorate.cluster.admin.migration.RolloutApi;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Sends migration requests to a coordinator if they concern a rollout, and to the groups' primaries otherwise. */
final class MigrationClient {
    /** The time after which a coordinator that does not answer is skipped. */
    private static final Duration COORDINATOR_PROBE_TIMEOUT = Duration.ofSeconds(3);

    /** Short, because a control of a rollout also succeeds for a group that does not answer. */
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

    private final ClusterConfig cluster;
    private final ClusterClient client;
    private final Duration timeout;
    private final Consumer<String> warningPrinter;
    private final Set<String> printedWarnings = ConcurrentHashMap.newKeySet();
    /**
     * The groups of an id known to be a rollout do not show its overall state, so only a coordinator may answer for it.
     */
    private boolean rollout;

    /** Whether the last report may lack selected groups that run the migration or have yet to start it. */
    private boolean partial;

    /** Whether the last query of the rollouts failed. */
    private boolean coordinatorUnavailable;

    MigrationClient(ClusterConfig cluster, ClusterClient client, Duration timeout, Consumer<String> warningPrinter) {
        this.cluster = cluster;
        this.client = client;
        this.timeout = timeout;
        this.warningPrinter = warningPrinter;
    }

    MigrationReport startMigration(RolloutApi.StartRequest request) {
        Deadline deadline = Deadline.after(timeout);
        boolean submitted = false;
        while (true) {
            try {
                return submitStart(request);
            } catch (OperationException e) {
                // The id makes the request idempotent, so repeating it resolves an unknown outcome.
                submitted |= e.getKind() == Kind.OUTCOME_UNKNOWN;
                if (e.getKind() != Kind.OUTCOME_UNKNOWN || deadline.isExpired()) {
                    throw submitted
                            ? new OperationException(
                                    Kind.OUTCOME_UNKNOWN,
                                    "migration %s may have started: %s; repeat the command with --id %1$s"
                                            .formatted(request.migration().id(), e.getMessage()),
                                    e)
                            : e;
                }
                deadline.sleepAtMost(Duration.ofMillis(100));
            }
        }
    }

    /** Returns the rollout with the id of the one-group migration in {@code request}, and refuses if the two differ. */
    Optional<MigrationReport> findRepeatedRollout(RolloutApi.StartRequest request) {
        MigrationRequest migration = request.migration();
        return findRollout(migration.id()).map(whole -> {
            if (whole.groups().stream()
                    .noneMatch(group -> request.groups().contains(group.group())
                            && group.statement()
                                    .strip()
                                    .equals(migration.statement().strip())
                            && group.database().equals(migration.database()))) {
                throw OperationException.ofRefusal(
                        "cannot start migration %s: the id belongs to a rollout with another statement or other groups; choose another id"
                                .formatted(migration.id()));
            }
            return restrictReport(
                    whole, List.of(cluster.getGroup(request.groups().getFirst())));
        });
    }

    /** Returns migration {@code id} in those of {@code groups} that have it. */
    MigrationReport showMigration(String id, List<GroupConfig> groups) {
        partial = false;
        boolean knownRollout = rollout;
        Optional<MigrationReport> whole = findRollout(id);
        if (whole.isPresent() && (knownRollout || !selectsSeparateMigration(whole.get(), groups))) {
            return restrictReport(whole.get(), groups);
        }
        rollout = false;
        GroupResults<GroupMigration> replies = queryGroups(groups, MigrationApi.SHOW, new MigrationApi.ShowRequest(id));
        MigrationReport report = combineGroups(id, List.copyOf(replies.results().values()));
        boolean lacksReply = !replies.failures().isEmpty()
                && (!isEveryGroup(groups) || report.groups().size() > 1);
        partial = lacksReply || (report.groups().size() < groups.size() && isRollout(report));
        return partial ? report.markPartial() : report;
    }

    /** Returns the groups of {@code selection} that later reports must cover, given the last {@code report}. */
    List<GroupConfig> narrowSelection(MigrationReport report, List<GroupConfig> selection) {
        return partial
                ? selection
                : report.groups().stream()
                        .map(group -> cluster.getGroup(group.group()))
                        .toList();
    }

    private static boolean isRollout(MigrationReport report) {
        return report.groups().stream().anyMatch(GroupMigration::belongsToRollout);
    }

    private boolean isEveryGroup(List<GroupConfig> groups) {
        return groups.size() == cluster.groups().size();
    }

    /**
     * Returns whether {@code groups} select a migration that only shares the id of {@code whole}, as one does that was started
     * before the rollout or while no coordinator answered. Refuses a selection of both.
     */
    private boolean selectsSeparateMigration(MigrationReport whole, List<GroupConfig> groups) {
        if (isEveryGroup(groups)) {
            return false;
        }
        Set<String> startedGroups = whole.groups().stream()
                .filter(group -> group.state() != State.QUEUED && group.state() != State.ROLLED_BACK)
                .map(GroupMigration::group)
                .collect(Collectors.toSet());
        List<GroupConfig> candidates = groups.stream()
                .filter(group -> !startedGroups.contains(group.name()))
                .toList();
        List<String> separateGroups = GroupResults.callGroups(
                        candidates,
                        group -> client.callPrimary(
                                group, MigrationApi.SHOW, new MigrationApi.ShowRequest(whole.id()), PROBE_TIMEOUT))
                .results()
                .values()
                .stream()
                .filter(migration -> !whole.includesMigration(migration))
                .map(GroupMigration::group)
                .toList();
        if (!separateGroups.isEmpty() && separateGroups.size() < groups.size()) {
            throw OperationException.ofRefusal(
                    "migration %s in groups=%s is not part of the rollout with that id; select those groups alone"
                            .formatted(whole.id(), separateGroups));
        }
        return !separateGroups.isEmpty();
    }

    private static MigrationReport restrictReport(MigrationReport report, List<GroupConfig> groups) {
        Set<String> names = groups.stream().map(GroupConfig::name).collect(Collectors.toSet());
        List<GroupMigration> selected = report.groups().stream()
                .filter(group -> names.contains(group.group()))
                .toList();
        return selected.size() == report.groups().size() ? report : combineGroups(report.id(), selected);
    }

    private static MigrationReport combineGroups(String id, List<GroupMigration> groups) {
        if (groups.isEmpty()) {
            throw new OperationException(
                    Kind.NOT_FOUND,
                    "no migration with id '" + id + "' in the selected groups; run 'quorate migration list'");
        }
        return MigrationReport.fromGroups(groups);
    }

    MigrationReport controlMigration(MigrationApi.ControlRequest control, List<GroupConfig> groups) {
        List<String> names = showMigration(control.id(), groups).groups().stream()
                .map(GroupMigration::group)
                .toList();
        if (rollout) {
            return restrictReport(
                    callCoordinator(
                            RolloutApi.CONTROL,
                            new RolloutApi.ControlRequest(control, isEveryGroup(groups) ? List.of() : names)),
                    groups);
        }
        if (partial || names.size() > 1) {
            throw OperationException.ofRefusal(
                    "migration %s was found in groups=%s, and no coordinator answers for its rollout; start a coordinator, or select one group with --groups"
                            .formatted(control.id(), names));
        }
        return MigrationReport.fromGroups(List.of(
                client.callPrimary(cluster.getGroup(names.getFirst()), MigrationApi.CONTROL, control, timeout)));
    }

    MigrationReport dismissRollout(String id) {
        return callCoordinator(RolloutApi.DISMISS, new MigrationApi.ShowRequest(id));
    }

    /** Returns the migrations and rollouts that involve {@code groups}, oldest first. */
    List<MigrationReport> listMigrations(List<GroupConfig> groups) {
        Set<String> names = groups.stream().map(GroupConfig::name).collect(Collectors.toSet());
        List<MigrationReport> rollouts = queryCoordinator(RolloutApi.LIST, Empty.INSTANCE)
                .map(RolloutApi.RolloutList::rollouts)
                .orElse(List.of());
        List<GroupMigration> migrations =
                queryGroups(groups, MigrationApi.LIST, Empty.INSTANCE).results().values().stream()
                        .flatMap(list -> list.migrations().stream())
                        .toList();
        return MigrationReport.mergeReports(rollouts, migrations).stream()
                .filter(report -> report.groups().stream().anyMatch(group -> names.contains(group.group())))
                .map(report -> coordinatorUnavailable && report.groups().size() < groups.size() && isRollout(report)
                        ? report.markPartial()
                        : report)
                .toList();
    }

    private MigrationReport submitStart(RolloutApi.StartRequest request) {
        rollout = request.groups().size() > 1;
        return rollout
                ? callCoordinator(RolloutApi.START, request)
                : MigrationReport.fromGroups(List.of(client.callPrimary(
                        cluster.getGroup(request.groups().getFirst()),
                        MigrationApi.START,
                        request.migration(),
                        timeout)));
    }

    private Optional<MigrationReport> findRollout(String id) {
        MigrationApi.ShowRequest request = new MigrationApi.ShowRequest(id);
        Optional<MigrationReport> report = rollout
                ? Optional.of(callCoordinator(RolloutApi.SHOW, request))
                : queryCoordinator(RolloutApi.SHOW, request);
        rollout = report.isPresent();
        return report;
    }

    /** Skips the groups that lack the result. A group that fails is a warning, or an error if no group has a result. */
    private <Q, R> GroupResults<R> queryGroups(List<GroupConfig> groups, Endpoint<Q, R> endpoint, Q request) {
        GroupResults<R> outcomes = GroupResults.callGroups(
                        groups, group -> client.callPrimary(group, endpoint, request, timeout))
                .withoutFailures(Kind.NOT_FOUND);
        outcomes.throwIfAllFailed();
        outcomes.failures().values().forEach(failure -> printWarning(failure.getMessage()));
        return outcomes;
    }

    private <Q, R> Optional<R> queryCoordinator(Endpoint<Q, R> endpoint, Q request) {
        if (cluster.groups().size() == 1 || cluster.coordinators().isEmpty()) {
            return Optional.empty();
        }
        coordinatorUnavailable = false;
        return findResult(() -> callCoordinator(endpoint, request), failure -> {
            coordinatorUnavailable = true;
            printWarning("rollout state is unavailable, so only the groups are asked: " + failure.getMessage());
        });
    }

    private <Q, R> R callCoordinator(Endpoint<Q, R> endpoint, Q request) {
        AdminClient adminClient = client.getAdminClient();
        StringJoiner failures = new StringJoiner("; ").setEmptyValue("the cluster file lists none");
        for (CoordinatorConfig coordinator : cluster.coordinators()) {
            Address address = coordinator.httpAddress();
            if (findResult(
                            () -> adminClient.call(
                                    address, ProcessApi.IDENTIFY, Empty.INSTANCE, COORDINATOR_PROBE_TIMEOUT),
                            failure -> failures.add(failure.getMessage()))
                    .isPresent()) {
                try {
                    return adminClient.call(address, endpoint, request, timeout);
                } catch (OperationException e) {
                    // It has changed nothing, and another coordinator may reach the coordinator group.
                    if (e.getKind() != Kind.UNREACHABLE
                            || coordinator.equals(cluster.coordinators().getLast())) {
                        throw e;
                    }
                    failures.add(e.getMessage());
                }
            }
        }
        throw new OperationException(
                Kind.UNREACHABLE,
                "no coordinator is reachable (" + failures
                        + "); a migration of several groups needs 'quorate coordinator run'");
    }

    private static <R> Optional<R> findResult(Supplier<R> call, Consumer<OperationException> failureHandler) {
        try {
            return Optional.of(call.get());
        } catch (OperationException e) {
            if (e.getKind() != Kind.NOT_FOUND) {
                failureHandler.accept(e);
            }
            return Optional.empty();
        }
    }

    void printWarning(String message) {
        if (printedWarnings.add(message)) {
            warningPrinter.accept("warning: " + message);
        }
    }
}
