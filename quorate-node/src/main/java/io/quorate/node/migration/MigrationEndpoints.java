package io.quorate.node.migration;

import io.quorate.base.ErrorCode;
import io.quorate.base.OperationException;
import io.quorate.base.OperationException.Kind;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.admin.migration.MigrationApi.ControlRequest;
import io.quorate.cluster.admin.migration.MigrationRequest;
import io.quorate.cluster.admin.migration.RevertChain;
import io.quorate.cluster.http.HttpRoutes;
import io.quorate.commit.CommitService;
import io.quorate.migration.Controls;
import io.quorate.migration.Migration;
import io.quorate.migration.MigrationEntry;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.Migrations;
import io.quorate.migration.Stage;
import java.time.Instant;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Serves {@link MigrationApi} on the primary. The handlers block their HTTP worker thread. */
final class MigrationEndpoints {
    private static final Pattern ID_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

    private final CommitService commitService;
    private final Supplier<Migrations> migrations;
    private final MigrationPlanner planner;
    private final EntryCommitter committer;
    private final MigrationSubmitter submitter;
    private final MigrationDescriber describer;
    private final RolloutFences fences;

    MigrationEndpoints(
            CommitService commitService,
            Supplier<Migrations> migrations,
            MigrationPlanner planner,
            EntryCommitter committer,
            MigrationSubmitter submitter,
            MigrationDescriber describer,
            RolloutFences fences) {
        this.commitService = commitService;
        this.migrations = migrations;
        this.planner = planner;
        this.committer = committer;
        this.submitter = submitter;
        this.describer = describer;
        this.fences = fences;
    }

    void registerEndpoints(HttpRoutes routes, DryRunner dryRunner) {
        routes.addEndpoint(
                MigrationApi.START,
                request -> runOnPrimary(epoch -> fences.runFenced(
                        request.id(), request.rolloutRevision(), fence -> startMigration(epoch, request, fence))));
        routes.addEndpoint(
                MigrationApi.FENCE,
                request -> runOnPrimary(epoch -> {
                    checkId(request.id());
                    return fences.raiseFence(epoch, request);
                }));
        routes.addEndpoint(MigrationApi.CONTROL, request -> runOnPrimary(epoch -> controlMigration(epoch, request)));
        routes.addLongEndpoint(
                MigrationApi.DRY_RUN,
                (request, isClientConnected) -> runOnPrimary(_ -> dryRunner.createReport(
                        createCheckedSpec(request), request.maxRowsPerSecond(), isClientConnected)));
        routes.addLongEndpoint(
                MigrationApi.DRY_RUN_REVERT,
                (request, isClientConnected) -> runOnPrimary(_ -> dryRunner.createReport(
                        createCheckedInverse(request.id(), request.acceptDataLoss()),
                        createRevertControls(request).maxRowsPerSecond(),
                        isClientConnected)));
        routes.addEndpoint(
                MigrationApi.ESTIMATE,
                request -> runOnPrimary(_ -> dryRunner.estimateMigration(
                        request.revertedId() == null
                                ? createSpec(request.migration())
                                : planner.withDataLossPolicy(
                                        createInverse(request.revertedId()),
                                        request.migration().acceptDataLoss()))));
        routes.addEndpoint(MigrationApi.SHOW, request -> runOnPrimary(_ -> showMigration(request.id())));
        routes.addEndpoint(
                MigrationApi.LIST, _ -> runOnPrimary(_ -> new MigrationApi.MigrationList(describer.describeAll())));
    }

    private GroupMigration startMigration(long epoch, MigrationRequest request, UnaryOperator<MigrationEntry> fence) {
        fences.checkRestoreId(epoch, request.expectedRestoreId());
        checkId(request.id());
        checkRate(request.maxRowsPerSecond());
        MigrationSpec existing =
                migrations.get().findById(request.id()).map(Migration::spec).orElse(null);
        if (existing == null) {
            Controls controls = new Controls(false, request.maxRowsPerSecond(), request.postponeCutOver());
            submitter
                    .submitMigration(epoch, createCheckedSpec(request), controls, fence)
                    .join();
        } else if (!existing.statement().equals(request.statement().strip())
                || !existing.defaultDatabase().equals(request.database())) {
            throw OperationException.ofRefusal(
                    "cannot start migration %s: the id belongs to \"%s\" in database %s; choose another id"
                            .formatted(request.id(), existing.statement(), existing.defaultDatabase()));
        }
        return showMigration(request.id());
    }

    private MigrationSpec createCheckedSpec(MigrationRequest request) {
        return planner.selectDataLossPolicy(createSpec(request), request.acceptDataLoss());
    }

    private MigrationSpec createSpec(MigrationRequest request) {
        boolean waitOnConflict = request.onConflict() == MigrationRequest.OnConflict.WAIT;
        return planner.createSpec(
                request.id(), request.database(), request.statement().strip(), waitOnConflict);
    }

