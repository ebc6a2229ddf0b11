package io.quorate.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.TestEngine;
import io.quorate.transaction.KeyLock.Acquisition;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test starts when a lock has been released while a request has been waiting for long. */
class KeyLockTest {
    private final KeyLock lock = new KeyLock(new KeyLock.Key(1, new byte[] {1}));
    private TestEngine engine;
    private Transaction waiter;
    private Transaction newcomer;
    private CompletableFuture<Boolean> signal;

    @BeforeEach
    void releaseContendedLock(@TempDir Path directory) {
        engine = new TestEngine(directory);
        TransactionManager manager = new TransactionManager(engine.getStore(), engine.getLog(), new Semaphore(1 << 20));
        waiter = new Transaction(manager, new LockOwner(1), true, false);
        newcomer = new Transaction(manager, new LockOwner(2), true, false);
        lock.tryAcquire(newcomer, LockMode.EXCLUSIVE);
        signal = lock.addWaiter(waiter, LockMode.EXCLUSIVE, false, System.nanoTime() - KeyLock.MAX_OVERTAKEN_NANOS);
        lock.release(newcomer, null);
    }

    @AfterEach
    void stopEngine() {
        engine.close();
    }

    @Test
    void reservesLockForWaiter() {
        assertThat(signal).isDone();
        assertThat(lock.tryAcquire(newcomer, LockMode.EXCLUSIVE)).isEqualTo(Acquisition.CONFLICT);
        assertThat(lock.tryAcquire(waiter, LockMode.EXCLUSIVE)).isEqualTo(Acquisition.ACQUIRED);
    }

    @Test
    void passesLockOnIfWaiterIsKilled() {
        var nextSignal = lock.addWaiter(newcomer, LockMode.EXCLUSIVE, false, System.nanoTime());
        assertThat(nextSignal).isNotDone();

        lock.removeWaiter(signal);

        assertThat(nextSignal).isDone();
        assertThat(lock.tryAcquire(newcomer, LockMode.EXCLUSIVE)).isEqualTo(Acquisition.ACQUIRED);
    }
}
