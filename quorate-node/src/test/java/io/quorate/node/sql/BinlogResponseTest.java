package io.quorate.node.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BinlogResponseTest {
    private static final int PART_BYTES = ResponseWriter.PART_BYTES;

    @Test
    void keepsTheBytesOfAStalledClientInOrderWithoutWaiting() {
        Channel channel = new EmbeddedChannel();
        ChannelPromise write = new DefaultChannelPromise(channel, GlobalEventExecutor.INSTANCE);
        ByteArrayOutputStream sent = new ByteArrayOutputStream();
        BinlogResponse response = new BinlogResponse(
                null,
                new ResponseTarget() {
                    @Override
                    public ChannelFuture sendPart(byte[] bytes, boolean startsPacket) {
                        sent.writeBytes(bytes);
                        return write;
                    }

                    @Override
                    public void completeResponse(Completion completion) {}
                },
                channel);
        byte[] bytes = new byte[4 * PART_BYTES];
        new Random(1).nextBytes(bytes);

        response.sendPackets(Arrays.copyOfRange(bytes, 0, 2 * PART_BYTES + 5), () -> true);
        response.sendPackets(Arrays.copyOfRange(bytes, 2 * PART_BYTES + 5, 3 * PART_BYTES + 9), () -> true);
        assertThat(sent.size()).isEqualTo(PART_BYTES);

        write.setSuccess();
        response.sendPackets(Arrays.copyOfRange(bytes, 3 * PART_BYTES + 9, bytes.length), () -> false);
        assertThat(sent.toByteArray()).isEqualTo(bytes);
    }

    @Test
    void spillsNothingWithoutDiskSpace() {
        try (SpillFile file = new SpillFile(() -> 2)) {
            assertThat(file.tryAppend(new byte[] {1, 2, 3}, 0)).isFalse();
            assertThat(file.tryAppend(new byte[] {1, 2, 3}, 1)).isTrue();
            assertThat(file.removeBytes(PART_BYTES)).containsExactly(2, 3);
            assertThat(file.isEmpty()).isTrue();
        }
    }
}
