package io.quorate.importer;

import com.github.shyiko.mysql.binlog.GtidSet;
import io.quorate.importer.source.SourceConnection;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Measures how far the applied transactions are behind the source, by the source's clock alone. Thread-safe. */
final class LagMonitor {
    static final Duration INTERVAL = Duration.ofMillis(100);

    private record Sample(long timeMicros, GtidSet gtids) {}

    private @Nullable Sample previousSample;
    private volatile long lastCommitMicros;
    private volatile @Nullable Double lagSeconds;

    void recordCommit(long commitTimeMicros) {
        lastCommitMicros = commitTimeMicros;
    }

    /** The lag is 0 if {@code position} has all that the source had at the previous call. One thread calls it. */
    void measureLag(SourceConnection connection, BinlogPosition position) {
        if (previousSample != null && position.containsAll(previousSample.gtids)) {
            lagSeconds = 0.0;
        } else if (previousSample != null && lastCommitMicros != 0) {
            lagSeconds = Math.max(0, previousSample.timeMicros - lastCommitMicros) / 1e6;
        }
        previousSample = new Sample(connection.readTimeMicros(), connection.readExecutedGtids());
    }

    Optional<Double> findLagSeconds() {
        return Optional.ofNullable(lagSeconds);
    }
}
