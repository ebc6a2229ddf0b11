package io.quorate.node.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.quorate.commit.CommitService;
import io.quorate.mysql.PacketAssembler;
import io.quorate.mysql.relay.RelayCodec;
import io.quorate.mysql.relay.RelayMessage;
import io.quorate.mysql.server.ClientConnection;
import io.quorate.mysql.server.ListenerLimits;
import io.quorate.node.replica.Replica;
import io.quorate.replication.Membership;
import io.quorate.replication.NodeId;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import io.quorate.sql.TestEngine;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeStatePublisherTest {
    @ParameterizedTest
    @CsvSource({"true, false, 1", "false, true, 0"})
    void withdrawsStalledReplicaOnlyWithPrimary(
            boolean hasPrimary, boolean expectedServingReads, int expectedResetCount, @TempDir Path directory) {
        try (TestEngine engine = new TestEngine(directory)) {
            var backend = new SqlListener.Backend(
                    null,
                    (CommitService) Proxy.newProxyInstance(
                            getClass().getClassLoader(),
                            new Class<?>[] {CommitService.class},
                            (_, _, _) -> CommitService.NO_EPOCH),
                    createStalledReplica(hasPrimary),
                    engine.getStore(),
                    null,
                    null,
                    null,
                    () -> false,
                    () -> null,
                    null);
            AtomicInteger resetCount = new AtomicInteger();
            EmbeddedChannel channel = new EmbeddedChannel();

            new NodeStatePublisher(backend, resetCount::incrementAndGet)
                    .addWatcher(new ClientConnection(channel, "test", new ListenerLimits(20, 128 << 20), _ -> null));
            channel.runPendingTasks();

            var state = (RelayMessage.NodeState)
                    RelayCodec.decodeMessage(new PacketAssembler(_ -> {}).readPacket(channel.readOutbound()));
            channel.finishAndReleaseAll();
            assertThat(state.servingReads()).isEqualTo(expectedServingReads);
            assertThat(resetCount).hasValue(expectedResetCount);
        }
    }

    private static Replica createStalledReplica(boolean hasPrimary) {
        return (Replica) Proxy.newProxyInstance(
                Replica.class.getClassLoader(),
                new Class<?>[] {Replica.class},
                (_, method, _) -> switch (method.getName()) {
                    case "isDiskStalled", "isServingReads" -> true;
                    case "getRoleState" -> new RoleState(Role.REPLICA, 1, hasPrimary ? new NodeId("n1") : null);
                    case "getMembership" -> Membership.EMPTY;
                    case "getApplyLag" -> Duration.ZERO;
                    default -> throw new UnsupportedOperationException("method=" + method.getName());
                });
    }
}
