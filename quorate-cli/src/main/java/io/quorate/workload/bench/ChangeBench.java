package io.quorate.workload.bench;

import static java.util.stream.Collectors.joining;

import io.quorate.base.OperationException;
import io.quorate.cluster.Names;
import io.quorate.cluster.admin.migration.DryRunReport;
import io.quorate.workload.Check;
import io.quorate.workload.Report;
import io.quorate.workload.Timing;
import io.quorate.workload.group.TargetGroup;
import io.quorate.workload.load.LatencySummary;
import io.quorate.workload.load.TableWorkload;
import io.quorate.workload.table.TableChange;
import io.quorate.workload.table.TableLayout;
import io.quorate.workload.table.TableModel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Applies kinds of change to one table in turn, under load, and compares the time of each with its dry run's estimate.
 */
public final class ChangeBench {
    private static final Duration DRY_RUN_TIMEOUT = Duration.ofHours(1);

    /**
     * One change.
     *
     * @param indexCount the secondary indexes afterwards
     * @param dryRunSeconds the duration of the dry run, which runs under the load
     */
    public record Step(
            String change,
            String method,
            int indexCount,
            double seconds,
            long rowsPerSecond,
            double dryRunSeconds,
            double estimatedSeconds,
            long estimatedDiskBytes,
            LatencySummary writesBefore,
            LatencySummary writesDuring) {
        private static final String HEADER =
                "CHANGE                 METHOD       INDEXES  SECONDS     ROWS/S  DRY_RUN  ESTIMATE  DISK_MIB  WRITE_P99_MS\n";

        String formatText() {
            return String.format(
                    Locale.ROOT,
                    "%-22s %-12s %7d %8.3f %10d %8.1f %9.1f %9d  %.1f -> %.1f%n",
                    change,
                    method,
                    indexCount,
                    seconds,
                    rowsPerSecond,
                    dryRunSeconds,
                    estimatedSeconds,
                    estimatedDiskBytes >> 20,
                    writesBefore.p99Ms(),
                    writesDuring.p99Ms());
        }
    }

    /** All changes. {@code checks} cover what clients saw during any of them, and the table after the last. */
    public record Result(boolean valid, int rows, List<Step> steps, List<Check> checks) implements Report {
        @Override
        public String formatText() {
            return Step.HEADER
                    + steps.stream().map(Step::formatText).collect(joining())
                    + Check.formatTable(checks)
                    + "%d changes of %d rows, %s%n".formatted(steps.size(), rows, valid ? "valid" : "NOT VALID");
        }
    }

    private final TargetGroup group;
    private final List<Step> steps = new ArrayList<>();

    /** The first failure of each check, or else its last result. */
    private final Map<String, Check> checksByName = new LinkedHashMap<>();

    private ChangeBench(TargetGroup group) {
        this.group = group;
    }

    public static Result measureChanges(TargetGroup group, BenchSettings settings, List<TableChange> changes) {
        // An impossible sequence fails here, before the table is loaded.
        TableLayout layout = settings.shape().createLayout(settings.rowCount());
        for (TableChange change : changes) {
            layout = change.applyTo(layout);
        }
        ChangeBench bench = new ChangeBench(group);
        TableModel model = null;
        for (int index = 0; index < changes.size(); index++) {
            boolean isLast = index == changes.size() - 1;
            BenchSettings stepSettings = settings.withChange(changes.get(index), isLast && settings.verifiesTable());
            try (TableWorkload workload = model == null
                    ? stepSettings.loadTable(group.getEndpoints())
                    : TableWorkload.openTable(
                            group.getEndpoints(), model.withNextChange(stepSettings.change()), settings.load())) {
                model = workload.getModel();
                Correctness correctness = bench.runStep(stepSettings, workload);
                (isLast ? correctness.listChecks(List.of()) : correctness.listViolationChecks())
                        .forEach(bench::recordCheck);
            }
        }
        List<Check> checks = List.copyOf(bench.checksByName.values());
        return new Result(Check.areAllPassed(checks), settings.rowCount(), bench.steps, checks);
    }

    private record TimedDryRun(DryRunReport report, double seconds) {}

    private TimedDryRun runDryRun(BenchSettings settings) {
        long startNanos = Timing.getNanos();
        DryRunReport report = group.getAdmin().runDryRun(settings.change().getStatement(), DRY_RUN_TIMEOUT);
        return new TimedDryRun(report, Timing.toSeconds(Timing.getNanos() - startNanos));
    }

    private Correctness runStep(BenchSettings settings, TableWorkload workload) {
        CompletableFuture<TimedDryRun> timedDryRun = new CompletableFuture<>();
        MigrationResult result =
                MigrationRun.runOnTable(group, settings, workload, () -> timedDryRun.complete(runDryRun(settings)));
        if (result.outcome() == MigrationResult.Outcome.TIMED_OUT) {
            throw OperationException.ofFailure(
                    "'%s' did not finish in %.0f s".formatted(settings.change().getStatement(), result.seconds()));
        }
        DryRunReport dryRun = timedDryRun.join().report();
        steps.add(new Step(
                Names.formatConstant(settings.change()),
                dryRun.method(),
                workload.getModel().getTargetLayout().indexes().size(),
                result.seconds(),
                Objects.requireNonNull(result.rowsPerSecond()),
                timedDryRun.join().seconds(),
                dryRun.estimatedSeconds(),
                dryRun.requiredDiskBytes(),
                result.writesBefore(),
                result.writesDuring()));
        settings.log().accept(steps.getLast().formatText().strip());
        return result.correctness();
    }

    private void recordCheck(Check check) {
        checksByName.merge(check.name(), check, (earlier, later) -> earlier.passed() ? later : earlier);
    }
}
