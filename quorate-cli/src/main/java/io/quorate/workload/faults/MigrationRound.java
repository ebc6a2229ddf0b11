package io.quorate.workload.faults;

import io.quorate.cluster.admin.migration.MigrationApi.Action;
import io.quorate.cluster.admin.migration.MigrationRequest;
import io.quorate.cluster.admin.migration.MigrationRequest.OnConflict;
import io.quorate.workload.Tasks;
import io.quorate.workload.Timing;
import io.quorate.workload.table.TableLayout;
import java.time.Duration;
import java.util.List;

/** Runs a {@link MigrationScenario} on the next change of the table, up to the point at which a fault may begin. */
final class MigrationRound {
    /**
     * The rest of a scenario.
     *
     * @param attempt the attempt that the fault hits
     * @param triggers run concurrently with each other and with the fault, whose offset counts from their start
     * @param conclusion runs after the triggers and the fault, and leaves no migration unfinished
     */
    record Remainder(MigrationAttempt attempt, List<Runnable> triggers, Runnable conclusion) {
        /** Runs the triggers and {@code fault} concurrently, and then the conclusion. */
        void runWithFault(Runnable fault) {
            try (Tasks tasks = new Tasks()) {
                triggers.forEach(trigger -> tasks.start("migration-trigger", trigger));
                fault.run();
                tasks.stop(Polling.RECOVERY_TIMEOUT.multipliedBy(2));
            }
            attempt.auditControls();
            conclusion.run();
        }

        void runWithoutFault() {
            runWithFault(() -> {});
        }
    }

    private final ListWorkload workload;
    private final LayoutSequence layouts;
    private final MigrationScenario scenario;
    private final boolean aroundCutOver;
    private final ListLayout source;
    private final ListLayout target;

    /**
     * @param scenario must be {@linkplain MigrationScenario#isPossibleOn possible on} the current layout
     * @param aroundCutOver whether a postponed migration is ready when the triggers start, instead of in its backfill
     */
    MigrationRound(ListWorkload workload, MigrationScenario scenario, boolean aroundCutOver) {
        this.workload = workload;
        this.layouts = workload.getLayouts();
        this.scenario = scenario;
        this.aroundCutOver = aroundCutOver;
        this.source = layouts.getCurrent();
        this.target = layouts.planSuccessor(source, scenario.writesDuplicate());
    }

    /** @param duplicateOffset the time from the start of the triggers to the insert of a duplicate, if there is one */
    Remainder prepareScenario(Duration duplicateOffset) {
        MigrationAttempt attempt = createAttempt(source, target, scenario.postponesCutOver());
        return switch (scenario) {
            case POSTPONED -> preparePostponed(attempt);
            case IMMEDIATE -> new Remainder(attempt, List.of(attempt::submit), () -> finishAttempt(attempt, target));
            case RETRY -> prepareRetry(attempt);
            case REVERT -> prepareRevert(attempt);
            case QUEUED -> prepareQueued(attempt);
            case DUPLICATE, DUPLICATE_WITH_WAIT -> prepareDuplicate(attempt, duplicateOffset);
        };
    }

    private Remainder preparePostponed(MigrationAttempt attempt) {
        startPostponed(attempt);
        return new Remainder(
                attempt, List.of(() -> attempt.tryControl(Action.COMPLETE)), () -> finishAttempt(attempt, target));
    }

    private Remainder prepareRetry(MigrationAttempt cancelled) {
        startPostponed(cancelled);
        cancelled.cancel();
        MigrationAttempt retry = cancelled.createRetry();
        if (aroundCutOver) {
            return preparePostponed(retry);
        }
        Runnable trigger = () -> {
            retry.submit();
            retry.tryControl(Action.COMPLETE);
        };
        return new Remainder(retry, List.of(trigger), () -> finishAttempt(retry, target));
    }

    private Remainder prepareRevert(MigrationAttempt original) {
        original.submit();
        original.finish();
        MigrationAttempt revert = original.createRevert(
                source.generation(), source.getNextChange().acceptsDataLossInRevert());
        return new Remainder(revert, List.of(revert::submit), () -> {
            // The fault may have cancelled the revert.
            if (!revert.finish()) {
                MigrationAttempt retry = revert.createRetry();
                retry.submit();
                retry.finish();
            }
        });
    }

    private Remainder prepareQueued(MigrationAttempt first) {
        ListLayout secondTarget = layouts.planSuccessor(target, false);
        MigrationAttempt second = createAttempt(target, secondTarget, false);
        startPostponed(first);
        second.submit();
        return new Remainder(first, List.of(() -> first.tryControl(Action.COMPLETE)), () -> {
            finishAttempt(first, target);
            if (!layouts.getCurrent().equals(target)) {
                second.permitRollback();
            }
            finishAttempt(second, secondTarget);
        });
    }

    private Remainder prepareDuplicate(MigrationAttempt attempt, Duration offset) {
        DuplicateRow duplicate = new DuplicateRow(workload.getRowWriter());
        startPostponed(attempt);
        Runnable insert = () -> {
            Timing.sleep(offset);
            duplicate.sendInsert();
        };
        return new Remainder(attempt, List.of(() -> attempt.tryControl(Action.COMPLETE), insert), () -> {
            if (duplicate.auditAndDelete(attempt) && scenario == MigrationScenario.DUPLICATE) {
                attempt.permitRollback();
            }
            finishAttempt(attempt, target);
        });
    }

    private void startPostponed(MigrationAttempt attempt) {
        attempt.submit();
        if (aroundCutOver) {
            attempt.waitUntilReady();
        }
    }

    private void finishAttempt(MigrationAttempt attempt, ListLayout result) {
        if (attempt.finish()) {
            layouts.setCurrent(result);
        }
    }

    private MigrationAttempt createAttempt(ListLayout from, ListLayout to, boolean postponeCutOver) {
        // A throttled backfill takes about a second, so that faults and live writes fall into each of its phases.
        long maxRowsPerSecond = aroundCutOver ? 0 : workload.getAuditedRowCount();
        MigrationRequest request = new MigrationRequest(
                layouts.getMigrationId(to),
                TableLayout.DATABASE,
                from.formatMigration(to, scenario == MigrationScenario.REVERT),
                postponeCutOver,
                maxRowsPerSecond,
                scenario == MigrationScenario.DUPLICATE_WITH_WAIT ? OnConflict.WAIT : OnConflict.ROLLBACK);
        return MigrationAttempt.createFirst(workload.getAdmin(), workload.getRecorder(), request, to.generation());
    }
}
