package io.quorate.workload.faults;

import io.quorate.base.Deadline;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.admin.migration.MigrationApi.Action;
import io.quorate.cluster.admin.migration.MigrationApi.ControlRequest;
import io.quorate.cluster.admin.migration.MigrationRequest;
import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import io.quorate.workload.client.SqlSession;
import io.quorate.workload.group.GroupAdmin;
import io.quorate.workload.history.History;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Sends the operator's requests for one attempt of one migration, and records their outcome. Thread-safe. */
final class MigrationAttempt {
    /** The limit that {@link Action#THROTTLE} sets. It differs from every initial limit and slows no build. */
    private static final long THROTTLED_ROWS_PER_SECOND = 100_000_000;

    private static final Duration ALL_NODES_READY_TIMEOUT = Duration.ofSeconds(2);

    /** Identifies the attempt, and the generation that the table has once it completes. */
    private record Key(String id, int attempt, int generation) {}

    private final GroupAdmin admin;
    private final HistoryRecorder recorder;
    private final Key key;
    private final SqlSession.Request<GroupMigration> submission;
    private final long startNanos = Timing.getNanos();
    private final Set<Action> acknowledgedControls = ConcurrentHashMap.newKeySet();
    private volatile boolean rollbackPermitted;

    private MigrationAttempt(
            GroupAdmin admin, HistoryRecorder recorder, Key key, SqlSession.Request<GroupMigration> submission) {
        this.admin = admin;
        this.recorder = recorder;
        this.key = key;
        this.submission = submission;
    }

    static MigrationAttempt createFirst(
            GroupAdmin admin, HistoryRecorder recorder, MigrationRequest request, int generation) {
        return new MigrationAttempt(
                admin, recorder, new Key(request.id(), 1, generation), () -> admin.startMigration(request));
    }

    /** Returns the attempt that follows this one, which must have rolled back. */
    MigrationAttempt createRetry() {
        return new MigrationAttempt(
                admin, recorder, new Key(key.id, key.attempt + 1, key.generation), () -> sendControl(Action.RETRY));
    }

    /** Returns the inverse of this attempt, which must have completed. */
    MigrationAttempt createRevert(int originalGeneration, boolean acceptDataLoss) {
        return new MigrationAttempt(
                admin,
                recorder,
                new Key(MigrationApi.getRevertId(key.id), 1, originalGeneration),
                () -> admin.controlMigration(createControl(Action.REVERT).withAcceptDataLoss(acceptDataLoss)));
    }

    /** Repeats the request that starts the attempt until a primary answers it. */
    void submit() {
        GroupMigration migration = Polling.waitForSuccess("migration %s is started".formatted(key.id), submission);
        recordAudit("attempt number after the submission", key.attempt, migration.attempt());
    }

    /** Sends {@code action} once. A fault may make it fail, or leave its outcome unknown. */
    void tryControl(Action action) {
        if (action == Action.CANCEL) {
            permitRollback();
        }
        GroupAdmin.tryCommand(() -> {
            // A control that arrives before the retry succeeds without effect, and returns the earlier attempt.
            if (sendControl(action).attempt() == key.attempt) {
                acknowledgedControls.add(action);
            }
        });
    }

    /** Cancels a postponed attempt and records its rollback. */
    void cancel() {
        recordOutcome(waitForState("is cancelled", migration -> {
            tryControl(Action.CANCEL);
            return migration.state().isFinished();
        }));
    }

    /** Returns when a client first read the layout that the attempt creates, or {@link Timing#NEVER}. */
    long getFirstReadNanos() {
        return recorder.getFirstReadNanos(key.generation);
    }

    void permitRollback() {
        rollbackPermitted = true;
    }

    void waitUntilReady() {
        waitForState("is ready", migration -> migration.state().isFinished() || migration.state() == State.READY);
        // A majority is ready. Otherwise the others' grace period would move the cut-over away from the fault.
        Deadline deadline = Deadline.after(ALL_NODES_READY_TIMEOUT);
        waitForState(
                "is ready on every node",
                migration -> deadline.isExpired()
                        || migration.nodes().stream()
                                .allMatch(node -> node.phase().equals("ready")));
    }

    /** Records whether each acknowledged pause, rate limit and release is still in effect. */
    void auditControls() {
        GroupMigration migration = waitForState("is shown", _ -> true);
        if (acknowledgedControls.contains(Action.PAUSE) && migration.state() != State.ROLLED_BACK) {
            recordAudit("state after an acknowledged pause", State.PAUSED, migration.state());
        }
        if (acknowledgedControls.contains(Action.THROTTLE)) {
            recordAudit(
                    "rate limit after an acknowledged throttle",
                    THROTTLED_ROWS_PER_SECOND,
                    migration.maxRowsPerSecond());
        }
        if (acknowledgedControls.contains(Action.COMPLETE)) {
            recordAudit("postponement after an acknowledged complete", false, migration.postponeCutOver());
        }
    }

    /** Ends any pause and postponement, and waits for a state that meets {@code condition}. */
    GroupMigration releaseAndWait(String description, Predicate<State> condition) {
        return waitForState(description, migration -> {
            if (migration.state() == State.PAUSED) {
                tryControl(Action.RESUME);
            } else if (migration.postponeCutOver()) {
                tryControl(Action.COMPLETE);
            }
            return condition.test(migration.state());
        });
    }

    /** Allows the cut-over, waits for the final state, records it, and returns whether the attempt completed. */
    boolean finish() {
        return recordOutcome(releaseAndWait("is finished", State::isFinished));
    }

    void recordAudit(String subject, Object expected, Object actual) {
        recorder.migrationAudits.add(
                new History.MigrationAudit(key.id, subject, expected.toString(), actual.toString()));
    }

    private boolean recordOutcome(GroupMigration migration) {
        if (acknowledgedControls.contains(Action.CANCEL)) {
            recordAudit("state after an acknowledged cancel", State.ROLLED_BACK, migration.state());
        }
        boolean completed = migration.state() == State.COMPLETED;
        recorder.migrations.add(new History.Migration(
                key.id, TimeRange.endNow(startNanos), key.generation, rollbackPermitted, completed, migration.error()));
        return completed;
    }

    private GroupMigration sendControl(Action action) {
        return admin.controlMigration(createControl(action));
    }

    private ControlRequest createControl(Action action) {
        long maxRowsPerSecond = action == Action.THROTTLE ? THROTTLED_ROWS_PER_SECOND : 0;
        return new ControlRequest(key.id, action, maxRowsPerSecond, key.attempt);
    }

    private GroupMigration waitForState(String description, Predicate<GroupMigration> condition) {
        return Polling.waitForResult(
                "migration %s %s".formatted(key.id, description), () -> admin.readMigration(key.id), condition);
    }
}
