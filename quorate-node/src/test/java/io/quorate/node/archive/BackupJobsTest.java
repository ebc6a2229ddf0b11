package io.quorate.node.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.node.archive.BaseBackupWriter.Request;
import io.quorate.node.archive.BaseBackupWriter.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BackupJobsTest {
    @Test
    void failsEveryRequestWhileTheJobMakesNoProgress() {
        AtomicLong nanos = new AtomicLong();
        CompletableFuture<Response> result = new CompletableFuture<>();
        BackupJobs jobs = new BackupJobs(_ -> result.join(), nanos::get);
        Request request = new Request(1, 10);
        try {
            assertThat(jobs.answerRequest(request).finished()).isFalse();
            nanos.addAndGet(BackupJobs.STALL_TIMEOUT.toNanos());

            assertThat(jobs.answerRequest(request))
                    .isEqualTo(jobs.answerRequest(new Request(1, 20)))
                    .isEqualTo(new Response(true, "its backup has made no progress for 60 s"));
            jobs.recordProgress();
            assertThat(jobs.answerRequest(request).finished()).isFalse();
        } finally {
            result.complete(new Response(true, null));
        }
    }
}
