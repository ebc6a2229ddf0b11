package io.quorate.node.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.quorate.replication.NodeId;
import io.quorate.replication.message.Envelope;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class PeerNetworkTest {
    private static final NodeId SERVER = new NodeId("g1-n1");
    private static final NodeId CLIENT = new NodeId("g1-n2");

    @TempDir
    private Path directory;

    private PeerFixture fixture;
    private PeerNetwork server;

    @BeforeEach
    void startServer() {
        fixture = new PeerFixture(directory);
        server = fixture.startNetwork(SERVER);
        server.serveRequests(
                "describe",
                Runnable::run,
                (peer, request) -> (peer + ":" + request.length).getBytes(StandardCharsets.UTF_8));
    }

    @AfterEach
    void stopNetworks() {
        fixture.close();
    }

    @Test
    void passesAuthenticatedSenderAndLargeRequest() {
        assertThat(callServer(fixture.startNetwork(CLIENT), SERVER, 20 << 20)).isEqualTo("g1-n2:" + (20 << 20));
    }

    @Test
    void rejectsNodeOfAnotherGroup() {
        PeerNetwork client = fixture.startNetwork(new NodeId("g2-n1"));
        assertThatThrownBy(() -> callServer(client, SERVER, 1)).hasCauseInstanceOf(IOException.class);
    }

    @Test
    void rejectsAnotherNodeAtThePeersAddress() {
        PeerNetwork client = fixture.startNetwork(CLIENT);
        client.setPeerAddress(new NodeId("g1-n3"), fixture.getAddress(SERVER));
        assertThatThrownBy(() -> callServer(client, new NodeId("g1-n3"), 1)).hasCauseInstanceOf(IOException.class);
    }

    @Test
    void rejectsCertificateOfAnotherCluster() {
        try (PeerFixture otherCluster = new PeerFixture(directory.resolve("other"))) {
            PeerNetwork client = otherCluster.startNetwork(CLIENT);
            client.setPeerAddress(SERVER, fixture.getAddress(SERVER));
            assertThatThrownBy(() -> callServer(client, SERVER, 1)).hasCauseInstanceOf(IOException.class);
        }
    }

    @Test
    void reportsStoppedPeerAsDownAndReconnectsAfterItsRestart() throws InterruptedException {
        var _ = new PeerTransport(server, new EventQueue());
        EventQueue events = new EventQueue();
        PeerTransport transport = connectClient(events);
        assertThat(events.downPeers).isEmpty();

        fixture.stopNetwork(SERVER);
        assertThat(events.downPeers.take()).isEqualTo(SERVER);

        CompletableFuture<byte[]> received = new CompletableFuture<>();
        new PeerTransport(fixture.startNetwork(SERVER), new EventQueue())
                .getApplicationMessenger()
                .setMessageHandler((_, message) -> received.complete(message));
        assertThat(events.connectedPeers.take()).isEqualTo(SERVER);
        transport.getApplicationMessenger().sendMessage(SERVER, new byte[] {7});
        assertThat(received.join()).containsExactly(7);
    }

    @Test
    void reportsProgressOfLargeMessageAndKeepsOrder() throws InterruptedException {
        EventQueue serverEvents = new EventQueue();
        EventQueue clientEvents = new EventQueue();
        BlockingQueue<byte[]> received = new LinkedBlockingQueue<>();
        new PeerTransport(server, serverEvents)
                .getApplicationMessenger()
                .setMessageHandler((_, message) -> received.add(message));
        PeerTransport transport = connectClient(clientEvents);
        byte[] largeMessage = new byte[8 << 20];
        new Random(1).nextBytes(largeMessage);

        transport.getApplicationMessenger().sendMessage(SERVER, largeMessage);
        transport.getApplicationMessenger().sendMessage(SERVER, new byte[] {7});
        assertThat(Arrays.mismatch(received.take(), largeMessage)).isEqualTo(-1);
        assertThat(received.take()).containsExactly(7);
        assertThat(serverEvents.progressCount).hasPositiveValue();
        assertThat(clientEvents.progressCount).hasPositiveValue();
    }

    @Test
    void deliversNothingAfterMutatedHello() {
        Random random = new Random(1);
        byte[] hello = new Hello("g1", "describe").encode();
        byte[] stream = ByteBuffer.allocate(hello.length + 13)
                .putInt(hello.length)
                .put((byte) 1)
                .put(hello)
                .putInt(3)
                .put(PeerConnection.APPLICATION_FRAME)
                .array();
        assertThat(countDeliveredFrames(stream)).isEqualTo(1);
        for (int round = 0; round < 200; round++) {
            byte[] mutated = stream.clone();
            mutated[random.nextInt(hello.length + 5)] ^= (byte) random.nextInt(1, 256);
            assertThat(countDeliveredFrames(mutated)).isZero();
        }
    }

    private PeerTransport connectClient(EventQueue events) throws InterruptedException {
        PeerNetwork client = fixture.startNetwork(CLIENT);
        PeerTransport transport = new PeerTransport(client, events);
        client.getEventLoop().execute(() -> transport.setPeers(Map.of(SERVER, fixture.getAddress(SERVER))));
        assertThat(events.connectedPeers.take()).isEqualTo(SERVER);
        return transport;
    }

    private static int countDeliveredFrames(byte[] stream) {
        AtomicInteger frameCount = new AtomicInteger();
        PeerConnection.Listener listener = (_, _, _) -> frameCount.incrementAndGet();
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.pipeline().addLast(new PeerConnection(channel, "g1", null, Map.of("describe", listener)::get));
        channel.writeInbound(Unpooled.wrappedBuffer(stream));
        channel.finishAndReleaseAll();
        return frameCount.get();
    }

    private static String callServer(PeerNetwork client, NodeId peer, int requestBytes) {
        try (RequestChannel channel = client.openRequestChannel(peer, "describe")) {
            return new String(channel.sendRequest(new byte[requestBytes]).join(), StandardCharsets.UTF_8);
        }
    }

    private static final class EventQueue implements PeerListener {
        final BlockingQueue<NodeId> connectedPeers = new LinkedBlockingQueue<>();
        final AtomicInteger progressCount = new AtomicInteger();
        final BlockingQueue<NodeId> downPeers = new LinkedBlockingQueue<>();

        @Override
        public void onMessage(NodeId sender, Envelope envelope) {}

        @Override
        public void onPeerConnected(NodeId peer) {
            connectedPeers.add(peer);
        }

        @Override
        public void onTransferProgress(NodeId peer) {
            progressCount.incrementAndGet();
        }

        @Override
        public void onPeerDown(NodeId peer) {
            downPeers.add(peer);
        }
    }
}
