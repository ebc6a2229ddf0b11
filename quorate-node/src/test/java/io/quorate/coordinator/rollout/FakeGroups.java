package io.quorate.coordinator.rollout;

import io.quorate.base.OperationException;
import io.quorate.base.OperationException.Kind;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.GroupViewBuilder;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.migration.DryRunReport;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.admin.migration.MigrationRequest;
import io.quorate.replication.LogBase;
import io.quorate.replication.LogPosition;
import io.quorate.replication.NodeId;
import io.quorate.replication.Succession;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Groups that implement the contract of {@link MigrationApi}, and whose migrations end when the test says so. */
public final class FakeGroups implements GroupGateway {
    final Set<String> withoutMajority = ConcurrentHashMap.newKeySet();
    final Set<String> failingRequests = ConcurrentHashMap.newKeySet();
    final Set<String> withUnreadyPrimary = ConcurrentHashMap.newKeySet();
    final Set<String> belowVersion4 = ConcurrentHashMap.newKeySet();
    final Set<String> refusingStarts = ConcurrentHashMap.newKeySet();

    final Set<String> refusingReverts = ConcurrentHashMap.newKeySet();
    final List<MigrationRequest> refusedStarts = new CopyOnWriteArrayList<>();

    final Map<String, MigrationApi.Estimate> estimates = new ConcurrentHashMap<>();
    public final Map<String, Double> etaSeconds = new ConcurrentHashMap<>();
    volatile String tableDefinition = "";
    volatile UnaryOperator<GroupViewBuilder> configureView = UnaryOperator.identity();
    /** Runs before a group handles a request for one migration. */
    volatile Consumer<Object> requestListener = _ -> {};

    private final Map<List<String>, FakeMigration> migrations = new LinkedHashMap<>();
    final Map<String, Long> observedEpochs = new ConcurrentHashMap<>();
    private final Map<String, Long> restoredEpochs = new HashMap<>();
    private final Map<List<String>, Long> revisions = new HashMap<>();

    @Override
    public Optional<GroupView> findGroup(String group) {
        return withoutMajority.contains(group)
                ? Optional.empty()
                : Optional.of(configureView
                        .apply(new GroupViewBuilder(group).setEpoch(observedEpochs.getOrDefault(group, 1L)))
                        .build());
    }

    @Override
    public synchronized <Q, R> R callPrimary(String group, Endpoint<Q, R> endpoint, Q request) {
        if (!hasPrimary(group) || failingRequests.contains(group)) {
            throw new OperationException(Kind.UNREACHABLE, "no primary");
        }
        if (request instanceof MigrationApi.Fence(String id, long revision)) {
            return endpoint.responseType()
                    .cast(new MigrationApi.Fence(id, revisions.merge(List.of(group, id), revision, Math::max)));
        }
        if (request instanceof MigrationApi.EstimateRequest estimate) {
            if (estimate.revertedId() != null && refusingReverts.contains(group)) {
                throw OperationException.ofRefusal("it dropped a column");
            }
            return endpoint.responseType().cast(estimates.getOrDefault(group, new MigrationApi.Estimate(1_000, 7.5)));
        }
        if (endpoint.equals(NodeApi.STATUS)) {
            return endpoint.responseType().cast(getPrimaryStatus(group));
        }
        if (endpoint.equals(MigrationApi.DRY_RUN)) {
            return endpoint.responseType()
                    .cast(new DryRunReport(
                            group,
                            "shop.t",
                            "metadata",
                            false,
                            null,
                            0,
                            0,
                            0,
                            List.of(),
                            List.of(),
                            null,
                            tableDefinition));
        }
        if (endpoint.equals(MigrationApi.LIST)) {
            return endpoint.responseType()
                    .cast(new MigrationApi.MigrationList(migrations.values().stream()
                            .filter(migration -> migration.group.equals(group))
                            .map(FakeMigration::describeMigration)
                            .toList()));
        }
        requestListener.accept(request);
        String expectedRestoreId = switch (request) {
            case MigrationRequest start -> start.expectedRestoreId();
            case MigrationApi.ControlRequest control -> control.expectedRestoreId();
            default -> null;
        };
        if (expectedRestoreId != null) {
            MigrationApi.checkRestoreId(
                    expectedRestoreId, getPrimaryStatus(group).getRestoreId());
        }
        FakeMigration migration = switch (request) {
            case MigrationRequest start -> startMigration(group, start);
            case MigrationApi.ShowRequest show -> getMigration(group, show.id());
            case MigrationApi.ControlRequest control ->
                getMigration(group, control.id()).applyControl(control);
            default -> throw new AssertionError(request);
        };
        return endpoint.responseType().cast(migration.describeMigration());
    }

