package io.quorate.migration.shadow;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.pacing.Throttle;
import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.platform.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Runs every task that needs no store from its encoding. Some first have an attempt that fails, and some have a second
 * attempt at the same time, which must have the same result.
 */
final class RepeatingTaskRunner implements TaskRunner {
    private final Path directory;
    private final Map<TaskJob, TaskJob> decodedJobs = new ConcurrentHashMap<>();

    RepeatingTaskRunner(Path directory) throws IOException {
        this.directory = Files.createDirectories(directory);
    }

    @Override
    public TaskResult runTask(PreparedTask task, TaskJob job, Path buildDirectory, WorkMeter meter) throws IOException {
        if (task.getInput().needsStore()) {
            return task.runInNode(job, buildDirectory, meter);
        }
        TaskJob decodedJob = decodedJobs.computeIfAbsent(job, _ -> TaskJob.decode(job.encode()));
        TaskInput input = TaskInput.decode(task.getInput().encode());
        int number = input.task().number();
        Path outputDirectory = Files.createTempDirectory(directory, "attempt");
        try {
            if (number % 4 == 1) {
                runFailingAttempt(decodedJob, input, meter);
            }
            TaskResult result = number % 4 == 2
                    ? runTwice(decodedJob, input, outputDirectory, meter)
                    : decodedJob.runTask(input, outputDirectory, meter);
            for (String name : result.listFileNames()) {
                Files.move(outputDirectory.resolve(name), buildDirectory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
            }
            assertThat(outputDirectory.toFile().list((_, name) -> !name.equals("second")))
                    .isEmpty();
            return TaskResult.decode(number, result.encode(), buildDirectory);
        } catch (TaskExecution.StoreRequiredException _) {
            return task.runInNode(job, buildDirectory, meter);
        } finally {
            Directories.deleteRecursively(outputDirectory);
        }
    }

    /** Fails at its first file, when a sort buffer can be full. */
    private void runFailingAttempt(TaskJob job, TaskInput input, WorkMeter meter) throws IOException {
        try {
            assertThat(job.runTask(input, directory.resolve("missing"), meter).listFileNames())
                    .isEmpty();
        } catch (NoSuchFileException e) {
            assertThat(e.getFile()).contains("missing");
        }
    }

    private static TaskResult runTwice(TaskJob job, TaskInput input, Path outputDirectory, WorkMeter meter)
            throws IOException {
        Path secondDirectory = Files.createDirectory(outputDirectory.resolve("second"));
        CompletableFuture<TaskResult> second = CompletableFuture.supplyAsync(() -> {
            Throttle throttle = new Throttle(new Pacer(1));
            throttle.setControls(false, 0, true);
            try (WorkMeter secondMeter = throttle.startTask()) {
                return job.runTask(input, secondDirectory, secondMeter);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        try {
            TaskResult result = job.runTask(input, outputDirectory, meter);
            assertThat(second.join().encode()).isEqualTo(result.encode());
            return result;
        } finally {
            second.handle((_, _) -> true).join();
        }
    }
}
