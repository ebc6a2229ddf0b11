package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.store.payload.StoreException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The timeout ends after the first retry, and a write fails four times. */
class DiskSpaceRetryTest {
    private static final Duration TIMEOUT = Duration.ofMillis(1);

    private final AtomicInteger attemptCount = new AtomicInteger();

    @Test
    void waitsBeyondTheTimeoutWhileTheDiskIsFull() {
        new DiskSpaceRetry("tables", () -> 0, TIMEOUT).writeWhenSpaceAllows(this::attemptWrite);
        assertThat(attemptCount).hasValue(5);
    }

    @Test
    void failsAtTheTimeoutIfTheDiskHasSpace() {
        assertFailure(new DiskSpaceRetry("tables", () -> Long.MAX_VALUE, TIMEOUT));
    }

    @Test
    void failsAfterACancellation() {
        DiskSpaceRetry retry = new DiskSpaceRetry("tables", () -> 0, TIMEOUT);
        retry.cancelWaits();
        assertFailure(retry);
    }

    private void assertFailure(DiskSpaceRetry retry) {
        assertThatThrownBy(() -> retry.writeWhenSpaceAllows(this::attemptWrite)).isInstanceOf(StoreException.class);
    }

    private void attemptWrite() throws IOException {
        if (attemptCount.incrementAndGet() < 5) {
            throw new IOException("No space left on device");
        }
    }
}