    private NodeStatus getPrimaryStatus(String group) {
        GroupViewBuilder view = new GroupViewBuilder(group).setEpoch(restoredEpochs.getOrDefault(group, 1L));
        int version = belowVersion4.contains(group) ? 3 : 4;
        view.setVersions(version, version, 1, 2, 3, 4, 5);
        return configureView.apply(view).build().findPrimaryStatus().orElseThrow();
    }

    synchronized List<String> listGroups(State state) {
        return migrations.values().stream()
                .filter(migration -> migration.getState() == state)
                .map(migration -> migration.group)
                .sorted()
                .toList();
    }

    /** Returns the id and the attempt of each migration that {@code group} has started, in the order of their first starts. */
    synchronized List<String> listAttempts(String group) {
        return migrations.values().stream()
                .filter(migration -> migration.group.equals(group))
                .map(migration -> migration.request.id() + "#" + migration.attempt)
                .toList();
    }

    public synchronized void finishBackfills(String... groups) {
        listRunning(groups).forEach(migration -> migration.backfilled = true);
    }

    public synchronized void failBackfills(String... groups) {
        listRunning(groups).forEach(migration -> migration.error = "duplicate entry");
    }

    /** Restores a backup in which the migrations of {@code group} are unfinished, or absent unless {@code keepsMigrations}. */
    synchronized void restoreGroup(String group, Instant time, boolean keepsMigrations) {
        long epoch = Succession.createRestoredState(
                        1,
                        time,
                        new LogBase(
                                new LogPosition(1, 1),
                                Succession.createMembership(new NodeId("n1"), Map.of(new NodeId("n1"), ""))),
                        new Random(1))
                .epoch();
        restoredEpochs.put(group, epoch);
        observedEpochs.put(group, epoch);
        withoutMajority.remove(group);
        migrations.values().removeIf(migration -> migration.group.equals(group) && !keepsMigrations);
        migrations.values().stream()
                .filter(migration -> migration.group.equals(group))
                .forEach(migration -> {
                    migration.error = null;
                    migration.backfilled = false;
                    migration.paused = true;
                });
    }

    boolean acceptsDataLoss(String group, String id) {
        return getMigration(group, id).acceptsDataLoss;
    }

    private Stream<FakeMigration> listRunning(String... groups) {
        return migrations.values().stream()
                .filter(migration ->
                        migration.getState() == State.RUNNING && List.of(groups).contains(migration.group));
    }

    private FakeMigration startMigration(String group, MigrationRequest request) {
        checkRevision(group, request.id(), request.rolloutRevision());
        if (refusingStarts.contains(group)) {
            refusedStarts.add(request);
            throw OperationException.ofRefusal("not enough disk space");
        }
        return migrations.computeIfAbsent(List.of(group, request.id()), _ -> new FakeMigration(group, request));
    }

    private void checkRevision(String group, String id, long revision) {
        if (revision != 0 && revision < revisions.getOrDefault(List.of(group, id), 0L)) {
            throw OperationException.ofFailure("outdated request");
        }
    }

