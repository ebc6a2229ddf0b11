package io.quorate.migration;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.migration.MigrationEntry.Control;
import io.quorate.migration.MigrationEntry.CutOver;
import io.quorate.migration.MigrationEntry.Prepare;
import io.quorate.migration.MigrationEntry.Retry;
import io.quorate.migration.MigrationEntry.Rollback;
import io.quorate.migration.MigrationEntry.Start;
import io.quorate.migration.MigrationEntry.Submit;
import io.quorate.store.ApplyResult;
import io.quorate.store.GroupVersion;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Applies migration entries, without I/O of its own. Every node makes the same transitions and rejects the same
 * entries; of a cut-over and a rollback, the first in the log wins. Local state can only delay a cut-over.
 */
public final class MigrationStateMachine {
    static final int MAX_UNFINISHED_COUNT = 64;
    static final int MAX_RETAINED_COUNT = 1000;
    static final int MAX_ATTACHED_COUNT = 1000;

    private final MigrationEnvironment environment;
    private Migrations migrations;

    public MigrationStateMachine(MigrationEnvironment environment, Collection<Migration> savedMigrations) {
        this(environment, new Migrations(savedMigrations));
    }

    MigrationStateMachine(MigrationEnvironment environment, Migrations migrations) {
        this.environment = environment;
        this.migrations = migrations;
    }

    /** Records that the saved {@code migration} can be read from the store. */
    void recordWritten(Migration migration) {
        migrations = migrations.withSummary(migration);
    }

    public Migrations getMigrations() {
        return migrations;
    }

    /** Throws {@code SqlException}, having changed nothing, to reject the entry. */
    public ApplyResult applyEntry(long index, MigrationEntry entry) {
        switch (entry) {
            case Submit submit -> applySubmit(index, submit);
            case MigrationEntry.Overtake overtake -> applyOvertake(index, overtake);
            case Prepare prepare -> applyPrepare(index, prepare);
            case MigrationEntry.NumberingCheckpoint checkpoint -> applyNumberingCheckpoint(checkpoint);
            case Start start -> startMigration(index, getStartableMigration(start.id(), start.plan()), start.plan());
            case MigrationEntry.Requeue requeue -> applyRequeue(requeue);
            case MigrationEntry.Attach attach -> applyAttach(attach);
            case Control control -> applyControl(control);
            case Retry retry -> applyRetry(index, retry);
            case Rollback rollback -> applyRollback(index, rollback);
            case MigrationEntry.Fence(String id, long revision) -> {
                if (revision > environment.loadRolloutRevision(id)) {
                    environment.saveRolloutRevision(id, revision);
                }
            }
            case MigrationEntry.Fenced(String id, long revision, MigrationEntry fenced) -> {
                if (revision < environment.loadRolloutRevision(id)) {
                    throw createRefusal("change", id, "rollout revision=" + revision + " is outdated");
                }
                return applyEntry(index, fenced);
            }
            case CutOver cutOver -> {
                checkDependentsAreNotMigrating(cutOver);
                return applyCutOver(index, cutOver);
            }
        }
        return ApplyResult.APPLIED;
    }

    private void applySubmit(long index, Submit submit) {
        MigrationSpec spec = submit.spec();
        Optional<Migration> existing = migrations.findById(spec.id());
        if (existing.isPresent()) {
            if (!existing.get().spec().hasSameChange(spec)) {
                throw createRefusal("start", spec.id(), "the id belongs to another statement; choose another id");
            }
            return;
        }
        boolean wasPostponed = isVersion2() && submit.controls().postponeCutOver();
        Migration migration = new Migration(
                spec, 1, index, submit.time(), submit.controls(), new Stage.Queued(), wasPostponed, List.of());
        enqueueMigration(migration);
        removeOldestIfFull();
        if (submit.plan() != null && canStart(migration, submit.plan())) {
            startMigration(index, migration, submit.plan());
            if (submit.includesCutOver()) {
                applyCutOver(index, new CutOver(spec.id(), index, submit.time(), List.of()));
            }
        }
    }

    private void applyOvertake(long index, MigrationEntry.Overtake overtake) {
        Submit submit = overtake.submission();
        MigrationPlan plan = requireNonNull(submit.plan());
        long tableId = submit.spec().tableId();
        applySubmit(index, submit);

        List<Migration> queue = migrations.listQueue(tableId);
        if (queue.size() >= 2
                && queue.get(1).getId().equals(submit.spec().id())
                && queue.get(1).controls().allowsCutOver()
                && plan.layoutVersion() == environment.getLayoutVersion(tableId)
                && queue.getFirst().stage() instanceof Stage.Running running
                && running.buildId() == overtake.buildId()) {
            String id = submit.spec().id();
            completeMigration(
                    index,
                    getMigration("cut over", id),
                    new Stage.Running(index, plan),
                    new CutOver(id, index, submit.time(), List.of()));
            if (getMigration("cut over", id).stage() instanceof Stage.Completed) {
                MigrationPlan amended = running.plan()
                        .includeOvertaking(
                                environment.getLayoutVersion(tableId), plan.target(), overtake.laterTarget());
                saveMigration(queue.getFirst().withStage(new Stage.Running(running.buildId(), amended)));
            }
        }
    }

