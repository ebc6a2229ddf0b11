package io.quorate.testing;

import io.quorate.base.Deadline;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Predicate;

/** Waits for conditions that another thread or process makes true. */
public final class Polling {
    public static final Duration TIMEOUT = Duration.ofMinutes(2);

    private Polling() {}

    /** Fails the test if {@code condition} does not become true within {@link #TIMEOUT}. */
    public static void waitUntil(String description, Callable<Boolean> condition) {
        waitForValue(description, condition, Boolean::booleanValue);
    }

    /**
     * Returns the first value of {@code reader} that meets {@code condition}. After {@link #TIMEOUT}, fails the test with a
     * message of one line that has the last value, because the summary of {@code bin/test} shows only that line.
     */
    public static <T> T waitForValue(String description, Callable<T> reader, Predicate<T> condition) {
        Deadline deadline = Deadline.after(TIMEOUT);
        try {
            while (true) {
                T value = reader.call();
                if (condition.test(value)) {
                    return value;
                }
                if (deadline.isExpired()) {
                    throw new AssertionError("timeout while waiting until %s, at %s; last value: %s"
                            .formatted(
                                    description,
                                    findCaller(),
                                    String.valueOf(value).replace('\n', ' ')));
                }
                deadline.sleepAtMost(Duration.ofMillis(50));
            }
        } catch (Exception e) {
            throw new AssertionError(
                    "failure while waiting until %s, at %s: %s".formatted(description, findCaller(), e), e);
        }
    }

    /** Returns the innermost line of a test class on the stack. */
    private static String findCaller() {
        return StackWalker.getInstance()
                .walk(frames -> frames.filter(frame -> frame.getClassName().matches("io\\.quorate\\..*(IT|Test)"))
                        .findFirst())
                .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
                .orElse("thread " + Thread.currentThread().getName());
    }
}
