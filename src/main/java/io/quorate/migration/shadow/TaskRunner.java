package io.quorate.migration.shadow;

import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.migration.sort.StepRunner;
import io.quorate.schema.ByteReader;
import io.quorate.schema.ByteWriter;
import io.quorate.store.entry.KeyRange;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs each named task of a build once, across restarts. Thread-safe. */
final class TaskRunner implements StepRunner, Closeable {
    private static final long REPLAY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    @FunctionalInterface
    interface PacedTask {
        void run(WorkMeter meter, ByteWriter result) throws IOException;
    }

    @FunctionalInterface
    interface RangePlanner {
        List<KeyRange> planRanges() throws IOException;
    }

    private final BuildEnvironment environment;
    private final Path directory;
    private final TaskManifest manifest;

    TaskRunner(BuildEnvironment environment, Path directory) throws IOException {
        this.environment = environment;
        this.directory = directory;
        manifest = new TaskManifest(directory);
    }

    /** Returns the directory for the files of the tasks. */
    Path getDirectory() {
        return directory;
    }

    /** Waits until log replay has recorded every change that the files from before the restart can contain. */
    void awaitReplay() {
        while (environment.store().getAppliedIndex() < manifest.getRecoveredAppliedIndex()) {
            environment.throttle().sleep(REPLAY_POLL_NANOS);
        }
    }

    boolean isCompleted(String name) {
        return manifest.findResult(name) != null;
    }

    List<ByteReader> listResults(String namePrefix) {
        return manifest.listResults(namePrefix);
    }

    @Override
    public ByteReader runStep(String name, Step step) throws IOException {
        byte[] result = manifest.findResult(name);
        if (result == null) {
            environment.throttle().checkNotCancelled();
            ByteWriter writer = new ByteWriter();
            step.run(writer);
            result = writer.toByteArray();
            environment.throttle().checkNotCancelled();
            manifest.recordResult(name, result, environment.store().getAppliedIndex());
            environment.changeListener().run();
        }
        return new ByteReader(result);
    }

    ByteReader runTask(String name, PacedTask task) throws IOException {
        return runStep(name, result -> {
            try (WorkMeter meter = environment.throttle().startTask()) {
                task.run(meter, result);
            }
        });
    }

    /** Returns the same ranges for {@code name} after every restart. */
    List<KeyRange> planRanges(String name, RangePlanner planner) throws IOException {
        return KeyRange.readRanges(
                runStep(name + "-plan", result -> KeyRange.writeRanges(planner.planRanges(), result)));
    }

    @Override
    public void close() throws IOException {
        manifest.close();
    }
}
