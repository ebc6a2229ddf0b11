package io.quorate.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PermitQueueTest {
    @Test
    void grantsPermitsInOrderAndSkipsWithdrawnRequests() {
        PermitQueue queue = new PermitQueue(1);
        CompletableFuture<Void> first = queue.requestPermit();
        CompletableFuture<Void> withdrawn = queue.requestPermit();
        CompletableFuture<Void> second = queue.requestPermit();
        CompletableFuture<Void> third = queue.requestPermit();

        queue.releasePermit(withdrawn);
        assertThat(List.of(first, second, third)).map(CompletableFuture::isDone).containsExactly(true, false, false);

        queue.releasePermit(first);
        assertThat(withdrawn).isCancelled();
        assertThat(second).isCompleted();
        assertThat(third).isNotDone();

        queue.releasePermit(second);
        queue.releasePermit(third);
        assertThat(queue.requestPermit()).isDone();
        assertThat(queue.requestPermit()).isNotDone();
    }
}