    GroupMigration controlMigration(long epoch, ControlRequest request) {
        fences.checkRestoreId(epoch, request.expectedRestoreId());
        String id =
                request.action() == MigrationApi.Action.REVERT ? MigrationApi.getRevertId(request.id()) : request.id();
        return fences.runFenced(id, request.rolloutRevision(), fence -> applyControl(epoch, request, fence));
    }

    private GroupMigration applyControl(long epoch, ControlRequest request, UnaryOperator<MigrationEntry> fence) {
        checkRate(request.maxRowsPerSecond());
        String id = request.id();
        Migration migration = getMigration(id);
        if (request.expectedAttempt() != 0 && request.expectedAttempt() != migration.attempt()) {
            return showMigration(id);
        }
        return switch (request.action()) {
            case PAUSE, RESUME, THROTTLE, COMPLETE ->
                commitControl(
                        epoch,
                        id,
                        fence,
                        new MigrationEntry.Control(
                                id, Controls.Action.valueOf(request.action().name()), request.maxRowsPerSecond()));
            case CANCEL -> cancelMigration(epoch, migration, fence);
            case RETRY -> commitControl(epoch, id, fence, createRetry(migration, request.acceptDataLoss()));
            case REVERT -> revertMigration(epoch, request, fence);
        };
    }

    private MigrationEntry createRetry(Migration migration, boolean acceptDataLoss) {
        MigrationSpec spec = migration.stage() instanceof Stage.RolledBack
                ? planner.selectDataLossPolicy(migration.spec(), acceptDataLoss)
                : migration.spec();
        return new MigrationEntry.Retry(spec.id(), migration.attempt(), Instant.now(), spec.dataLossPolicy());
    }

    private GroupMigration cancelMigration(long epoch, Migration migration, UnaryOperator<MigrationEntry> fence) {
        String id = migration.spec().id();
        return commitControl(
                epoch,
                id,
                fence,
                new MigrationEntry.Rollback(
                        id,
                        migration.attempt(),
                        Instant.now(),
                        ErrorCode.QUERY_INTERRUPTED,
                        "Migration " + id + " was cancelled by an operator"));
    }

    private GroupMigration commitControl(
            long epoch, String id, UnaryOperator<MigrationEntry> fence, MigrationEntry entry) {
        committer.commitPayload(epoch, fence.apply(entry).encode()).join();
        return showMigration(id);
    }

    private MigrationSpec createInverse(String id) {
        RevertChain.findReapplyingId(
                        id, other -> migrations.get().findById(other).map(describer::describeMigration))
                .ifPresent(reapplyingId -> {
                    throw OperationException.ofRefusal("cannot revert migration %s: %s"
                            .formatted(
                                    id,
                                    RevertChain.describeRefusal(
                                            reapplyingId, showMigration(id).group())));
                });
        return getMigration(id).spec().createInverse(MigrationApi.getRevertId(id));
    }

    private MigrationSpec createCheckedInverse(String id, boolean acceptDataLoss) {
        return planner.selectDataLossPolicy(createInverse(id), acceptDataLoss);
    }

    private Controls createRevertControls(ControlRequest request) {
        Migration original = getMigration(request.id());
        MigrationApi.RevertOptions options = request.getRevertOptions();
        long maxRowsPerSecond = options.selectRate(original.controls().maxRowsPerSecond());
        checkRate(maxRowsPerSecond);
        return new Controls(false, maxRowsPerSecond, options.selectPostponement(original.wasPostponed()));
    }

    private GroupMigration revertMigration(long epoch, ControlRequest request, UnaryOperator<MigrationEntry> fence) {
        MigrationSpec spec = createInverse(request.id());
        checkId(spec.id());
        if (migrations
                .get()
                .findById(spec.id())
                .filter(existing -> existing.spec().hasSameChange(spec))
                .isEmpty()) {
            // A revert that has to queue is not planned at its submission, but an impossible one is refused now.
            planner.planChange(spec, Instant.now());
            submitter
                    .submitMigration(
                            epoch,
                            createCheckedInverse(request.id(), request.acceptDataLoss()),
                            createRevertControls(request),
                            fence)
                    .join();
        }
        return showMigration(spec.id());
    }

    GroupMigration showMigration(String id) {
        return describer.describeMigration(getMigration(id));
    }

    private Migration getMigration(String id) {
        return migrations
                .get()
                .findById(id)
                .orElseThrow(() -> new OperationException(
                        Kind.NOT_FOUND, "migration " + id + " does not exist; run 'quorate migration list'"));
    }

    private static void checkId(String id) {
        if (!ID_PATTERN.matcher(id).matches()) {
            throw OperationException.ofInvalidInput(
                    "invalid migration id '" + id + "': expected 1 to 128 letters, digits, '.', '_' or '-'");
        }
    }

    private static void checkRate(long maxRowsPerSecond) {
        if (maxRowsPerSecond < 0) {
            throw OperationException.ofInvalidInput("invalid max_rows_per_second=" + maxRowsPerSecond
                    + ": expected a positive number, or 0 for no limit");
        }
    }

    private <T> T runOnPrimary(LongFunction<T> operation) {
        return PrimaryRequests.runOnPrimary(commitService, operation);
    }
}
