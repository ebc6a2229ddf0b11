package io.quorate.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.quorate.replication.NodeId;
import io.quorate.replication.message.Envelope;
import io.quorate.replication.message.Message;
import io.quorate.replication.message.MessageCodec;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two processes have the certificate of one node, as after a replacement under the same name. */
@Timeout(120)
class SameNameTest {
    private static final NodeId SERVER = new NodeId("g1-n1");
    private static final NodeId PEER = new NodeId("g1-n2");
    private static final NodeId OTHER_HOST = new NodeId("g1-n3");

    private PeerFixture fixture;
    private Endpoint server;

    @BeforeEach
    void startServer(@TempDir Path directory) {
        fixture = new PeerFixture(directory);
        server = new Endpoint(SERVER, SERVER);
        server.setPeer(PEER, PEER);
    }

    @AfterEach
    void stopNetworks() {
        fixture.close();
    }

    @Test
    void keepsLinkToMemberWhenOldProcessConnects() throws InterruptedException {
        Endpoint member = new Endpoint(PEER, PEER);
        server.connectedPeers.take();
        Endpoint old = connectFromOtherHost();
        old.sendMessage(SERVER, new Message.Probe(1));
        NodeId alias = server.messages.take().getKey();

        server.sendMessage(PEER, new Message.Fence(2));
        server.sendMessage(alias, new Message.NotMember());

        assertThat(alias).isNotEqualTo(PEER);
        assertThat(member.messages.take().getValue()).isEqualTo(new Message.Fence(2));
        assertThat(old.messages.take().getValue()).isEqualTo(new Message.NotMember());
    }

    @Test
    void acceptsOnlyPrimaryMessagesUnderTheNameFromAnotherAddress() throws InterruptedException {
        Endpoint other = connectFromOtherHost();

        other.sendMessage(SERVER, new Message.Nominate(false));
        other.sendMessage(SERVER, new Message.PauseWarning());

        assertThat(server.messages.take()).isEqualTo(Map.entry(PEER, new Message.PauseWarning()));
    }

    @Test
    void acceptsOpenConnectionOnceMembershipHasItsAddress() throws InterruptedException {
        Endpoint replacement = connectFromOtherHost();
        replacement.sendMessage(SERVER, new Message.Probe(1));
        server.messages.take();

        server.setPeer(PEER, OTHER_HOST);
        replacement.sendMessage(SERVER, new Message.Nominate(false));

        assertThat(server.messages.take()).isEqualTo(Map.entry(PEER, new Message.Nominate(false)));
    }

    @Test
    void tellsOldProcessOfItsRemovalWhileMemberIsPrimary() throws InterruptedException {
        Endpoint member = new Endpoint(PEER, PEER);
        member.connectedPeers.take();
        member.sendMessage(SERVER, new Message.PauseWarning());
        server.messages.take();
        Endpoint old = connectFromOtherHost();

        old.sendMessage(SERVER, new Message.Probe(1));

        assertThat(old.messages.poll(20, TimeUnit.SECONDS)).isEqualTo(Map.entry(SERVER, new Message.NotMember()));
    }

    @Test
    void ignoresPeerThatAnnouncesNoAddressLikeAReleaseBefore020() throws InterruptedException {
        PeerNetwork network = fixture.startNetwork(PEER, OTHER_HOST);
        PeerConnection.Listener listener = new PeerConnection.Listener() {
            @Override
            public void onEstablished(PeerConnection connection) {
                sendFrame(connection, new Message.PauseWarning());
                connection.announceAddress(fixture.getAddress(PEER));
                sendFrame(connection, new Message.Nominate(false));
            }

            @Override
            public void onFrame(PeerConnection connection, byte type, ByteBuf body) {}
        };

        network.getEventLoop()
                .execute(() ->
                        network.connect(new PeerConnection.Target(SERVER, PeerTransport.SERVICE), listener, _ -> {}));

        assertThat(server.messages.take()).isEqualTo(Map.entry(PEER, new Message.Nominate(false)));
    }

    private static void sendFrame(PeerConnection connection, Message message) {
        connection.sendFrame(PeerConnection.PROTOCOL_FRAME, MessageCodec.encodeParts(new Envelope(1, 1, message)));
    }

    private Endpoint connectFromOtherHost() throws InterruptedException {
        Endpoint other = new Endpoint(PEER, OTHER_HOST);
        other.setPeer(SERVER, SERVER);
        other.connectedPeers.take();
        return other;
    }

    private final class Endpoint implements PeerListener {
        final BlockingQueue<NodeId> connectedPeers = new LinkedBlockingQueue<>();
        final BlockingQueue<Map.Entry<NodeId, Message>> messages = new LinkedBlockingQueue<>();
        private final PeerNetwork network;
        private final PeerTransport transport;

        Endpoint(NodeId node, NodeId host) {
            network = fixture.startNetwork(node, host);
            transport = new PeerTransport(network, this);
        }

        void setPeer(NodeId peer, NodeId host) {
            runOnEventLoop(() -> transport.setPeers(Map.of(peer, fixture.getAddress(host))));
        }

        void sendMessage(NodeId recipient, Message message) {
            runOnEventLoop(() -> {
                transport.send(recipient, new Envelope(1, 1, message));
                transport.flushMessages();
            });
        }

        private void runOnEventLoop(Runnable action) {
            network.getEventLoop().submit(action).syncUninterruptibly();
        }

        @Override
        public void onMessage(NodeId sender, Envelope envelope) {
            messages.add(Map.entry(sender, envelope.message()));
        }

        @Override
        public void onPeerConnected(NodeId peer) {
            connectedPeers.add(peer);
        }

        @Override
        public void onTransferProgress(NodeId peer) {}

        @Override
        public void onPeerDown(NodeId peer) {}
    }
}
