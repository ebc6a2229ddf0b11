package io.quorate.migration;

import io.quorate.base.Deadline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the builds that a node resumes from exhausting its heap again and again (journal/build-memory.md). Only the JVM's
 * record of an {@code OutOfMemoryError} activates it, so a kill has no effect. Immutable.
 */
public final class CrashGuard {
    public static final CrashGuard INACTIVE = new CrashGuard(0, 0, Duration.ZERO);

    static final String WAIT_REASON = "the node has run out of memory, so the build waits for a minute";
    static final String FAILURE =
            "the node has run out of memory three times in a row during this migration; raise node_memory";

    private static final Logger LOG = LoggerFactory.getLogger(CrashGuard.class);
    /** Lets an operator pause or cancel the migration. */
    private static final Duration DELAY = Duration.ofMinutes(1);
    /** A process that has run for longer ends a series of crashes. */
    private static final Duration MAX_CRASH_INTERVAL = Duration.ofMinutes(15);
    /** The first ones can have another cause, for which the work of hours must not be discarded. */
    private static final int MAX_CRASH_COUNT = 3;

    private final long crashCount;
    private final long lastLogIndex;
    private final Deadline delayEnd;

    CrashGuard(long crashCount, long lastLogIndex, Duration delay) {
        this.crashCount = crashCount;
        this.lastLogIndex = lastLogIndex;
        delayEnd = Deadline.after(delay);
    }

    /** Consumes the {@code marker} of a crash. The guard covers the builds that have started up to {@code lastLogIndex}. */
    public static CrashGuard open(Path marker, long lastLogIndex) {
        if (!Files.exists(marker)) {
            return INACTIVE;
        }
        long crashCount = 1;
        // Its length is the count, and its time is that of the start after the last crash.
        Path countFile = marker.resolveSibling(marker.getFileName() + "-count");
        try {
            if (Files.exists(countFile)
                    && Duration.between(
                                            Files.getLastModifiedTime(countFile).toInstant(),
                                            Files.getLastModifiedTime(marker).toInstant())
                                    .compareTo(MAX_CRASH_INTERVAL)
                            < 0) {
                crashCount += Files.size(countFile);
            }
            Files.delete(marker);
            Files.write(countFile, new byte[(int) Math.min(crashCount, MAX_CRASH_COUNT)]);
        } catch (IOException e) {
            LOG.warn("cannot update {}: {}", countFile, e.toString());
        }
        LOG.warn(
                "the previous process ran out of memory: consecutive_count={}; migrations that have started {}",
                crashCount,
                crashCount < MAX_CRASH_COUNT ? "wait for a minute" : "fail on this node");
        return new CrashGuard(crashCount, lastLogIndex, DELAY);
    }

    /** Returns whether the build must start no task now. */
    boolean delaysBuild(long buildId) {
        return buildId <= lastLogIndex && !delayEnd.isExpired();
    }

    /** Returns whether the build must be discarded, so that apply converts no rows for it either. */
    boolean failsBuild(long buildId) {
        return buildId <= lastLogIndex && crashCount >= MAX_CRASH_COUNT;
    }
}
