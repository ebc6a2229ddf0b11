package io.quorate.workload.bench;

import io.quorate.workload.Timing;
import io.quorate.workload.client.GroupEndpoints;
import io.quorate.workload.load.LoadSettings;
import io.quorate.workload.load.TableWorkload;
import io.quorate.workload.load.Traffic;
import io.quorate.workload.table.TableChange;
import io.quorate.workload.table.TableModel;
import io.quorate.workload.table.TableShape;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * What every benchmark on the orders table shares.
 *
 * @param warmUp the time under load before anything is measured
 * @param log receives progress lines
 */
public record BenchSettings(
        TableShape shape,
        TableChange change,
        int rowCount,
        long seed,
        LoadSettings load,
        Duration warmUp,
        Consumer<String> log) {
    BenchSettings withSeed(long newSeed) {
        return new BenchSettings(shape, change, rowCount, newSeed, load, warmUp, log);
    }

    BenchSettings withLoad(LoadSettings newLoad) {
        return new BenchSettings(shape, change, rowCount, seed, newLoad, warmUp, log);
    }

    TableWorkload loadTable(GroupEndpoints endpoints) {
        log.accept("%s: loading rows=%d seed=%d".formatted(endpoints.name(), rowCount, seed));
        long startNanos = Timing.getNanos();
        TableWorkload workload =
                TableWorkload.loadTable(endpoints, new TableModel(shape, change, rowCount, seed), load);
        log.accept(
                "%s: loaded in %.1f s".formatted(endpoints.name(), Timing.toSeconds(Timing.getNanos() - startNanos)));
        return workload;
    }

    void waitForWarmUp(Traffic traffic) {
        log.accept("warming up at writes=%d/s reads=%d/s".formatted(load.writesPerSecond(), load.readsPerSecond()));
        Timing.sleep(warmUp);
        traffic.waitForBacklog();
    }
}
