package io.quorate.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.quorate.platform.BlockDevices.Journal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InodeWriterTest {
    private static final int SEGMENT_BYTES = 2 * DirectIo.BLOCK_BYTES;

    @TempDir
    private Path directory;

    /** The size of the only segment at each call of {@link #recordFileSize}. */
    private final List<Long> fileSizes = new ArrayList<>();

    private void recordFileSize() throws IOException {
        fileSizes.add(Files.size(SegmentPool.listFiles(directory).getFirst()));
    }

    @Test
    void writesInodesAfterEachGrowthOfASegment() throws IOException {
        try (SegmentPool pool = new SegmentPool(
                FileOpener.DEFAULT, directory, SEGMENT_BYTES, SegmentAllocation.NEVER, this::recordFileSize)) {
            pool.prewriteFile(0);
        }
        Segment segment =
                new Segment(SegmentPool.listFiles(directory).getFirst(), 1, new Frame.Header(1, 0, 1, List.of()));

        try (SegmentWriter writer = new SegmentWriter(
                FileOpener.DEFAULT,
                segment,
                0,
                SegmentWriter.Buffers.allocate(),
                new SpaceWaiter(directory),
                this::recordFileSize)) {
            while (writer.getOffset() <= 3 * DirectIo.BLOCK_BYTES) {
                writer.appendFrame(new Frame.End(), FrameCodec.getEncodedSize(new Frame.End()));
                writer.syncFrames();
            }
        }

        assertThat(fileSizes)
                .isEqualTo(LongStream.of(2, 3, 4)
                        .mapToObj(blockCount -> blockCount * DirectIo.BLOCK_BYTES)
                        .toList());
    }

    @Test
    void syncsTheFileSystemOnlyWithoutAJournalBeforeLinux7() throws IOException {
        assertThat(InodeWriter.selectForHost("7.0.0", Journal.ABSENT, directory))
                .isSameAs(InodeWriter.NONE);
        assertThat(InodeWriter.selectForHost("6.1.0", Journal.PRESENT, directory))
                .isSameAs(InodeWriter.NONE);

        InodeWriter.selectForHost("6.1.0", Journal.ABSENT, directory).writeInodes();
        assertThatIOException()
                .isThrownBy(
                        InodeWriter.selectForHost("6.1.0", Journal.ABSENT, directory.resolve("absent"))::writeInodes);
    }
}
