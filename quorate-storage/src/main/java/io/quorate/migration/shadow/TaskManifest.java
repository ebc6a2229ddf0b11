package io.quorate.migration.shadow;

import static io.quorate.platform.Directories.syncDirectory;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.migration.pacing.PacedFile;
import io.quorate.migration.sort.Frames;
import io.quorate.migration.sort.StepRunner;
import io.quorate.platform.Directories;
import io.quorate.store.Keyspace;
import io.quorate.store.bulk.FileIngester;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The durable list of a build's completed tasks, in the directory that holds their files. Each record is a frame with
 * the format version, an applied index (now always 0), the task name and its result. Thread-safe.
 */
final class TaskManifest implements StepRunner, Closeable {
    private static final int FORMAT_VERSION = 1;

    private static final String FILE_NAME = "manifest";
    private static final String PROGRESS_NAME = "progress";

    private final Path directory;
    private final Lock fileLock;
    private final FileChannel channel;
    private final Map<String, byte[]> results = new ConcurrentHashMap<>();

    /** No record is added while another thread holds {@code fileLock}. */
    TaskManifest(Path directory, Lock fileLock) throws IOException {
        this.fileLock = fileLock;
        this.directory = Files.createDirectories(directory);
        syncDirectory(directory.resolve(".."));
        syncDirectory(directory.resolve("../.."));
        channel = FileChannel.open(directory.resolve(FILE_NAME), CREATE, READ, WRITE);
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
        // A process that was killed can have left records and deletions in the page cache.
        channel.force(false);
        syncDirectory(directory);
    }

    /**
     * Fills {@code target} with hard links to the complete files of {@code directory}, and a copy of its manifest that
     * requires another verification. The caller holds the file lock.
     */
    static void exportDirectory(Path directory, Path target) throws IOException {
        if (!Files.exists(directory.resolve(FILE_NAME))) {
            return;
        }
        Files.createDirectories(target);
        Files.copy(directory.resolve(FILE_NAME), target.resolve(FILE_NAME));
        for (Path file : Directories.listChildren(directory)) {
            if (!file.endsWith(FILE_NAME) && !PacedFile.isIncomplete(file) && !Files.isDirectory(file)) {
                try {
                    Files.createLink(target.resolve(file.getFileName()), file);
                } catch (NoSuchFileException _) {
                    // A run is deleted only once the manifest records that it is merged.
                }
            }
        }
        try (TaskManifest copy = new TaskManifest(target, new ReentrantLock())) {
            copy.recordTasks(
                    List.of(TaskResult.createMarker(copy.takeTasks().size(), Task.Kind.RESET_VERIFICATION, 0)));
        }
    }

    Path getPath() {
        return directory.resolve(FILE_NAME);
    }

    Path getDirectory() {
        return directory;
    }

    /** Returns the tasks that were recorded before this manifest was opened, in order, and releases their memory. */
    List<TaskResult> takeTasks() {
        List<TaskResult> tasks = new ArrayList<>();
        for (byte[] result = results.remove(Task.getName(0));
                result != null;
                result = results.remove(Task.getName(tasks.size()))) {
            tasks.add(TaskResult.decode(tasks.size(), result, directory));
        }
        return tasks;
    }

    List<ByteReader> listResults(String namePrefix) {
        return results.entrySet().stream()
                .filter(task -> task.getKey().startsWith(namePrefix))
                .map(task -> new ByteReader(task.getValue()))
                .toList();
    }

    /** Durably records {@code tasks}. Their files, and the names of those, must be durable already. */
    void recordTasks(List<TaskResult> tasks) throws IOException {
        appendTasks(tasks, new ByteWriter());
    }

    /** Like {@link #recordTasks(List)}, and replaces the result of {@link #findProgress}. */
    void recordTasks(List<TaskResult> tasks, byte[] progress) throws IOException {
        ByteWriter frames = new ByteWriter();
        writeFrame(PROGRESS_NAME, progress, frames);
        appendTasks(tasks, frames);
    }

    /** Returns the state of the {@link ProgressTracker} as of the opening of this manifest. */
    byte @Nullable [] findProgress() {
        return results.get(PROGRESS_NAME);
    }

    private void appendTasks(List<TaskResult> tasks, ByteWriter frames) throws IOException {
        tasks.forEach(result -> writeFrame(Task.getName(result.task().number()), result.encode(), frames));
        appendFrames(frames);
    }

    /** The contents of the files that {@code step} writes must be durable when it returns. */
    @Override
    public ByteReader runStep(String name, Step step) throws IOException {
        byte[] result = results.get(name);
        if (result == null) {
            ByteWriter writer = new ByteWriter();
            step.run(writer);
            result = writer.toByteArray();
            syncDirectory(directory);
            writer.reset();
            writeFrame(name, result, writer);
            appendFrames(writer);
            results.put(name, result);
        }
        return new ByteReader(result);
    }

    /** Moves the files of recorded tasks into {@code keyspace}. */
    void ingestFiles(Keyspace keyspace, List<Path> files) throws IOException {
        fileLock.lock();
        try {
            FileIngester.ingestFiles(keyspace, files);
            // A file that remained would be ingested again after a restart, and hide the direct writes.
            for (Path file : files) {
                Files.deleteIfExists(file);
            }
            syncDirectory(directory);
        } finally {
            fileLock.unlock();
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void loadRecord(ByteReader record) {
        record.checkFormatVersion("migration manifest", FORMAT_VERSION);
        record.skip(Long.BYTES);
        results.put(record.readString(), record.readSizedBytes());
    }

    private static void writeFrame(String name, byte[] result, ByteWriter output) {
        ByteWriter frame = new ByteWriter();
        Frames.startFrame(frame);
        frame.writeByte(FORMAT_VERSION);
        frame.writeLong(0);
        frame.writeString(name);
        frame.writeSizedBytes(result);
        Frames.finishFrame(frame);
        output.writeBytes(frame.array(), 0, frame.length());
    }

    private void appendFrames(ByteWriter frames) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(frames.array(), 0, frames.length());
        fileLock.lock();
        try {
            while (buffer.hasRemaining()) {
                channel.write(buffer);
            }
            channel.force(false);
        } catch (IOException e) {
            // Recovery ends at a torn record, so no other may follow it.
            channel.close();
            throw e;
        } finally {
            fileLock.unlock();
        }
    }
}