    private FakeMigration getMigration(String group, String id) {
        return Optional.ofNullable(migrations.get(List.of(group, id)))
                .orElseThrow(() -> new OperationException(Kind.NOT_FOUND, id));
    }

    private final class FakeMigration {
        private final String group;
        private final MigrationRequest request;
        private final Instant startedAt = Instant.now();
        private int attempt = 1;
        private boolean backfilled;
        private boolean paused;
        private boolean postponed;
        private boolean acceptsDataLoss;
        private long maxRowsPerSecond;
        private String error;

        FakeMigration(String group, MigrationRequest request) {
            this.group = group;
            this.request = request;
            postponed = request.postponeCutOver();
            acceptsDataLoss = request.acceptDataLoss();
            maxRowsPerSecond = request.maxRowsPerSecond();
        }

        State getState() {
            if (error != null) {
                return State.ROLLED_BACK;
            }
            if (backfilled) {
                return postponed || withUnreadyPrimary.contains(group) ? State.READY : State.COMPLETED;
            }
            return paused ? State.PAUSED : State.RUNNING;
        }

        FakeMigration applyControl(MigrationApi.ControlRequest control) {
            if (control.expectedAttempt() != 0 && control.expectedAttempt() != attempt) {
                return this;
            }
            if (control.action() != MigrationApi.Action.REVERT) {
                checkRevision(group, control.id(), control.rolloutRevision());
            }
            switch (control.action()) {
                case PAUSE -> paused = true;
                case RESUME -> paused = false;
                case THROTTLE -> maxRowsPerSecond = control.maxRowsPerSecond();
                case COMPLETE -> postponed = false;
                case CANCEL -> error = "cancelled";
                case RETRY -> {
                    attempt++;
                    acceptsDataLoss |= control.acceptDataLoss();
                    error = null;
                    backfilled = false;
                }
                case REVERT -> {
                    return startMigration(
                            group,
                            new MigrationRequest(
                                    MigrationApi.getRevertId(request.id()),
                                    request.database(),
                                    "REVERT MIGRATION " + request.id(),
                                    control.getRevertOptions().selectPostponement(false),
                                    control.getRevertOptions().selectRate(0),
                                    request.onConflict(),
                                    control.acceptDataLoss(),
                                    control.rolloutRevision(),
                                    control.expectedRestoreId()));
                }
            }
            return this;
        }

        GroupMigration describeMigration() {
            boolean isRevert = request.statement().startsWith("REVERT");
            return new GroupMigration(
                    request.id(),
                    group,
                    request.database(),
                    "t",
                    request.statement(),
                    isRevert ? GroupMigration.Kind.REVERT : GroupMigration.Kind.CHANGE,
                    getState(),
                    attempt,
                    error,
                    null,
                    false,
                    startedAt,
                    1,
                    backfilled ? 1 : 0.5,
                    etaSeconds.get(group),
                    postponed,
                    maxRowsPerSecond,
                    null,
                    List.of(),
                    List.of(),
                    List.of(),
                    getRevertState(),
                    GroupMigration.Layout.determineLayout(
                            request.id(),
                            isRevert,
                            getState() == State.COMPLETED && getRevertState() != GroupMigration.RevertState.COMPLETED),
                    revisions.getOrDefault(List.of(group, request.id()), 0L));
        }

        private GroupMigration.RevertState getRevertState() {
            FakeMigration revert = migrations.get(List.of(group, MigrationApi.getRevertId(request.id())));
            if (revert == null) {
                return getState() == State.COMPLETED && !refusingReverts.contains(group)
                        ? GroupMigration.RevertState.POSSIBLE
                        : GroupMigration.RevertState.IMPOSSIBLE;
            }
            return revert.getState() == State.COMPLETED
                            && revert.getRevertState() != GroupMigration.RevertState.COMPLETED
                    ? GroupMigration.RevertState.COMPLETED
                    : GroupMigration.RevertState.STARTED;
        }
    }
}
