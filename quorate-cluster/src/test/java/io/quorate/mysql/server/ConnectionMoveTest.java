package io.quorate.mysql.server;

import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.quorate.cluster.Address;
import io.quorate.cluster.NettyTransport;
import io.quorate.cluster.local.PortReservation;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PacketWriter;
import java.io.IOException;
import java.net.Socket;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A command is the length of its response. The connection tries to move to the other of two event loops after each. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConnectionMoveTest {
    /** Closes the connection while its move is queued. */
    private static final int CLOSING_COMMAND = 0;

    private final EventLoopGroup group = NettyTransport.createEventLoopGroup("test", 2);
    private final EventLoop firstLoop = group.next();
    private final EventLoop secondLoop = group.next();
    private final Set<Thread> commandThreads = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<ClientConnection> accepted = new CompletableFuture<>();
    private final CompletableFuture<Boolean> closedOnEventLoop = new CompletableFuture<>();
    private final PortReservation ports = PortReservation.reservePorts(1);
    private Socket client;

    private final class MovingHandler implements CommandHandler {
        private final ClientConnection connection;

        MovingHandler(ClientConnection connection) {
            this.connection = connection;
            accepted.complete(connection);
        }

        @Override
        public void handleCommand(Packet packet) {
            commandThreads.add(Thread.currentThread());
            int command = packet.readBody().readInt();
            connection.finishCommand(new byte[command]);
            connection.moveIfIdle(firstLoop.inEventLoop() ? secondLoop : firstLoop, () -> true);
            if (command == CLOSING_COMMAND) {
                connection.close();
            }
        }

        @Override
        public void close() {
            closedOnEventLoop.complete(connection.getChannel().eventLoop().inEventLoop());
        }
    }

    @BeforeEach
    void connectClient() throws IOException {
        Address address = Address.ofLoopback(ports.getLayout().nodeBasePort());
        NettyTransport.bindListener(
                new ServerBootstrap().group(group).childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(new ClientConnection(
                                        channel, "test", ListenerLimits.fromHeapSize(), MovingHandler::new));
                    }
                }),
                address);
        client = new Socket(address.host(), address.port());
    }

    @AfterEach
    void stopEventLoops() throws IOException {
        client.close();
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        ports.close();
    }

    @Test
    void answersPipelinedCommandsWhoseResponsesExceedTheSocketBuffer() throws IOException {
        Random random = new Random(1);
        for (int round = 0; round < 200; round++) {
            int secondLength = round % 50 == 0 ? 8 << 20 : 1 + random.nextInt(1000);
            sendCommands(1, secondLength);
            client.getInputStream().skipNBytes(1L + secondLength);
        }

        assertThat(commandThreads).hasSize(2);
    }

    @Test
    void releasesSessionThatIsClosedBeforeItsMove() throws IOException {
        sendCommands(CLOSING_COMMAND);

        assertThat(closedOnEventLoop.join()).isTrue();
    }

    @Test
    void releasesSessionThatItsNewLoopClosesBeforeRegisteringIt() throws IOException {
        ClientConnection connection = accepted.join();
        EventLoop source = connection.getChannel().eventLoop();
        EventLoop target = source.equals(firstLoop) ? secondLoop : firstLoop;
        CompletableFuture<Boolean> registrationQueued = new CompletableFuture<>();
        target.execute(() -> {
            registrationQueued.join();
            connection.close();
        });

        sendCommands(1);
        waitUntil(
                "the connection has left its loop",
                () -> connection.getChannel().eventLoop().equals(target));
        source.execute(() -> registrationQueued.complete(true));

        assertThat(closedOnEventLoop.join()).isTrue();
    }

    @RepeatedTest(20)
    void runsTasksAndCloseOfOtherThreadOnThePresentLoop() throws IOException {
        ClientConnection connection = accepted.join();
        Channel channel = connection.getChannel();
        for (int round = 0; round < 50; round++) {
            sendCommands(1);
            client.getInputStream().skipNBytes(1);
            assertThat(CompletableFuture.supplyAsync(
                                    () -> channel.isRegistered()
                                            && channel.eventLoop().inEventLoop(),
                                    connection.getExecutor())
                            .join())
                    .isTrue();
        }
        sendCommands(1);
        client.getInputStream().skipNBytes(1);
        connection.close();

        assertThat(closedOnEventLoop.join()).isTrue();
    }

    private void sendCommands(int... commands) throws IOException {
        PacketWriter out = new PacketWriter();
        for (int command : commands) {
            out.setSequenceId(0).beginPacket().writeByte(0).writeInt(command).endPacket();
        }
        client.getOutputStream().write(out.drainBytes());
    }
}
