package io.quorate.log;

import io.quorate.replication.DurableState;
import io.quorate.replication.EntryKind;
import io.quorate.replication.LogBase;
import io.quorate.replication.LogEntry;
import io.quorate.replication.LogPosition;
import io.quorate.replication.Membership;
import io.quorate.replication.RecoveredState;
import io.quorate.replication.TrustState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** An open log whose replication thread is the test's thread. */
final class LogHarness implements LogListener, AutoCloseable {
    static final LogSettings SETTINGS = new LogSettings(32 << 10, 1 << 20, 1 << 20, 4 << 10);
    static final DurableState VERIFIED_STATE = DurableState.EMPTY.withGroupId(7).withTrust(TrustState.VERIFIED);

    final LogFiles files;
    final DurableLog log;
    Exception failure;
    long unreadableIndex;

    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private long requestedSequence;
    private long syncedSequence;

    LogHarness(Path root, FileOpener opener, OptionalLong appliedIndex) throws IOException {
        files = new LogFiles(
                new LogFiles.Location(root.resolve("log"), root.resolve("witness"), SETTINGS, opener), appliedIndex);
        log = new DurableLog(files, tasks::add, this, _ -> {});
    }

    /** Returns a comparable form of an entry, whose payload is an array. */
    static String describeEntry(LogEntry entry) {
        return "%d/%d/%s/%d".formatted(entry.epoch(), entry.index(), entry.kind(), Arrays.hashCode(entry.payload()));
    }

    static DurableState createStateWithBase(long baseIndex) {
        return VERIFIED_STATE.withBase(new LogBase(new LogPosition(1, baseIndex), Membership.EMPTY));
    }

    static LogEntry generateEntry(Random random, long index, int maxPayloadBytes) {
        byte[] payload = new byte[random.nextInt(maxPayloadBytes)];
        random.nextBytes(payload);
        return new LogEntry(1, index, random.nextInt(10) == 0 ? EntryKind.EPOCH_START : EntryKind.DATA, payload);
    }

    void requestSync() {
        log.requestSync(++requestedSequence);
    }

    /** Returns false if the log has failed. */
    boolean syncChanges() throws InterruptedException {
        requestSync();
        while (syncedSequence < requestedSequence && failure == null) {
            runNextTask();
        }
        return failure == null;
    }

    List<String> readEntries(long fromIndex, long toIndex) throws InterruptedException {
        List<String> entries = new ArrayList<>();
        while (fromIndex + entries.size() <= toIndex && unreadableIndex == 0) {
            List<LogEntry> batch = log.readEntries(fromIndex + entries.size(), 3000);
            if (batch.isEmpty()) {
                runNextTask();
            }
            batch.forEach(entry -> entries.add(describeEntry(entry)));
        }
        return entries;
    }

    List<String> readRecoveredEntries() throws InterruptedException {
        RecoveredState recovered = files.getRecoveredState();
        return readEntries(recovered.state().base().position().index() + 1, recovered.lastIndex());
    }

    private void runNextTask() throws InterruptedException {
        Objects.requireNonNull(tasks.poll(60, TimeUnit.SECONDS), "the log did not respond")
                .run();
    }

    @Override
    public void onSynced(long sequence) {
        syncedSequence = sequence;
    }

    @Override
    public void onEntriesLoaded() {}

    @Override
    public void onEntriesUnreadable(long lastIndex, Exception cause) {
        unreadableIndex = lastIndex;
        failure = cause;
    }

    @Override
    public void onWriteFailed(Exception cause) {
        failure = cause;
    }

    @Override
    public void close() throws IOException {
        log.close();
        files.close();
    }
}
