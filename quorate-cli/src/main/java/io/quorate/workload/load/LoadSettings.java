package io.quorate.workload.load;

import java.time.Duration;

/**
 * The offered load.
 *
 * @param writesPerSecond counts statements, also when they are grouped into transactions
 * @param writeConnectionCount the most writes in flight, or 0 to derive it from {@code writesPerSecond}
 * @param readConnectionCount the most reads in flight, or 0 to derive it from {@code readsPerSecond}
 * @param standbyConnectionCount the writers' idle connections to each replica. They save the handshakes after a failover. The default
 *     is 0, the harder case; use more if one machine's handshakes limit the run (journal/failover-tail.md)
 * @param writesPerTransaction 1 for autocommit
 */
public record LoadSettings(
        int writesPerSecond,
        int readsPerSecond,
        int writeConnectionCount,
        int readConnectionCount,
        int standbyConnectionCount,
        WriteMix writeMix,
        int writesPerTransaction,
        boolean textProtocol) {
    public static final int PEAK_WRITES_PER_SECOND = 30_000;
    public static final int PEAK_READS_PER_SECOND = 50_000;
    public static final LoadSettings PEAK =
            new LoadSettings(PEAK_WRITES_PER_SECOND, PEAK_READS_PER_SECOND, 0, 0, 0, WriteMix.STANDARD, 1, false);

    /** Enough to offer the peak rate at a mean latency of 20 ms. With fewer, requests queue in the client first. */
    private static final int PEAK_WRITE_CONNECTION_COUNT = 600;

    /** The same at 3.5 ms. */
    private static final int PEAK_READ_CONNECTION_COUNT = 175;

    private static final int ROUND_TRIPS_IN_FLIGHT = 5;
    private static final Duration LOOPBACK_ROUND_TRIP_TIME = Duration.ofNanos(500_000);
    private static final Duration MAX_ROUND_TRIP_TIME = Duration.ofMillis(5);
    private static final int MIN_CONNECTION_COUNT = 5;
    private static final int MAX_CONNECTION_COUNT = 1000;

    public LoadSettings withRates(int newWritesPerSecond, int newReadsPerSecond) {
        return new LoadSettings(
                newWritesPerSecond,
                newReadsPerSecond,
                writeConnectionCount,
                readConnectionCount,
                standbyConnectionCount,
                writeMix,
                writesPerTransaction,
                textProtocol);
    }

    /** Returns a part of this load, with about the same rate on each connection. */
    public LoadSettings divideBy(int divisor) {
        return new LoadSettings(
                Math.ceilDiv(writesPerSecond, divisor),
                Math.ceilDiv(readsPerSecond, divisor),
                Math.ceilDiv(countWriters(), divisor),
                Math.ceilDiv(countReaders(), divisor),
                Math.ceilDiv(standbyConnectionCount, divisor),
                writeMix,
                writesPerTransaction,
                textProtocol);
    }

    /** Returns this load with more connections, where none are configured, for requests that cross a network. */
    LoadSettings sizeConnections(Duration roundTripTime) {
        double seconds = ROUND_TRIPS_IN_FLIGHT
                * Math.clamp(roundTripTime.minus(LOOPBACK_ROUND_TRIP_TIME).toNanos(), 0, MAX_ROUND_TRIP_TIME.toNanos())
                / 1e9;
        return new LoadSettings(
                writesPerSecond,
                readsPerSecond,
                countWriters() + (writeConnectionCount > 0 ? 0 : (int) (writesPerSecond * seconds)),
                countReaders() + (readConnectionCount > 0 ? 0 : (int) (readsPerSecond * seconds)),
                standbyConnectionCount,
                writeMix,
                writesPerTransaction,
                textProtocol);
    }

    int countWriters() {
        return countConnections(
                writeConnectionCount, (double) writesPerSecond / PEAK_WRITES_PER_SECOND, PEAK_WRITE_CONNECTION_COUNT);
    }

    int countReaders() {
        return countConnections(
                readConnectionCount, (double) readsPerSecond / PEAK_READS_PER_SECOND, PEAK_READ_CONNECTION_COUNT);
    }

    /** Returns the interval of the role and lag probes, which must stay a small part of a light load. */
    Duration getProbeInterval() {
        return Duration.ofMillis(Math.clamp(50_000 / Math.max(1, writesPerSecond + readsPerSecond), 10, 200));
    }

    /** A load below the peak has more connections for each request, because its bursts are relatively larger. */
    private static int countConnections(int configuredCount, double shareOfPeak, int peakCount) {
        if (shareOfPeak == 0) {
            return 0;
        }
        return configuredCount > 0
                ? configuredCount
                : Math.clamp(
                        Math.round(peakCount * Math.max(shareOfPeak, Math.sqrt(shareOfPeak))),
                        MIN_CONNECTION_COUNT,
                        MAX_CONNECTION_COUNT);
    }
}
