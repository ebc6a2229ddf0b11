package io.quorate.node.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.quorate.node.peer.PeerFixture;
import io.quorate.node.peer.RequestChannel;
import io.quorate.replication.NodeId;
import io.quorate.testing.Polling;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerServiceTest {
    private static final NodeId SERVER = new NodeId("g1-n1");
    private static final NodeId CLIENT = new NodeId("g1-n2");

    @Test
    void reachesRestartedPeerWithFirstRequest(@TempDir Path directory) {
        try (PeerFixture fixture = new PeerFixture(directory)) {
            startService(fixture, SERVER);
            PeerService<Integer, Integer> client = startService(fixture, CLIENT);
            assertThat(callServer(client, 1)).containsExactly(entry(SERVER.name(), 2));
            RequestChannel channel = client.getChannel(SERVER);

            fixture.stopNetwork(SERVER);
            Polling.waitUntil("the channel has failed", channel::hasFailed);
            startService(fixture, SERVER);

            assertThat(callServer(client, 2)).containsExactly(entry(SERVER.name(), 3));
        }
    }

    private static PeerService<Integer, Integer> startService(PeerFixture fixture, NodeId node) {
        return new PeerService<>(
                fixture.startNetwork(node),
                node,
                "increment",
                Integer.class,
                Integer.class,
                Runnable::run,
                (_, number) -> number + 1);
    }

    private static Map<String, Integer> callServer(PeerService<Integer, Integer> client, int request) {
        return client.callNodes(List.of(SERVER.name()), request, Polling.TIMEOUT);
    }
}
