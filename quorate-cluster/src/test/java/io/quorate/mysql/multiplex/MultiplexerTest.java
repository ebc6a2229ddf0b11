package io.quorate.mysql.multiplex;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.ByteArrayOutputStream;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two multiplexers on the calling thread, between which the test moves the bytes. */
class MultiplexerTest {
    private final Random random = new Random(1);
    private final List<Receiver> acceptedStreams = new ArrayList<>();
    private final EmbeddedChannel router = new EmbeddedChannel();
    private final EmbeddedChannel node = createAcceptingEnd();
    private final Multiplexer multiplexer = new Multiplexer(router.eventLoop(), Receiver::new);

    /** Collects the input of one stream. */
    private static final class Receiver extends SimpleChannelInboundHandler<ByteBuf> {
        private final ByteArrayOutputStream input = new ByteArrayOutputStream();
        private final Channel stream;

        Receiver(Channel stream) {
            this.stream = stream;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf data) {
            input.writeBytes(ByteBufUtil.getBytes(data));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            assertThat(cause).isInstanceOf(ClosedChannelException.class);
        }
    }

    @Test
    void deliversInterleavedStreamsAcrossArbitraryFragmentation() {
        List<byte[]> expected = IntStream.of(1, 100, 3 * StreamChannel.WINDOW_BYTES + 1)
                .mapToObj(this::createBytes)
                .toList();
        List<ChannelFuture> writes = expected.stream().map(this::openAndWrite).toList();

        exchangeFrames();

        assertThat(writes).allMatch(ChannelFuture::isSuccess);
        assertThat(acceptedStreams)
                .map(receiver -> receiver.input.toByteArray())
                .containsExactlyElementsOf(expected);
    }

    @Test
    void blocksOnlyTheStreamThatDoesNotRead() {
        Channel paused = openAndWrite(new byte[0]).channel();
        exchangeFrames();
        Receiver pausedReceiver = acceptedStreams.getFirst();
        pausedReceiver.stream.config().setAutoRead(false);
        byte[] data = createBytes(4 * StreamChannel.WINDOW_BYTES);

        ChannelFuture blockedWrite = paused.writeAndFlush(Unpooled.wrappedBuffer(data));
        ChannelFuture otherWrite = openAndWrite(data);
        exchangeFrames();

        assertThat(otherWrite.isSuccess()).isTrue();
        assertThat(blockedWrite.isDone()).isFalse();
        assertThat(pausedReceiver.input.size()).isEqualTo(StreamChannel.WINDOW_BYTES);

        pausedReceiver.stream.config().setAutoRead(true);
        exchangeFrames();
        assertThat(pausedReceiver.input.toByteArray()).isEqualTo(data);
    }

    @Test
    void holdsFramesAtBothEndsUntilTheFlushIntervalEnds() {
        router.freezeTime();
        node.freezeTime();
        Channel sender = openAndWrite(new byte[0]).channel();
        multiplexer.setFlushIntervals(1000, 2000);
        exchangeFrames();
        Receiver receiver = acceptedStreams.getFirst();
        Receiver replies = new Receiver(sender);
        sender.pipeline().addFirst(replies);

        var _ = sender.writeAndFlush(Unpooled.wrappedBuffer(createBytes(3)));
        var _ = receiver.stream.writeAndFlush(Unpooled.wrappedBuffer(createBytes(5)));
        exchangeFrames();
        assertThat(List.of(receiver.input.size(), replies.input.size())).containsExactly(0, 0);

        router.advanceTimeBy(1000, TimeUnit.NANOSECONDS);
        exchangeFrames();
        assertThat(List.of(receiver.input.size(), replies.input.size())).containsExactly(3, 0);

        multiplexer.setFlushIntervals(0, 0);
        exchangeFrames();
        assertThat(replies.input.size()).isEqualTo(5);
    }

    @Test
    void raisesTheWindowOfOneStreamOnce() {
        Channel sender = openAndWrite(new byte[0]).channel();
        exchangeFrames();
        Receiver receiver = acceptedStreams.getFirst();
        receiver.stream.config().setAutoRead(false);

        Multiplexer.raiseWindow(receiver.stream, 3 * StreamChannel.WINDOW_BYTES);
        Multiplexer.raiseWindow(receiver.stream, 3 * StreamChannel.WINDOW_BYTES);
        ChannelFuture write = sender.writeAndFlush(Unpooled.wrappedBuffer(createBytes(4 * StreamChannel.WINDOW_BYTES)));
        exchangeFrames();

        assertThat(write.isDone()).isFalse();
        assertThat(receiver.input.size()).isEqualTo(3 * StreamChannel.WINDOW_BYTES);
    }

