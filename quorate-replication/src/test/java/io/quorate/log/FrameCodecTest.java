package io.quorate.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.replication.LogEntry;
import io.quorate.replication.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FrameCodecTest {
    @Test
    void decodesOrRejectsEveryMutatedBody() {
        Random random = new Random(1);
        ByteBuffer encoded = ByteBuffer.allocate(4096);
        int rejectedCount = 0;
        for (int round = 0; round < 50_000; round++) {
            List<LogEntry> entries = LongStream.rangeClosed(1, random.nextInt(4))
                    .mapToObj(index -> LogHarness.generateEntry(random, index, 8))
                    .toList();
            FrameCodec.encode(
                    random.nextBoolean() ? new Frame.Entries(entries) : new Frame.Header(2, 1, 5, entries),
                    9,
                    0,
                    encoded);
            ByteBuffer body = encoded.slice(FrameCodec.PREFIX_BYTES, encoded.getInt(FrameCodec.LENGTH_OFFSET));
            body.put(random.nextInt(body.limit()), (byte) random.nextInt());
            body.limit(random.nextInt(8) == 0 ? random.nextInt(body.limit()) : body.limit());
            try {
                ByteBuffer reencoded = ByteBuffer.allocate(4096);
                FrameCodec.encode(FrameCodec.decodeBody(body.duplicate()), 9, 0, reencoded);
                assertThat(reencoded.slice(FrameCodec.PREFIX_BYTES, body.limit()))
                        .isEqualTo(body);
            } catch (MalformedDataException _) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(5_000, 45_000);
    }
}
