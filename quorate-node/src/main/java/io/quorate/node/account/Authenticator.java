package io.quorate.node.account;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Ticker;
import io.quorate.mysql.auth.Login;
import io.quorate.mysql.auth.PasswordHash;
import io.quorate.mysql.auth.PasswordProof;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Checks logins. Each distinct proof is hashed once, on a thread of its own, and its result is cached; concurrent
 * logins share that computation, so a mass reconnection costs one hash for each account.
 *
 * <p>Only a proof that is not in the cache counts toward the rate limit. A client that repeats an outdated password
 * therefore does not block the other clients of its host. Thread-safe.
 */
public final class Authenticator implements AutoCloseable {
    /** Longer than a hash takes, so that the time of a denial does not show whether the user exists. */
    private static final Duration DENIAL_DELAY = Duration.ofMillis(250);

    private static final int MAX_CACHED_PROOFS = 4_000;

    /** No account has a longer name. It bounds the memory of the cache and of the rate limiters. */
    private static final int MAX_USER_LENGTH = 255;

    /** An accepted login; see {@link PasswordProof#signCertificate}. */
    public record Acceptance(Account account, String certificateSignature) {}

    /** It includes the account's hash, so a change of the password makes earlier results unreachable. */
    private record CacheKey(String user, @Nullable Account account, String proofFingerprint) {}

    private final Function<String, @Nullable Account> accountLookup;
    private final LoginRateLimiter accountLimiter;

    /** Separate, so that many unknown user names cannot evict the buckets of accounts. */
    private final LoginRateLimiter unknownUserLimiter;

    private final ExecutorService hashExecutor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("password-hash").daemon().factory());

    /** The results of {@link PasswordHash#verifyProof}. */
    private final AsyncCache<CacheKey, Optional<byte[]>> results = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_CACHED_PROOFS)
            .buildAsync();

    public Authenticator(Function<String, @Nullable Account> accountLookup, Ticker ticker) {
        this.accountLookup = accountLookup;
        accountLimiter = new LoginRateLimiter(ticker);
        unknownUserLimiter = new LoginRateLimiter(ticker);
    }

    /** Has the hash function compiled, which shortens the first login after a promotion. */
    public static void runWarmUp() {
        var _ = PasswordHash.fromPassword("warm-up", "warm-up");
    }

    /** Checks a client's login; the result is empty if it is denied. Throws error 3955 beyond the rate limit. */
    public CompletableFuture<Optional<Acceptance>> checkLogin(Login login, PasswordProof proof) {
        if (login.user().length() > MAX_USER_LENGTH) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        CacheKey key = createKey(login, proof);
        LoginRateLimiter limiter = key.account() == null ? unknownUserLimiter : accountLimiter;
        // Beyond the limit a cached proof is refused too, or its acceptance would confirm a guess.
        limiter.checkLimit(login);
        return createOutcome(key.account(), proof, results.get(key, (_, _) -> {
            limiter.acquireToken(login);
            return verifyProof(key.account(), proof).thenApply(verifier -> {
                verifier.ifPresent(_ -> limiter.releaseToken(login));
                return verifier;
            });
        }));
    }

    /** Checks, without a rate limit, a login that a node has accepted before and whose session a router moves here. */
    public CompletableFuture<Optional<Acceptance>> recheckLogin(Login login, PasswordProof proof) {
        CacheKey key = createKey(login, proof);
        return createOutcome(key.account(), proof, results.get(key, (_, _) -> verifyProof(key.account(), proof)));
    }

    @Override
    public void close() {
        hashExecutor.shutdownNow();
    }

    private CacheKey createKey(Login login, PasswordProof proof) {
        return new CacheKey(login.user(), accountLookup.apply(login.user()), proof.computeFingerprint());
    }

    private CompletableFuture<Optional<byte[]>> verifyProof(@Nullable Account account, PasswordProof proof) {
        return account == null
                ? CompletableFuture.completedFuture(Optional.empty())
                : CompletableFuture.supplyAsync(() -> account.verifyProof(proof), hashExecutor);
    }

    private static CompletableFuture<Optional<Acceptance>> createOutcome(
            @Nullable Account account, PasswordProof proof, CompletableFuture<Optional<byte[]>> result) {
        long denialNanos = System.nanoTime() + DENIAL_DELAY.toNanos();
        return result.thenCompose(verifier -> verifier.isPresent() && !proof.isReplayed(verifier.get())
                ? CompletableFuture.completedFuture(
                        Optional.of(new Acceptance(requireNonNull(account), proof.signCertificate(verifier.get()))))
                : new CompletableFuture<Optional<Acceptance>>()
                        .completeOnTimeout(Optional.empty(), denialNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
    }
}
