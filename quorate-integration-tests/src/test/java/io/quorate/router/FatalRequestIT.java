package io.quorate.router;

import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ClusterFixture;
import io.quorate.testing.SeededDefect;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs nodes that a small statement kills, on the event loop or on a worker after a wait. */
class FatalRequestIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1)
            .withRouters(1)
            .withDefects(
                    new SeededDefect(
                            "io.quorate.node.sql.CommandProcessor",
                            "session.execute(text, start, end - start, sink);",
                            """
                            if (new String(text, UTF_8).endsWith("AS fatal")) { Runtime.getRuntime().halt(1); }
                            session.execute(text, start, end - start, sink);
                            """),
                    new SeededDefect(
                            "io.quorate.sql.session.SessionEffects", "public void sleep(Duration duration) {", """
                            public void sleep(Duration duration) {
                                if (duration.toSeconds() == 999) { Runtime.getRuntime().halt(1); }
                            """),
                    // The stream of such a request misses its node's death, so the router's monitor notices it first.
                    new SeededDefect("io.quorate.router.NodeStream", "void sendMessage(RelayMessage message) {", """
                            void sendMessage(RelayMessage message) {
                                if (message instanceof RelayMessage.Request request
                                        && new String(request.command().payload()).contains("ignore_disconnect")) {
                                    channel.pipeline().addFirst(new io.netty.channel.ChannelInboundHandlerAdapter() {
                                        public void channelInactive(ChannelHandlerContext context) {}
                                        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {}
                                    });
                                }
                            """));

    private final RouterClient router = new RouterClient(CLUSTER);

    @AutoClose("shutdownNow")
    private final ExecutorService executor = Executors.newCachedThreadPool();

    @BeforeEach
    void resetDatabase() throws SQLException {
        router.resetDatabase();
    }

    @ParameterizedTest
    @CsvSource({
        "SELECT 1 AS fatal, true",
        "SELECT 1 AS fatal, false",
        "SELECT SLEEP(0.1) + SLEEP(999), true",
        "SELECT 'ignore_disconnect' AS fatal, false"
    })
    void leavesTheGroupItsMajority(String statement, boolean writable) throws SQLException {
        try (Connection connection = writable ? router.connectForWrites() : router.connectForReads()) {
            assertSqlError(1317, () -> executeSql(connection, statement));
        }

        assertThat(CLUSTER.getConfig().listNodes())
                .filteredOn(node -> CLUSTER.getProcess(node.id()).isRunning())
                .hasSize(3);
        try (Connection connection = router.connectForWrites()) {
            executeSql(connection, "UPDATE counters SET value = 1");
        }
    }

    @Test
    void runsAStatementThatWaitsWhileTwoPrimariesDie() throws Exception {
        try (Connection connection = router.connectForWrites()) {
            Future<?> update = executor.submit(() -> {
                executeSql(connection, "UPDATE counters SET value = value + 1 + SLEEP(8) WHERE id = 1");
                return null;
            });
            for (int killCount = 0; killCount < 2; killCount++) {
                router.waitForStatement("UPDATE", update);
                // The statement computes for a moment before it sleeps.
                Thread.sleep(2000);
                CLUSTER.getProcess(CLUSTER.waitForPrimary(RouterClient.GROUP)).kill();
            }

            update.get();
            assertThat(queryLong(connection, "SELECT value FROM counters WHERE id = 1"))
                    .isEqualTo(1);
        }
    }
}
