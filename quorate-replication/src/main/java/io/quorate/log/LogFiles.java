package io.quorate.log;

import io.quorate.replication.DiskCondition;
import io.quorate.replication.DurableState;
import io.quorate.replication.RecoveredState;
import io.quorate.replication.TrustState;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segments, the state file and the disk witness of one node, with blocking operations. Changes become durable in
 * call order. Used by one thread at a time.
 */
public final class LogFiles implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(LogFiles.class);

    /** Covers the unflushed log of a node whose apply keeps up, and bounds the start of one whose apply does not. */
    static final int MAX_SCANNED_SEGMENT_COUNT = 10;

    /** Where and how a log is stored. */
    public record Location(Path directory, Path witnessPath, LogSettings settings, FileOpener opener) {}

    private final Path directory;
    private final LogSettings settings;
    private final Path fullScanMarker;
    private final Path restoreMarker;
    private final FileOpener segmentOpener;
    private final SpaceWaiter spaceWaiter;
    private final StateFile stateFile;
    private final SegmentChain chain;
    private final Path witnessPath;
    private final DiskCondition condition;
    private final RecoveredState recoveredState;
    private volatile StateFile.SavedState saved;

    /**
     * Null from an empty start until the node is readmitted. Nothing that it does meanwhile counts, so the witness of
     * its previous disk stays valid, in case that disk was only not mounted.
     */
    private @Nullable DiskWitness witness;

    /** Returns whether the log directory holds a readable replication state. */
    public static boolean hasState(Location location) throws IOException {
        if (!Files.exists(location.directory().resolve(StateFile.FILE_NAME))) {
            return false;
        }
        try (StateFile file = new StateFile(location.opener(), location.directory())) {
            return file.loadState() != null;
        }
    }

    /**
     * Classifies the disk, makes the resulting trust durable, and only then repairs the log and renews the witness.
     *
     * @param appliedIndex the durable applied index of the tables, or empty if they are empty, lost or damaged
     */
    public LogFiles(Location location, OptionalLong appliedIndex) throws IOException {
        directory = Files.createDirectories(location.directory());
        location.opener().syncDirectory(directory.resolve(".."));
        settings = location.settings();
        segmentOpener = DirectIo.wrapOpener(location.opener(), directory);
        spaceWaiter = new SpaceWaiter(directory);
        stateFile = new StateFile(location.opener(), directory);
        saved = Objects.requireNonNullElse(stateFile.loadState(), StateFile.SavedState.INITIAL);
        fullScanMarker = directory.resolve("scan-required");
        int maxScannedCount = Files.exists(fullScanMarker) ? Integer.MAX_VALUE : MAX_SCANNED_SEGMENT_COUNT;
        LogScan scan = new LogScan(segmentOpener, directory, getBaseIndex(), appliedIndex.orElse(0), maxScannedCount);
        // A node that awaits a snapshot never uses its old tables again, and may have discarded them.
        boolean awaitsSnapshot = saved.state().flushedIndex() < getBaseIndex();
        // Old tables are evidence of a restored disk. Lost ones are not: the log still holds all that the node has
        // promised.
        boolean hasOldTables = !awaitsSnapshot
                && appliedIndex.isPresent()
                && appliedIndex.getAsLong() < saved.state().flushedIndex();
        restoreMarker = directory.resolve("restored");
        boolean isRestored = Files.exists(restoreMarker);
        condition = classifyDisk(saved, scan, hasOldTables, isRestored, location.witnessPath());

        // A new id keeps any other copy of this disk from matching the witness, whose counters may now be lower.
        // A restored directory keeps its id, so that a copy of it that still has the marker is behind the witness.
        boolean keepsId =
                condition == DiskCondition.MATCHES_WITNESS || (isRestored && condition == DiskCondition.NO_WITNESS);
        long witnessId = keepsId ? saved.witnessId() : new SecureRandom().nextLong();
        DurableState state = saved.state().withTrust(saved.state().trust().lowerFor(condition));
        // The loaded record may be only in the page cache after a failed fsync, and the next one replaces its
        // predecessor.
        stateFile.saveState(saved);
        writeState(witnessId, state);
        chain = new SegmentChain(segmentOpener, directory, settings.segmentBytes(), scan, spaceWaiter);
        witnessPath = location.witnessPath();
        if (condition != DiskCondition.EMPTY) {
            witness = DiskWitness.create(witnessPath, saved, chain.getChangeCounter());
        }
        recoveredState = new RecoveredState(
                state,
                scan.getLastIndex(),
                scan.getControlEntries(),
                appliedIndex.orElse(0),
                0,
                CommitPositionFile.readPosition(directory));
        Files.deleteIfExists(fullScanMarker);
        Files.deleteIfExists(restoreMarker);
    }

    /** Makes the next start ignore the witness of the node's previous disk, which a restore may have had no access to. */
    public void markRestored() throws IOException {
        Files.write(restoreMarker, new byte[0]);
    }

    /** Makes the next start validate all unapplied entries, and so repair damage that a read has found. Thread-safe. */
    public void requestFullScan() throws IOException {
        Files.write(fullScanMarker, new byte[0]);
    }

    private static DiskCondition classifyDisk(
            StateFile.SavedState saved, LogScan scan, boolean hasOldTables, boolean isRestored, Path witnessPath)
            throws IOException {
        if (saved.state().groupId() == DurableState.NO_GROUP) {
            return DiskCondition.EMPTY;
        }
        if (scan.getDamage() != null) {
            LOG.error("the log is damaged and will be repaired from peers: {}", scan.getDamage());
        }
        if (scan.getDamage() != null || hasOldTables) {
            return DiskCondition.DAMAGED;
        }
        DiskWitness existing = DiskWitness.openExisting(witnessPath);
        if (existing == null || (isRestored && !existing.hasSameId(saved))) {
            return DiskCondition.NO_WITNESS;
        }
        return existing.matchesDisk(saved, scan.getChangeCounter())
                ? DiskCondition.MATCHES_WITNESS
                : DiskCondition.BEHIND_WITNESS;
    }

    /** Thread-safe. */
    public long getGroupId() {
        return saved.state().groupId();
    }

    public DiskCondition getCondition() {
        return condition;
    }

    public RecoveredState getRecoveredState() {
        return recoveredState;
    }

    /** Replaces the state, after making every earlier change durable. */
    public void saveState(DurableState state) throws IOException {
        chain.syncEntries();
        if (witness == null && state.trust() != TrustState.STALE) {
            witness = DiskWitness.create(witnessPath, saved, chain.getChangeCounter());
        }
        writeState(saved.witnessId(), state);
    }

    private void writeState(long witnessId, DurableState state) throws IOException {
        saved = new StateFile.SavedState(saved.changeCounter() + 1, witnessId, state);
        stateFile.saveState(saved);
    }

    /** Makes every change durable, then counts it in the witness. */
    void syncChanges() throws IOException {
        chain.syncEntries();
        if (witness != null) {
            witness.recordChanges(saved.changeCounter(), chain.getChangeCounter());
        }
    }

    /** Entries above the saved base stay, because a restart expects them. */
    void trimThrough(long index) {
        chain.trimThrough(Math.min(index, getBaseIndex()));
    }

    /** Thread-safe. */
    long getBaseIndex() {
        return saved.state().base().position().index();
    }

    public LogSettings getSettings() {
        return settings;
    }

    Path getDirectory() {
        return directory;
    }

    FileOpener getSegmentOpener() {
        return segmentOpener;
    }

    SpaceWaiter getSpaceWaiter() {
        return spaceWaiter;
    }

    SegmentChain getChain() {
        return chain;
    }

    @Override
    public void close() throws IOException {
        try (stateFile) {
            chain.close();
        }
    }
}
