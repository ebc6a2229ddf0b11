package io.quorate.node.account;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Ticker;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.mysql.auth.Login;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Limits the passwords that each client host can try for each user, with a token bucket. Thread-safe. */
final class LoginRateLimiter {
    static final int BURST_SIZE = 10;
    static final Duration REFILL_INTERVAL = Duration.ofSeconds(6);

    private static final int MAX_BUCKETS = 10_000;

    private record Key(String user, String host) {}

    private final Ticker ticker;

    /** The time at which each bucket is full again. */
    private final Map<Key, Long> fullAtNanos;

    LoginRateLimiter(Ticker ticker) {
        this.ticker = ticker;
        fullAtNanos = Caffeine.newBuilder()
                .executor(Runnable::run)
                .ticker(ticker)
                .maximumSize(MAX_BUCKETS)
                .expireAfterWrite(REFILL_INTERVAL.multipliedBy(BURST_SIZE))
                .<Key, Long>build()
                .asMap();
    }

    /** Throws error 3955 if the bucket of {@code login} is empty. */
    void checkLimit(Login login) {
        long waitNanos = computeRefillNanos(createKey(login)) - (BURST_SIZE - 1) * REFILL_INTERVAL.toNanos();
        if (waitNanos > 0) {
            throw new SqlException(
                    ErrorCode.ACCOUNT_BLOCKED,
                    "Access denied for user '%s'@'%s': too many failed logins; retry in %d s"
                            .formatted(
                                    login.user(), login.host(), Math.ceilDiv(waitNanos, TimeUnit.SECONDS.toNanos(1))));
        }
    }

    /** Takes a token for one password, or throws error 3955. */
    synchronized void acquireToken(Login login) {
        checkLimit(login);
        addRefillTime(createKey(login), REFILL_INTERVAL);
    }

    /** Returns the token of a valid password. */
    synchronized void releaseToken(Login login) {
        addRefillTime(createKey(login), REFILL_INTERVAL.negated());
    }

    private void addRefillTime(Key key, Duration change) {
        fullAtNanos.put(key, ticker.read() + computeRefillNanos(key) + change.toNanos());
    }

    private long computeRefillNanos(Key key) {
        Long fullAt = fullAtNanos.get(key);
        return fullAt == null ? 0 : Math.max(0, fullAt - ticker.read());
    }

    private static Key createKey(Login login) {
        return new Key(login.user(), login.host());
    }
}
