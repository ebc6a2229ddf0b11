package io.quorate.node.archive;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.base.PeriodicTask;
import io.quorate.node.archive.format.Archive;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The two threads that archive a group while this node is its primary, for one epoch and one version of the settings. Thread-safe. */
final class ArchiveSession implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveSession.class);

    /** A busy group has its entries in the archive after this time and one upload. */
    private static final Duration UPLOAD_INTERVAL = Duration.ofSeconds(2);

    private static final Duration SCHEDULE_INTERVAL = Duration.ofMillis(500);
    private static final Duration MAX_LAG = Duration.ofSeconds(30);

    private final ArchiveHost host;
    private final long epoch;
    private final ArchiveSettings settings;
    private final Archive archive;
    private final LogArchiver log;
    private final MarkerWriter markers;
    private final BackupScheduler backups;
    private final PeriodicTask uploadTask;
    private final PeriodicTask scheduleTask;

    /** By operation. */
    private final Map<String, String> errors = new ConcurrentSkipListMap<>();

    private volatile boolean isClosed;

    /** Takes over {@code archive}. */
    ArchiveSession(
            ArchiveHost host, long epoch, ArchiveSettings settings, Archive archive, BaseBackupWriter localWriter) {
        this.host = host;
        this.epoch = epoch;
        this.settings = settings;
        this.archive = archive;
        long groupId = host.groupId().getAsLong();
        log = new LogArchiver(host, archive, settings, groupId, epoch, this::isActive);
        markers = new MarkerWriter(host, archive, settings, groupId);
        backups = new BackupScheduler(
                host,
                new BackupScheduler.Context(archive, settings, groupId, this::isActive, markers),
                log,
                localWriter);
        uploadTask = startTask("archive the log", UPLOAD_INTERVAL, () -> {
            markers.runRound();
            log.runRound();
            return true;
        });
        scheduleTask = startTask("maintain the base backups", SCHEDULE_INTERVAL, backups::runRound);
    }

    /** {@code round} returns whether it has used the archive, which ends the alert of an earlier failure. */
    private PeriodicTask startTask(String operation, Duration interval, BooleanSupplier round) {
        return PeriodicTask.start(operation, interval, () -> {
            try {
                if (isActive() && round.getAsBoolean() && errors.remove(operation) != null) {
                    LOG.info("can {} again", operation);
                }
            } catch (RuntimeException e) {
                String error = "cannot %s: %s".formatted(operation, describeFailure(e));
                if (isActive() && errors.put(operation, error) == null) {
                    LOG.warn("{}", error);
                }
            }
        });
    }

    static String describeFailure(Exception failure) {
        return failure instanceof OperationException expected
                ? expected.getMessage()
                : OperationException.describeCause(failure);
    }

    private boolean isActive() {
        return !isClosed && host.commits().getUnrestrictedEpoch() == epoch;
    }

    boolean isCurrent(long currentEpoch, @Nullable ArchiveSettings currentSettings) {
        return epoch == currentEpoch && settings.equals(currentSettings);
    }

    LogArchiver getLog() {
        return log;
    }

    BackupScheduler getBackups() {
        return backups;
    }

    /** Uploads the entries up to {@code index} now, and waits for that until {@code timeout}. */
    void flushLog(long index, Duration timeout) {
        uploadTask.requestRun();
        Deadline.after(timeout).waitUntil(() -> log.getArchivedIndex() >= index || !isActive(), Duration.ofMillis(10));
    }

    List<String> listErrors() {
        List<String> descriptions = new ArrayList<>(errors.values());
        Duration lag = log.getLag();
        if (lag.compareTo(MAX_LAG) > 0) {
            descriptions.add("the archive is %d s behind".formatted(lag.toSeconds()));
        }
        backups.findObstacle()
                .ifPresent(obstacle -> descriptions.add(
                        obstacle + "; the present cannot be restored until a base backup has finished"));
        markers.findClockDifference()
                .ifPresent(difference -> descriptions.add(
                        "the commit time is %d s ahead of the primary's clock; check the clocks, and restore that period with --before-index"
                                .formatted(difference.toSeconds())));
        return descriptions;
    }

    @Override
    public void close() {
        isClosed = true;
        uploadTask.close();
        scheduleTask.close();
        archive.close();
    }
}
