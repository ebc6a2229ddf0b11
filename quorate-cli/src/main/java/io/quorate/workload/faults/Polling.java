package io.quorate.workload.faults;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.workload.client.SqlSession;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.Predicate;

/** Repeats requests that a fault may cause to fail, for as long as the group may take to recover. */
final class Polling {
    static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

    private static final Duration INTERVAL = Duration.ofMillis(20);

    private Polling() {}

    static <T> T waitForSuccess(String description, SqlSession.Request<T> request) {
        return waitForResult(description, request, _ -> true);
    }

    static <T> T waitForResult(String description, SqlSession.Request<T> request, Predicate<T> condition) {
        return waitForResult(description, request, condition, () -> {});
    }

    /** Repeats {@code request}, through failures, until its result meets {@code condition} or {@code guard} throws. */
    static <T> T waitForResult(
            String description, SqlSession.Request<T> request, Predicate<T> condition, Runnable guard) {
        Deadline deadline = Deadline.after(RECOVERY_TIMEOUT);
        while (true) {
            guard.run();
            Object lastResult;
            try {
                T result = request.execute();
                if (condition.test(result)) {
                    return result;
                }
                lastResult = result;
            } catch (SQLException | OperationException e) {
                lastResult = e;
            }
            if (deadline.isExpired()) {
                throw OperationException.ofFailure("timed out after %d s waiting until %s; last result: %s"
                        .formatted(RECOVERY_TIMEOUT.toSeconds(), description, lastResult));
            }
            deadline.sleepAtMost(INTERVAL);
        }
    }
}
