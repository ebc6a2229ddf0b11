package io.quorate.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.cluster.GroupConfig;
import io.quorate.mysql.Packet;
import io.quorate.mysql.Responses;
import io.quorate.mysql.ServerStatus;
import io.quorate.mysql.TestPackets;
import io.quorate.mysql.server.CommandHandler;
import io.quorate.mysql.server.EmbeddedClient;
import io.quorate.mysql.server.Handshake;
import io.quorate.mysql.server.ListenerLimits;
import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions of groups whose monitors are not started, so that every request is held. */
class HeldRequestsTest {
    private static final int REQUEST_MEMORY_BYTES = 1_000_000;

    private final ListenerLimits limits = new ListenerLimits(10, REQUEST_MEMORY_BYTES);
    private final RouterContext router = new RouterContext(
            null,
            null,
            null,
            limits,
            RouterMetrics.register(new PrometheusRegistry(), limits),
            new NodeConnectionPool());

    @Test
    void refusesOnlyRequestsOfGroupThatExhaustsItsHoldMemory() {
        GroupMonitor exhaustedGroup = new GroupMonitor(new GroupConfig("g1", List.of()), router, null);
        EmbeddedClient held = sendLargeQuery(exhaustedGroup);

        EmbeddedClient refused = sendLargeQuery(exhaustedGroup);
        EmbeddedClient ofOtherGroup = sendLargeQuery(new GroupMonitor(new GroupConfig("g2", List.of()), router, null));

        SqlException error = Responses.readError(refused.pollPacket());
        assertThat(error.getCode()).isEqualTo(ErrorCode.WRITE_REFUSED);
        assertThat(error).hasMessageContainingAll("group g1", "held requests");
        assertThat(held.pollPacket()).isNull();
        assertThat(ofOtherGroup.pollPacket()).isNull();
        assertThat(router.metrics().holds().getLongValue()).isEqualTo(2);
    }

    /** Django reconnects after a failure in a transaction, but not after one of the statement that begins it. */
    @ParameterizedTest
    @ValueSource(strings = {"SET AUTOCOMMIT = 0", "/* driver */ set autocommit=0"})
    void refusesCommandThatFollowsDisablingOfAutocommit(String query) {
        GroupMonitor group = new GroupMonitor(new GroupConfig("g1", List.of()), router, null);
        sendLargeQuery(group);

        EmbeddedClient client = sendLargeQuery(group, query);
        assertThat(client.pollPacket().getType()).isEqualTo(Responses.OK);
        client.sendBytes(TestPackets.encodePacket(
                TestPackets.createQuery("DELETE FROM t").payload()));

        assertThat(Responses.readError(client.pollPacket()).getCode()).isEqualTo(ErrorCode.WRITE_REFUSED);
        assertThat(router.metrics().holds().getLongValue()).isEqualTo(1);
    }

    /** A driver omits COMMIT, and reports success, if the last status shows no transaction. */
    @Test
    void reportsOpenTransactionWhileRefusalIsDeferred() {
        GroupMonitor group = new GroupMonitor(new GroupConfig("g1", List.of()), router, null);
        sendLargeQuery(group);

        byte[] payload =
                sendLargeQuery(group, "SET autocommit = 0").pollPacket().payload();

        // The flags follow the type, the row count and the insert id.
        assertThat((int) payload[3]).isEqualTo(ServerStatus.IN_TRANSACTION);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET autocommit = 1", "SET autocommit = 0 + 1", "SET autocommit = 0; DELETE FROM t"})
    void refusesOtherAssignmentAtOnce(String query) {
        GroupMonitor group = new GroupMonitor(new GroupConfig("g1", List.of()), router, null);
        sendLargeQuery(group);

        assertThat(Responses.readError(sendLargeQuery(group, query).pollPacket())
                        .getCode())
                .isEqualTo(ErrorCode.WRITE_REFUSED);
    }

    private EmbeddedClient sendLargeQuery(GroupMonitor group) {
        return sendLargeQuery(group, "");
    }

    private EmbeddedClient sendLargeQuery(GroupMonitor group, String query) {
        EmbeddedClient client = new EmbeddedClient(
                InetAddress.getLoopbackAddress(),
                limits,
                (handshake, login, proof) ->
                        acceptWithoutNode(handshake, new RouterSession(router, group, handshake, login, proof, true)));
        client.sendLogin("user", "password", "");
        client.sendBytes(TestPackets.encodePacket(TestPackets.createQuery(" ".repeat(REQUEST_MEMORY_BYTES / 3) + query)
                .payload()));
        return client;
    }

    private static void acceptWithoutNode(Handshake handshake, RouterSession session) {
        handshake.startSession(new CommandHandler() {
            @Override
            public void handleCommand(Packet packet) {
                session.handleCommand(packet);
            }

            @Override
            public void close() {
                session.close();
            }
        });
        handshake.acceptLogin("");
    }
}