    @Test
    void closesOneStreamAfterItsDataAndAllWithTheConnection() {
        Channel other = openAndWrite(createBytes(1)).channel();
        openAndWrite(createBytes(10)).addListener(ChannelFutureListener.CLOSE);

        exchangeFrames();

        assertThat(acceptedStreams.getLast().input.size()).isEqualTo(10);
        assertThat(acceptedStreams).map(receiver -> receiver.stream.isOpen()).containsExactly(true, false);

        ChannelFuture pendingWrite =
                other.writeAndFlush(Unpooled.wrappedBuffer(createBytes(StreamChannel.WINDOW_BYTES)));
        router.finishAndReleaseAll();
        assertThat(pendingWrite.cause()).isInstanceOf(ClosedChannelException.class);
    }

    @Test
    void refusesNewerFormatVersion() {
        byte[] frame = TestFrame.ofControl(1, FrameHeader.Type.OPEN, 2).encode();

        assertThatThrownBy(() -> node.writeInbound(Unpooled.wrappedBuffer(frame)))
                .hasMessageContaining("version=2, expected version=1");
    }

    @Test
    void decodesOrRefusesMutatedFrames() {
        ByteArrayOutputStream valid = new ByteArrayOutputStream();
        Stream.of(
                        TestFrame.ofControl(1, FrameHeader.Type.OPEN, 1),
                        TestFrame.ofControl(2, FrameHeader.Type.OPEN, 1),
                        TestFrame.ofData(1, createBytes(9)),
                        TestFrame.ofControl(2, FrameHeader.Type.CREDIT, 100),
                        TestFrame.ofControl(1, FrameHeader.Type.CLOSE, 0))
                .forEach(frame -> valid.writeBytes(frame.encode()));
        int iterationCount = 5_000;
        int refusedCount = 0;
        for (int iteration = 0; iteration < iterationCount; iteration++) {
            byte[] input = valid.toByteArray();
            input[random.nextInt(input.length)] = (byte) random.nextInt(random.nextBoolean() ? 4 : 256);
            EmbeddedChannel connection = createAcceptingEnd();
            try {
                connection.writeInbound(Unpooled.wrappedBuffer(input));
            } catch (CorruptedFrameException | IllegalArgumentException e) {
                refusedCount++;
            }
            connection.finishAndReleaseAll();
        }

        assertThat(refusedCount).isStrictlyBetween(0, iterationCount);
        assertThat(acceptedStreams).noneMatch(receiver -> receiver.stream.isOpen());
    }

    private EmbeddedChannel createAcceptingEnd() {
        EmbeddedChannel connection = new EmbeddedChannel();
        connection.pipeline().addLast(new Multiplexer(connection.eventLoop(), stream -> {
            acceptedStreams.add(new Receiver(stream));
            return acceptedStreams.getLast();
        }));
        return connection;
    }

    private ChannelFuture openAndWrite(byte[] data) {
        return multiplexer.openStream(new Receiver(null)).writeAndFlush(Unpooled.wrappedBuffer(data));
    }

    private byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    /** Moves bytes until neither end sends any. The first call completes the router's login. */
    private void exchangeFrames() {
        if (router.pipeline().context(multiplexer) == null) {
            router.pipeline().addLast(multiplexer);
        }
        int byteCount;
        do {
            byteCount = transferBytes(router, node) + transferBytes(node, router);
        } while (byteCount > 0);
    }

    private int transferBytes(EmbeddedChannel source, EmbeddedChannel destination) {
        source.runPendingTasks();
        int byteCount = 0;
        for (ByteBuf frames; (frames = source.readOutbound()) != null; frames.release()) {
            byteCount += frames.readableBytes();
            while (frames.isReadable()) {
                int fragmentBytes = 1 + random.nextInt(random.nextBoolean() ? 5 : 50_000);
                destination.writeInbound(frames.readRetainedSlice(Math.min(fragmentBytes, frames.readableBytes())));
            }
        }
        return byteCount;
    }
}
