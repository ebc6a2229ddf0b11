package io.quorate.store;

import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.store.ReadDataset.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * One event loop with its share of the connections. Requests arrive as a Poisson process, for which the loop sleeps as it
 * would for a socket. Latency counts from the scheduled arrival.
 */
final class ReadLoop implements ReadPath.Listener {
    private static final Duration MAX_WAIT = Duration.ofMillis(100);

    record Result(long[] pointNanos, long[] rangeNanos, long rowCount) {}

    private final SplittableRandom random = new SplittableRandom();
    private final LongStream.Builder pointNanos = LongStream.builder();
    private final LongStream.Builder rangeNanos = LongStream.builder();
    private final ReadDataset dataset;
    private final KeyCodec primaryKeys;
    private final KeyCodec customerKeys;
    private final int keyCount;
    private final int rangePercent;
    private final double meanIntervalNanos;
    private final int connectionCount;
    private int activeCount;
    private long rowCount;

    ReadLoop(ReadDataset dataset, TableDefinition table, ReadScenario scenario) {
        this.dataset = dataset;
        primaryKeys = new KeyCodec(table, table.primaryKey());
        customerKeys = new KeyCodec(table, table.indexes().get(1));
        keyCount = scenario.getNumber("keys") == 0 ? dataset.getRowCount() : scenario.getNumber("keys");
        rangePercent = scenario.getNumber("range_percent");
        int rate = scenario.getNumber("rate");
        meanIntervalNanos = rate == 0 ? 0 : 1e9 * scenario.getNumber("loops") / rate;
        connectionCount = Math.ceilDiv(scenario.getNumber("connections"), scenario.getNumber("loops"));
    }

    Result runUntil(long endNanos, Function<ReadPath.Listener, ReadPath> pathFactory) throws IOException {
        disableTimerSlack();
        try (ReadPath path = pathFactory.apply(this)) {
            long arrivalNanos = System.nanoTime();
            for (long now = arrivalNanos; now < endNanos; now = System.nanoTime()) {
                for (int idleCount = connectionCount - activeCount; idleCount > 0 && arrivalNanos <= now; idleCount--) {
                    activeCount++;
                    path.startRequest(createRequest(meanIntervalNanos == 0 ? System.nanoTime() : arrivalNanos));
                    arrivalNanos += (long) (random.nextExponential() * meanIntervalNanos);
                }
                path.waitForResults(activeCount < connectionCount ? arrivalNanos : endNanos);
            }
            while (activeCount > 0) {
                path.waitForResults(System.nanoTime() + MAX_WAIT.toNanos());
            }
        }
        return new Result(pointNanos.build().toArray(), rangeNanos.build().toArray(), rowCount);
    }

    @Override
    public void completeRequest(Request request, List<byte[]> rows) {
        dataset.checkResult(request, rows);
        activeCount--;
        rowCount += rows.size();
        (request.isRange() ? rangeNanos : pointNanos).add(System.nanoTime() - request.scheduledNanos());
    }

    private Request createRequest(long scheduledNanos) {
        boolean isRange = random.nextInt(100) < rangePercent;
        int id = dataset.chooseId(random, keyCount, isRange);
        return new Request(isRange, id, (isRange ? customerKeys : primaryKeys).encodePrefix((long) id), scheduledNanos);
    }

    /** The default slack of 50 µs would delay arrivals and merge them into batches. */
    private static void disableTimerSlack() throws IOException {
        Path threadId = Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName();
        Files.writeString(Path.of("/proc").resolve(threadId).resolve("timerslack_ns"), "1");
    }
}
