package io.quorate.workload.bench;

import io.quorate.base.Deadline;
import io.quorate.workload.Tasks;
import io.quorate.workload.Timing;
import io.quorate.workload.client.GroupEndpoints;
import io.quorate.workload.load.LoadSettings;
import io.quorate.workload.load.RemoteReader;
import io.quorate.workload.load.TableWorkload;
import io.quorate.workload.load.Traffic;
import io.quorate.workload.table.TableChange;
import io.quorate.workload.table.TableParameters;
import io.quorate.workload.table.TableShape;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * What every benchmark on the orders table shares.
 *
 * @param warmUp the time under load before anything is measured
 * @param coolDown the time after a cut-over for which the limits still hold
 * @param verifiesTable false skips the final scan of the table, which makes the run not valid
 * @param isCold whether the table files are kept out of the page cache while the load runs
 * @param deadline at which a migration run stops and reports what it has measured
 * @param remoteReaders gives the other machines that send reads
 * @param log receives progress lines
 */
public record BenchSettings(
        TableShape shape,
        TableChange change,
        int rowCount,
        long seed,
        LoadSettings load,
        Duration warmUp,
        Duration coolDown,
        boolean verifiesTable,
        boolean isCold,
        Deadline deadline,
        Function<TableParameters, List<RemoteReader>> remoteReaders,
        Consumer<String> log) {
    public static final Deadline NO_DEADLINE = Deadline.after(ChronoUnit.CENTURIES.getDuration());

    BenchSettings withSeed(long newSeed) {
        return new BenchSettings(
                shape,
                change,
                rowCount,
                newSeed,
                load,
                warmUp,
                coolDown,
                verifiesTable,
                isCold,
                deadline,
                remoteReaders,
                log);
    }

    BenchSettings withLoad(LoadSettings newLoad) {
        return new BenchSettings(
                shape,
                change,
                rowCount,
                seed,
                newLoad,
                warmUp,
                coolDown,
                verifiesTable,
                isCold,
                deadline,
                remoteReaders,
                log);
    }

    TableWorkload loadTable(GroupEndpoints endpoints) {
        log.accept("%s: loading rows=%d seed=%d".formatted(endpoints.name(), rowCount, seed));
        long startNanos = Timing.getNanos();
        TableParameters table = new TableParameters(shape, change, rowCount, seed);
        TableWorkload workload = TableWorkload.loadTable(endpoints, table.createModel(), load);
        workload.setRemoteReaders(remoteReaders.apply(table));
        log.accept(
                "%s: loaded in %.1f s".formatted(endpoints.name(), Timing.toSeconds(Timing.getNanos() - startNanos)));
        return workload;
    }

    /** Skips or abandons the scan of the table at the deadline. */
    Correctness verifyWorkload(TableWorkload workload, boolean migrated) {
        Optional<Correctness> verified = !verifiesTable
                ? Optional.empty()
                : Tasks.callBeforeDeadline("verify", deadline, () -> {
                    log.accept("verifying every row and index entry on every live node");
                    return Correctness.verifyWorkload(workload, migrated);
                });
        return verified.orElseGet(() -> Correctness.skipVerification(workload));
    }

    void waitForWarmUp(Traffic traffic) {
        log.accept("warming up at writes=%d/s reads=%d/s".formatted(load.writesPerSecond(), load.readsPerSecond()));
        deadline.sleepAtMost(warmUp);
        traffic.waitForBacklog();
    }

    /** Returns the settings of one of several consecutive changes. */
    BenchSettings withChange(TableChange newChange, boolean newVerifiesTable) {
        return new BenchSettings(
                shape,
                newChange,
                rowCount,
                seed,
                load,
                warmUp,
                Duration.ofSeconds(3),
                newVerifiesTable,
                isCold,
                deadline,
                remoteReaders,
                log);
    }
}
