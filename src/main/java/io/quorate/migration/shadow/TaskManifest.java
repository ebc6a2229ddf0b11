package io.quorate.migration.shadow;

import static io.quorate.platform.Directories.syncDirectory;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.quorate.migration.sort.Frames;
import io.quorate.schema.ByteReader;
import io.quorate.schema.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The durable list of a build's completed tasks, in the directory that holds their files. Each record is a frame with
 * the format version, the applied index at completion, the task name and its result. Thread-safe.
 */
final class TaskManifest implements Closeable {
    private static final int FORMAT_VERSION = 1;

    private final Path directory;
    private final FileChannel channel;
    private final Map<String, byte[]> results = new ConcurrentHashMap<>();
    private long recoveredAppliedIndex;

    TaskManifest(Path directory) throws IOException {
        this.directory = Files.createDirectories(directory);
        syncDirectory(directory.resolve(".."));
        syncDirectory(directory.resolve("../.."));
        channel = FileChannel.open(directory.resolve("manifest"), CREATE, READ, WRITE);
        try {
            ByteWriter frame = new ByteWriter();
            while (channel.position() < channel.size()) {
                loadRecord(Frames.readFrame(channel, channel.position(), frame));
                channel.position(channel.position() + frame.length());
            }
        } catch (Frames.DamagedFrameException e) {
            // A torn record belongs to a task that did not complete. Verification detects the effects of other damage.
            channel.truncate(channel.position());
        }
    }

    /** Returns the highest applied index whose data the tasks from before the restart can have read. */
    long getRecoveredAppliedIndex() {
        return recoveredAppliedIndex;
    }

    byte @Nullable [] findResult(String taskName) {
        return results.get(taskName);
    }

    List<ByteReader> listResults(String namePrefix) {
        return results.entrySet().stream()
                .filter(task -> task.getKey().startsWith(namePrefix))
                .map(task -> new ByteReader(task.getValue()))
                .toList();
    }

    /** Durably records a task. The contents of its files must be durable already. */
    void recordResult(String taskName, byte[] result, long appliedIndex) throws IOException {
        ByteWriter frame = new ByteWriter();
        Frames.startFrame(frame);
        frame.writeByte(FORMAT_VERSION);
        frame.writeLong(appliedIndex);
        frame.writeString(taskName);
        frame.writeSizedBytes(result);
        syncDirectory(directory);
        appendFrame(Frames.finishFrame(frame));
        channel.force(false);
        results.put(taskName, result);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void loadRecord(ByteReader record) {
        record.checkFormatVersion("migration manifest", FORMAT_VERSION);
        recoveredAppliedIndex = Math.max(recoveredAppliedIndex, record.readLong());
        results.put(record.readString(), record.readSizedBytes());
    }

    private synchronized void appendFrame(ByteBuffer frame) throws IOException {
        while (frame.hasRemaining()) {
            channel.write(frame);
        }
    }
}
