package io.quorate.cli.bench;
import java.util.concurrent.atomic.AtomicBoolean;
import io.quorate.platform.BackgroundScheduler;
import io.quorate.cluster.PeriodicTask;

import org.conscrypt.Conscrypt;
import java.security.Security;

/** The settings of a load generator that has a machine of its own, and stands in for many (journal/failover-tail.md). */
final class ClientMachine {
    private static final AtomicBoolean CONFIGURED = new AtomicBoolean();

    private ClientMachine() {}

    /** Halves the cost of TLS handshakes, and keeps them and compilations from delaying requests, until the process ends. */
    static void configureProcess() {
        if (CONFIGURED.getAndSet(true)) {
            return;
        }
        if (Conscrypt.isAvailable()) {
            Security.insertProviderAt(Conscrypt.newProviderBuilder().provideTrustManager(true).build(), 1);
        }
        PeriodicTask.start("schedule threads", BackgroundScheduler.ADJUSTMENT_INTERVAL, new BackgroundScheduler()::adjustThreads);
    }
}
