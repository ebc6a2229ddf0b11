package io.quorate.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.Deadline;
import java.time.Duration;
import java.util.concurrent.Callable;

/** Waits for conditions that another thread or process makes true. */
public final class Polling {
    public static final Duration TIMEOUT = Duration.ofMinutes(2);

    private Polling() {}

    /** Fails the test if {@code condition} does not become true within {@link #TIMEOUT}. */
    public static void waitUntil(String description, Callable<Boolean> condition) {
        Deadline deadline = Deadline.after(TIMEOUT);
        try {
            while (!condition.call()) {
                assertThat(deadline.isExpired())
                        .as("timeout while waiting until %s", description)
                        .isFalse();
                deadline.sleepAtMost(Duration.ofMillis(50));
            }
        } catch (Exception e) {
            throw new AssertionError("failure while waiting until " + description, e);
        }
    }
}
