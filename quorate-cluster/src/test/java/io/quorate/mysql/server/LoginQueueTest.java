package io.quorate.mysql.server;

import static io.quorate.mysql.server.LoginQueue.MAX_RUNNING_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PacketWriter;
import io.quorate.mysql.Responses;
import io.quorate.mysql.auth.Greeting;
import io.quorate.mysql.auth.LoginRequest;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LoginQueueTest {
    private final EmbeddedChannel clock = new EmbeddedChannel();
    private final LoginQueue queue = new LoginQueue(clock.eventLoop());
    private final ListenerLimits limits = new ListenerLimits(1000, 100_000);
    private List<EmbeddedClient> runningClients;
    private SslContext tlsContext;

    @BeforeEach
    void fillSlots() throws SSLException {
        // No handshake completes, so the context needs no key.
        tlsContext = SslContextBuilder.forClient().sslProvider(SslProvider.JDK).build();
        clock.freezeTime();
        runningClients = connectClients(MAX_RUNNING_COUNT);
    }

    @Test
    void eachCompletedLoginAdmitsTheOldestWaitingClient() {
        List<EmbeddedClient> waiting = connectClients(2);
        assertThat(countGreetings(waiting)).isZero();

        assertThat(runningClients.getLast().sendLogin("user", "password", "").getType())
                .isEqualTo(Responses.OK);

        assertThat(waiting.getLast().pollPacket()).isNull();
        assertThat(waiting.getFirst().sendLogin("user", "password", "").getType())
                .isEqualTo(Responses.OK);
        assertThat(waiting.getLast().pollPacket()).isNotNull();
    }

    @Test
    void closedConnectionsTakeNoSlot() {
        List<EmbeddedClient> waiting = connectClients(3);

        waiting.get(0).getChannel().finishAndReleaseAll();
        runningClients.getFirst().getChannel().finishAndReleaseAll();

        assertThat(waiting.get(1).pollPacket()).isNotNull();
        assertThat(waiting.get(2).pollPacket()).isNull();
    }

    @Test
    void silentClientsDelayOthersOnlyUntilTheTimeoutAndMayStillLogIn() {
        List<EmbeddedClient> waiting = connectClients(MAX_RUNNING_COUNT + 1);

        advanceClock(LoginQueue.SLOT_TIMEOUT);

        assertThat(countGreetings(waiting)).isEqualTo(MAX_RUNNING_COUNT);
        assertThat(runningClients.getFirst().sendLogin("user", "password", "").getType())
                .isEqualTo(Responses.OK);
        assertThat(countGreetings(waiting)).isZero();
    }

    @Test
    void laterPoolGetsSlotsWhileAnEarlierOneStillWaits() {
        List<EmbeddedClient> earlierPool = connectClients(100);
        List<EmbeddedClient> laterPool = connectClients(100);

        advanceClock(LoginQueue.SLOT_TIMEOUT);

        assertThat(countGreetings(earlierPool.subList(0, MAX_RUNNING_COUNT / 2))).isEqualTo(MAX_RUNNING_COUNT / 2);
        assertThat(countGreetings(laterPool)).isPositive();
    }

    @Test
    void tlsHandshakesThatStartAfterTheTimeoutDelayFurtherGreetings() {
        advanceClock(LoginQueue.SLOT_TIMEOUT);
        PacketWriter out = new PacketWriter();
        LoginRequest.create(Greeting.create(1), "user", "password", "").writeTlsRequest(out.setSequenceId(1));
        byte[] tlsRequest = out.drainBytes();
        runningClients.forEach(client -> client.sendBytes(tlsRequest));
        List<EmbeddedClient> waiting = connectClients(1);

        advanceClock(LoginQueue.TLS_SLOT_TIMEOUT.minusMillis(1));
        assertThat(countGreetings(waiting)).isZero();

        advanceClock(Duration.ofMillis(1));
        assertThat(countGreetings(waiting)).isOne();
    }

    @Test
    void clientThatSendsFirstGetsOneGreetingBeforeTheReply() {
        EmbeddedClient client = connectClients(1).getFirst();
        PacketWriter out = new PacketWriter();
        LoginRequest.create(Greeting.create(1), "user", "password", "").writeHandshakeResponse(out.setSequenceId(1));

        client.sendBytes(out.drainBytes());
        runningClients.getFirst().getChannel().finishAndReleaseAll();

        Packet greeting = client.pollPacket();
        assertThat(Greeting.read(greeting).connectionId()).isOne();
        assertThat(client.pollPacket().nextSequenceId()).isEqualTo(3);
        assertThat(client.pollPacket()).isNull();
    }

    private void advanceClock(Duration duration) {
        clock.advanceTimeBy(duration.toNanos(), TimeUnit.NANOSECONDS);
        clock.runScheduledPendingTasks();
    }

    private List<EmbeddedClient> connectClients(int count) {
        return Stream.generate(() -> new EmbeddedClient(
                        InetAddress.getLoopbackAddress(),
                        limits,
                        (handshake, _, _) -> handshake.acceptLogin(""),
                        _ -> queue,
                        () -> tlsContext))
                .limit(count)
                .toList();
    }

    private static long countGreetings(List<EmbeddedClient> clients) {
        return clients.stream().filter(client -> client.pollPacket() != null).count();
    }
}
