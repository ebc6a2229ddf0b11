package io.quorate.node.account;

import static io.quorate.mysql.TestPackets.assertFailsWith;
import static io.quorate.mysql.auth.TestProofs.createProof;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ErrorCode;
import io.quorate.language.runtime.Role;
import io.quorate.mysql.auth.Greeting;
import io.quorate.mysql.auth.Login;
import io.quorate.mysql.auth.LoginRequest;
import io.quorate.mysql.auth.NativePassword;
import io.quorate.mysql.auth.PasswordHash;
import io.quorate.mysql.auth.PasswordProof;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuthenticatorTest {
    private static final String USER = "shop";
    private static final String HOST = "192.0.2.1";
    private static final String PASSWORD = "correct password";

    private final Map<String, Account> accounts = new ConcurrentHashMap<>(Map.of(USER, createAccount(PASSWORD)));
    private final AtomicLong clockNanos = new AtomicLong();

    @AutoClose
    private final Authenticator authenticator = new Authenticator(accounts::get, clockNanos::get);

    @Test
    void acceptsMoreConcurrentLoginsThanRateLimit() {
        assertThat(startLogins(1_000, USER, _ -> PASSWORD)).allMatch(CompletableFuture::join);
    }

    @ParameterizedTest
    @ValueSource(strings = {USER, "unknown"})
    void limitsConcurrentGuessesUntilTokenIsRefilled(String user) {
        List<CompletableFuture<Boolean>> guesses =
                startLogins(LoginRateLimiter.BURST_SIZE, user, index -> "guess " + index);
        assertFailsWith(
                ErrorCode.ACCOUNT_BLOCKED,
                () -> startLogin(user, HOST, PASSWORD).join());
        assertThat(guesses).noneMatch(CompletableFuture::join);

        clockNanos.addAndGet(LoginRateLimiter.REFILL_INTERVAL.toNanos());

        assertThat(startLogin(user, HOST, "another guess").join()).isFalse();
        assertFailsWith(
                ErrorCode.ACCOUNT_BLOCKED,
                () -> startLogin(user, HOST, PASSWORD).join());
    }

    @Test
    void refusesCachedPasswordOnlyInNewLoginsOfBlockedHost() {
        assertThat(startLogin(USER, HOST, PASSWORD).join()).isTrue();
        assertThat(startLogins(LoginRateLimiter.BURST_SIZE, USER, index -> "guess " + index))
                .noneMatch(CompletableFuture::join);

        assertFailsWith(
                ErrorCode.ACCOUNT_BLOCKED,
                () -> startLogin(USER, HOST, PASSWORD).join());
        assertThat(startLogin(USER, "192.0.2.2", PASSWORD).join()).isTrue();
        assertThat(authenticator
                        .recheckLogin(createLogin(USER, HOST), createProof(USER, PASSWORD))
                        .join())
                .isPresent();
    }

    @Test
    void deniesOutdatedPasswordWithoutBlockingNewOne() {
        assertThat(startLogin(USER, HOST, PASSWORD).join()).isTrue();

        accounts.put(USER, createAccount("new password"));

        assertThat(startLogins(100, USER, _ -> PASSWORD)).noneMatch(CompletableFuture::join);
        assertThat(startLogin(USER, HOST, "new password").join()).isTrue();
    }

    @Test
    void deniesNativePasswordAnswersOfAnotherConnection() {
        Greeting original = Greeting.create(1);
        byte[] nonceResponse = LoginRequest.create(original, USER, PASSWORD, "").nonceResponse();
        assertThat(checkNativeLogin(original, nonceResponse)).isPresent();
        assertThat(checkNativeLogin(Greeting.create(2), nonceResponse)).isEmpty();
        assertThat(checkNativeLogin(original, new byte[0])).isEmpty();
    }

    private Optional<Authenticator.Acceptance> checkNativeLogin(Greeting greeting, byte[] nonceResponse) {
        PasswordProof proof = new PasswordProof(
                greeting.nonce(), nonceResponse, NativePassword.computeProof(USER, PASSWORD), new byte[0]);
        return authenticator.checkLogin(createLogin(USER, HOST), proof).join();
    }

    private List<CompletableFuture<Boolean>> startLogins(int count, String user, IntFunction<String> passwords) {
        return IntStream.range(0, count)
                .mapToObj(index -> startLogin(user, HOST, passwords.apply(index)))
                .toList();
    }

    /** Returns whether the login is accepted. */
    private CompletableFuture<Boolean> startLogin(String user, String host, String password) {
        return authenticator
                .checkLogin(createLogin(user, host), createProof(user, password))
                .thenApply(Optional::isPresent);
    }

    private static Account createAccount(String password) {
        return new Account(
                USER, Role.WRITER, PasswordHash.fromPassword(USER, password).formatText());
    }

    private static Login createLogin(String user, String host) {
        return new Login(1, user, host, "", 0, 0);
    }
}