    private void enqueueMigration(Migration migration) {
        MigrationSpec spec = migration.spec();
        if (environment.getLayoutVersion(spec.tableId()) == 0) {
            throw spec.createMissingTableError();
        }
        if (migrations.listUnfinished().size() >= MAX_UNFINISHED_COUNT) {
            throw createRefusal(
                    "start",
                    spec.id(),
                    "the group has " + MAX_UNFINISHED_COUNT + " unfinished migrations, which is the limit");
        }
        saveMigration(migration);
    }

    private void removeOldestIfFull() {
        if (migrations.listAll().size() > MAX_RETAINED_COUNT) {
            String id = migrations.listAll().stream()
                    .filter(Migration::isFinished)
                    .min(Comparator.comparingLong(this::getRetentionIndex))
                    .orElseThrow()
                    .getId();
            migrations = migrations.withoutMigration(id);
            environment.deleteMigration(id);
        }
    }

    /** A migration of many hours must not be the first to expire once it ends. */
    private long getRetentionIndex(Migration migration) {
        return isVersion2() && migration.stage() instanceof Stage.Finished finished
                ? finished.logIndex()
                : migration.attemptIndex();
    }

    private boolean isVersion2() {
        return environment.getGroupVersion().isAtLeast(GroupVersion.V2);
    }

    private void applyAttach(MigrationEntry.Attach attach) {
        Migration migration = getMigration("attach to", attach.id()).withAttachedId(attach.statementId());
        if (migration.attachedIds().size() > MAX_ATTACHED_COUNT) {
            throw createRefusal(
                    "attach to", attach.id(), MAX_ATTACHED_COUNT + " statements have attached, which is the limit");
        }
        saveMigration(migration);
    }

    private void applyPrepare(long index, Prepare prepare) {
        environment.cutOver(
                getStartableMigration(prepare.id(), prepare.plan()), new Stage.Running(index, prepare.plan()));
    }

    private void applyNumberingCheckpoint(MigrationEntry.NumberingCheckpoint checkpoint) {
        Migration migration = getMigration("number the rows of", checkpoint.id());
        boolean isResumable = migration.stage() instanceof Stage.Queued || migration.validatesForeignKeys();
        if (isResumable && migration.attempt() == checkpoint.attempt()) {
            environment.saveNumberingKey(checkpoint.id(), checkpoint.nextKey());
        }
    }

    private Migration getStartableMigration(String id, MigrationPlan plan) {
        Migration migration = getMigration("start", id);
        if (!canStart(migration, plan)) {
            throw createRefusal("start", id, "it is not next in its queue, or its plan is outdated");
        }
        return migration;
    }

    private boolean canStart(Migration migration, MigrationPlan plan) {
        return migration.stage() instanceof Stage.Queued
                && migrations.isQueueHead(migration)
                && plan.layoutVersion()
                        == environment.getLayoutVersion(migration.spec().tableId());
    }

    private void startMigration(long index, Migration migration, MigrationPlan plan) {
        Stage.Running running = new Stage.Running(index, plan.assignKeyspaceIds(environment::allocateKeyspaceId));
        Migration started = migration.withStage(running);
        saveMigration(started);
        if (started.validatesForeignKeys()) {
            // The position of the validation replaces that of a numbering.
            environment.saveNumberingKey(migration.getId(), new byte[0]);
        }
        environment.openBuild(migration, running);
    }

    private void applyRequeue(MigrationEntry.Requeue requeue) {
        Migration migration = getMigration("requeue", requeue.id());
        if (migration.stage() instanceof Stage.Running running && running.buildId() == requeue.buildId()) {
            environment.discardBuild(running);
            saveMigration(migration.withStage(new Stage.Queued()));
        }
    }

    private void applyControl(Control control) {
        String operation = control.action().name().toLowerCase(Locale.ROOT);
        Migration migration = getMigration(operation, control.id());
        if (migration.stage() instanceof Stage.Completed && control.action() == Controls.Action.COMPLETE) {
            return;
        }
        checkUnfinished(operation, migration);
        if (environment.getGroupVersion().isAtLeast(GroupVersion.V3)) {
            migration = migration.withRecordedPostponement();
        }
        Controls controls = migration.controls().applyAction(control.action(), control.maxRowsPerSecond());
        saveMigration(migration.withControls(controls));
        if (migration.stage() instanceof Stage.Running running) {
            environment.setControls(running, controls);
        }
    }

