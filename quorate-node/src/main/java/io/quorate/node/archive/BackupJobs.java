package io.quorate.node.archive;

import io.quorate.node.archive.BaseBackupWriter.Request;
import io.quorate.node.archive.BaseBackupWriter.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Runs one base backup at a time, and answers the primary's polls. Thread-safe. */
final class BackupJobs {
    /** A write to a hanging mount cannot be interrupted, so its job continues, and the primary asks another node. */
    static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);

    private record Job(Request request, CompletableFuture<Response> result) {}

    private final Function<Request, Response> writer;
    private final LongSupplier nanoClock;

    private @Nullable Job job;
    private volatile long progressNanos;

    BackupJobs(Function<Request, Response> writer, LongSupplier nanoClock) {
        this.writer = writer;
        this.nanoClock = nanoClock;
    }

    void recordProgress() {
        progressNanos = nanoClock.getAsLong();
    }

    synchronized Response answerRequest(Request request) {
        if (job == null || (job.result().isDone() && !job.request().equals(request))) {
            recordProgress();
            job = new Job(
                    request,
                    CompletableFuture.supplyAsync(
                            () -> writer.apply(request),
                            task -> Thread.ofPlatform()
                                    .name("archive-backup")
                                    .daemon()
                                    .start(task)));
        }
        Duration idleTime = Duration.ofNanos(nanoClock.getAsLong() - progressNanos);
        Response unfinished = idleTime.compareTo(STALL_TIMEOUT) < 0
                ? new Response(false, null)
                : new Response(true, "its backup has made no progress for %d s".formatted(idleTime.toSeconds()));
        return job.request().equals(request) ? job.result().getNow(unfinished) : unfinished;
    }
}
