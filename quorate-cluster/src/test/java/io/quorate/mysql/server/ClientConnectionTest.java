package io.quorate.mysql.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.mysql.Command;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PacketWriter;
import io.quorate.mysql.Responses;
import io.quorate.mysql.TestPackets;
import io.quorate.schema.ServerProperties;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClientConnectionTest {
    private static final int MEMORY_LIMIT_BYTES = 100_000;

    private final ListenerLimits limits = new ListenerLimits(2, MEMORY_LIMIT_BYTES);
    private final List<Packet> commands = new ArrayList<>();
    private ClientConnection lastConnection;

    private void startLogin(Handshake handshake) {
        lastConnection = handshake.getConnection();
        handshake.startSession(new CommandHandler() {
            @Override
            public void handleCommand(Packet packet) {
                commands.add(packet);
            }

            @Override
            public void close() {}
        });
        handshake.acceptLogin("");
    }

    private EmbeddedClient connectFrom(InetAddress address) {
        return new EmbeddedClient(address, limits, (handshake, _, _) -> startLogin(handshake));
    }

    private EmbeddedClient connectAndLogIn() {
        EmbeddedClient client = connectFrom(InetAddress.getLoopbackAddress());
        assertThat(client.sendLogin("user", "password", "").getType()).isEqualTo(Responses.OK);
        return client;
    }

    private static void assertClosedWith(EmbeddedClient client, Packet response, ErrorCode expected) {
        assertThat(Responses.readError(response).getCode()).isEqualTo(expected);
        assertThat(client.getChannel().isOpen()).isFalse();
    }

    @Test
    void requiresTlsFromNonLoopbackAddress() {
        EmbeddedClient client = connectFrom(InetAddress.ofLiteral("192.0.2.1"));
        assertClosedWith(client, client.sendLogin("user", "password", ""), ErrorCode.SECURE_TRANSPORT_REQUIRED);
        assertThat(lastConnection).isNull();
    }

    @Test
    void refusesConnectionsAboveLimitUntilOneCloses() {
        EmbeddedClient first = connectAndLogIn();
        connectAndLogIn();
        EmbeddedClient third = connectFrom(InetAddress.getLoopbackAddress());
        assertClosedWith(third, third.pollPacket(), ErrorCode.TOO_MANY_CONNECTIONS);
        first.getChannel().finish();
        assertThat(limits.getConnectionCount()).isEqualTo(1);
    }

    @Test
    void closesConnectionThatDoesNotLogIn() {
        EmbeddedChannel channel = connectFrom(InetAddress.getLoopbackAddress()).getChannel();
        channel.advanceTimeBy(31, TimeUnit.SECONDS);
        channel.runPendingTasks();
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void closesConnectionThatDoesNotFinishChangeOfUser() {
        EmbeddedClient client = connectAndLogIn();
        PacketWriter request = new PacketWriter().writeByte(Command.CHANGE_USER).writeTerminatedString("other");
        client.sendBytes(TestPackets.encodePacket(
                request.writeLengthEncodedString("").writeTerminatedString("").drainBytes()));
        assertThat(client.pollPacket().readBody().readTerminatedString()).isEqualTo("caching_sha2_password");

        client.getChannel().advanceTimeBy(31, TimeUnit.SECONDS);
        client.getChannel().runPendingTasks();
        assertThat(client.getChannel().isOpen()).isFalse();
    }

    @Test
    void refusesLargePacketBeforeLogin() {
        EmbeddedClient client = connectFrom(InetAddress.getLoopbackAddress());
        client.pollPacket();
        client.sendBytes(TestPackets.encodePacket(new byte[20_000]));
        assertClosedWith(client, client.pollPacket(), ErrorCode.PACKET_TOO_LARGE);
    }

    @Test
    void refusesRequestWhileOthersHoldRequestMemory() {
        byte[] request = TestPackets.encodePacket(new byte[MEMORY_LIMIT_BYTES]);
        EmbeddedClient refused = connectAndLogIn();
        EmbeddedClient holder = connectAndLogIn();
        holder.sendBytes(request);
        refused.sendBytes(request);
        assertThat(refused.pollPacket()).isNull();
        refused.getChannel().advanceTimeBy(61, TimeUnit.SECONDS);
        assertClosedWith(refused, refused.pollPacket(), ErrorCode.OUT_OF_RESOURCES);

        // Both finishing a command and closing its connection release its memory.
        lastConnection.finishCommand(new byte[0]);
        holder.sendBytes(request);
        holder.getChannel().finish();
        connectAndLogIn().sendBytes(request);
        assertThat(commands).hasSize(3);
    }

    @Test
    void admitsWaitingRequestOnceMemoryIsReleased() {
        byte[] request = TestPackets.encodePacket(new byte[MEMORY_LIMIT_BYTES]);
        EmbeddedClient waiter = connectAndLogIn();
        connectAndLogIn().sendBytes(request);
        waiter.sendBytes(Arrays.copyOf(request, 10));
        waiter.sendBytes(Arrays.copyOfRange(request, 10, request.length));
        assertThat(commands).hasSize(1);
        assertThat(waiter.getChannel().config().isAutoRead()).isFalse();

        lastConnection.finishCommand(new byte[0]);

        assertThat(waiter.pollPacket()).isNull();
        assertThat(commands).hasSize(2);
        assertThat(waiter.getChannel().config().isAutoRead()).isTrue();
    }

    @Test
    void closesConnectionThatStopsSendingAdmittedRequest() {
        EmbeddedClient client = connectAndLogIn();
        client.sendBytes(Arrays.copyOf(TestPackets.encodePacket(new byte[MEMORY_LIMIT_BYTES]), 10));
        client.getChannel().advanceTimeBy(61, TimeUnit.SECONDS);
        client.getChannel().runPendingTasks();

        assertThat(client.getChannel().isOpen()).isFalse();
    }

    @Test
    void runsPipelinedCommandsInOrderAndStopsReadingMeanwhile() {
        EmbeddedClient client = connectAndLogIn();
        for (byte index = 0; index < 10; index++) {
            client.sendBytes(TestPackets.encodePacket(new byte[] {Command.QUERY, index}));
        }
        assertThat(client.getChannel().config().isAutoRead()).isFalse();
        for (byte index = 0; index < 10; index++) {
            assertThat(commands.getLast().payload()[1]).isEqualTo(index);
            lastConnection.finishCommand(new byte[0]);
        }
        assertThat(client.getChannel().config().isAutoRead()).isTrue();
    }

    @Test
    void keepsPipelinedCommandsAsBytesWithinSharedLimit() {
        byte[] pings = new byte[150_000];
        for (int offset = 0; offset < pings.length; offset += 5) {
            pings[offset] = 1;
            pings[offset + 4] = Command.PING;
        }
        EmbeddedClient holder = connectAndLogIn();
        ClientConnection holderConnection = lastConnection;
        holder.sendBytes(pings);
        EmbeddedClient refused = connectAndLogIn();

        refused.sendBytes(pings);
        for (int count = 0; count < 5; count++) {
            lastConnection.finishCommand(new byte[0]);
        }

        assertThat(refused.getChannel().isOpen()).isFalse();
        assertClosedWith(refused, refused.pollPacket(), ErrorCode.OUT_OF_RESOURCES);
        commands.clear();
        for (int count = 0; count < pings.length / 5; count++) {
            holderConnection.finishCommand(new byte[0]);
        }
        assertThat(commands).hasSize(pings.length / 5 - 1);
        assertThat(holder.getChannel().config().isAutoRead()).isTrue();
        limits.getDeferredInputMemory().reserveMemory(2 * MEMORY_LIMIT_BYTES);
    }

    @Test
    void answersPipelinedCommandsBeforeRefusingLaterPacket() {
        EmbeddedClient client = connectAndLogIn();
        client.sendBytes(TestPackets.encodePacket(new byte[] {Command.QUERY, 1}));
        client.sendBytes(TestPackets.encodePacket(new byte[] {Command.QUERY, 2}));
        client.sendBytes(TestPackets.encodePacket(new byte[ServerProperties.MAX_PACKET_BYTES + 1]));
        client.sendBytes(TestPackets.encodePacket(new byte[] {Command.QUERY, 3}));

        for (int count = 0; count < 2; count++) {
            assertThat(client.pollPacket()).isNull();
            lastConnection.finishCommand(TestPackets.encodePacket(new byte[] {Responses.OK}));
            assertThat(client.pollPacket().getType()).isEqualTo(Responses.OK);
        }

        Packet refusal = client.pollPacket();
        assertThat(refusal.getType()).isEqualTo(Responses.ERROR);
        assertThat(refusal.nextSequenceId()).isEqualTo(6);
        assertThat(client.getChannel().isOpen()).isFalse();
        assertThat(commands).hasSize(2);
    }

    @Test
    void numbersErrorAfterRunningCommandAndNotAfterLaterPacket() {
        EmbeddedClient client = connectAndLogIn();
        client.sendBytes(TestPackets.encodePacket(new byte[] {Command.PING}));
        client.sendBytes(new byte[] {1, 0, 0, 9, Command.PING});

        lastConnection.closeWithError(new SqlException(ErrorCode.OUTCOME_UNKNOWN, "unknown"));

        assertThat(client.pollPacket().nextSequenceId()).isEqualTo(2);
    }

    @Test
    void numbersErrorOfIdleConnectionAsFirstReply() {
        EmbeddedClient client = connectAndLogIn();
        client.sendBytes(TestPackets.encodePacket(new byte[] {Command.QUERY}));
        lastConnection.setReplySequenceId(6);
        lastConnection.finishCommand(new byte[0]);

        lastConnection.closeWithError(new SqlException(ErrorCode.QUERY_INTERRUPTED, "killed"));

        assertThat(client.pollPacket().nextSequenceId()).isEqualTo(2);
    }

    @Test
    void sendsRunningCommandsResponseBeforeClosing() {
        EmbeddedClient client = connectAndLogIn();
        client.sendBytes(TestPackets.encodePacket(new byte[] {Command.PING}));
        lastConnection.closeAfterResponse(Duration.ZERO);
        assertThat(client.pollPacket()).isNull();
        lastConnection.finishCommand(TestPackets.encodePacket(new byte[] {Responses.OK}));
        assertThat(client.pollPacket().getType()).isEqualTo(Responses.OK);
        assertThat(client.getChannel().isOpen()).isFalse();
    }
}