    private void applyRetry(long index, Retry retry) {
        Migration migration = getMigration("retry", retry.id());
        if (migration.stage() instanceof Stage.RolledBack && migration.attempt() == retry.attempt()) {
            enqueueMigration(migration.createNextAttempt(index, retry.time(), retry.dataLossPolicy()));
        }
    }

    /** A child's migration can be submitted after the primary's decision. A rejection keeps the build, unlike a rollback. */
    private void checkDependentsAreNotMigrating(CutOver cutOver) {
        if (environment.getGroupVersion().isAtLeast(GroupVersion.V5)
                && getMigration("cut over", cutOver.id()).stage() instanceof Stage.Running running) {
            environment.listDependentIds(running.plan()).forEach(this::checkTableIsNotMigrating);
        }
    }

    private ApplyResult applyCutOver(long index, CutOver cutOver) {
        Migration migration = getMigration("cut over", cutOver.id());
        if (!(migration.stage() instanceof Stage.Running running) || running.buildId() != cutOver.buildId()) {
            throw createRefusal("cut over", cutOver.id(), "build " + cutOver.buildId() + " has ended");
        }
        if (!migration.controls().allowsCutOver()) {
            throw createRefusal("cut over", cutOver.id(), "it was paused after the primary's decision");
        }
        if (running.plan().needsReplacement(environment.getGroupVersion())) {
            throw createRefusal("cut over", cutOver.id(), "its plan predates group version 3");
        }
        // The primary has checked the same rows, so a node's own validation need not have ended.
        if (running.plan().buildsKeyspaces() && !environment.prepareCutOver(running, index)) {
            return ApplyResult.BLOCKED;
        }
        completeMigration(index, migration, running, cutOver);
        return ApplyResult.APPLIED;
    }

    private void completeMigration(long index, Migration migration, Stage.Running running, CutOver cutOver) {
        try {
            long schemaVersion = environment.cutOver(migration, running);
            saveMigration(migration.withStage(new Stage.Completed(
                    index, cutOver.time(), running, schemaVersion, cutOver.leftOutNodes(), cutOver.copiedRowCount())));
        } catch (SqlException e) {
            rollBackMigration(migration, new Stage.RolledBack(index, cutOver.time(), e.getCode(), e.getMessage()));
        }
    }

    private void applyRollback(long index, Rollback rollback) {
        Migration migration = getMigration("cancel", rollback.id());
        if (migration.stage() instanceof Stage.RolledBack) {
            return;
        }
        checkUnfinished("cancel", migration);
        if (migration.attempt() != rollback.attempt()) {
            throw createRefusal("cancel", rollback.id(), "it was retried in the meantime");
        }
        rollBackMigration(migration, new Stage.RolledBack(index, rollback.time(), rollback.code(), rollback.reason()));
    }

    private void rollBackMigration(Migration migration, Stage.RolledBack rolledBack) {
        if (migration.stage() instanceof Stage.Running running) {
            environment.discardBuild(running);
        }
        saveMigration(migration.withStage(rolledBack));
    }

    private void saveMigration(Migration migration) {
        migrations = migrations.withMigration(migration);
        environment.saveMigration(migration);
    }

    private Migration getMigration(String operation, String id) {
        return migrations.findById(id).orElseThrow(() -> createRefusal(operation, id, "it does not exist"));
    }

    private static void checkUnfinished(String operation, Migration migration) {
        String id = migration.getId();
        if (migration.stage() instanceof Stage.Completed) {
            throw createRefusal(operation, id, "state=completed; 'quorate migration revert " + id + "' undoes it");
        }
        if (migration.stage() instanceof Stage.RolledBack) {
            throw createRefusal(operation, id, "state=rolled_back; 'quorate migration retry " + id + "' runs it again");
        }
    }

    /** Throws {@code SqlException} if other DDL on the table has to wait for a migration. */
    public void checkTableIsNotMigrating(long tableId) {
        migrations.findQueueHead(tableId).map(Migration::spec).ifPresent(spec -> {
            throw new SqlException(
                    ErrorCode.LOCK_NOWAIT,
                    "Table '%s.%s' has the unfinished migration %s; wait for it, or run 'quorate migration cancel %3$s'"
                            .formatted(spec.database(), spec.table(), spec.id()));
        });
    }

    private static SqlException createRefusal(String operation, String id, String reason) {
        return new SqlException(
                ErrorCode.INVALID_ARGUMENTS, "cannot %s migration %s: %s".formatted(operation, id, reason));
    }
}
