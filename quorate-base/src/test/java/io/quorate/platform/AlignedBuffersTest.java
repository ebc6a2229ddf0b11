package io.quorate.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AlignedBuffersTest {
    @Test
    void hugePageBuffersAreDistinctAndServeDirectReads(@TempDir Path directory) throws IOException {
        int bufferCount = AlignedBuffers.HUGE_PAGE_BUFFER_COUNT + 1;
        byte[] expected = new byte[bufferCount * AlignedBuffers.BUFFER_BYTES];
        new SplittableRandom(1).nextBytes(expected);
        Path file = Files.write(directory.resolve("data"), expected);

        AlignedBuffers.addHugePageBuffers();
        List<ByteBuffer> buffers = Stream.generate(AlignedBuffers::acquireBuffer)
                .limit(bufferCount)
                .toList();
        try (FileChannel channel = FileAccess.selectDirectIfSupported(file).openChannel(file)) {
            for (ByteBuffer buffer : buffers) {
                assertThat(buffer.alignmentOffset(0, FileAccess.ALIGNMENT_BYTES))
                        .isZero();
                assertThat(channel.read(buffer.limit(AlignedBuffers.BUFFER_BYTES)))
                        .isEqualTo(AlignedBuffers.BUFFER_BYTES);
            }
        }

        ByteBuffer actual = ByteBuffer.allocate(expected.length);
        buffers.forEach(buffer -> actual.put(buffer.flip()));
        buffers.forEach(AlignedBuffers::releaseBuffer);
        assertThat(actual.array()).isEqualTo(expected);
    }
}
