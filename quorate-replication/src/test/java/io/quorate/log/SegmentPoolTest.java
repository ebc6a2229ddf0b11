package io.quorate.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.quorate.platform.FileAllocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
final class SegmentPoolTest {
    private static final int SEGMENT_BYTES = 1 << 20;

    @TempDir
    private Path directory;

    @Test
    void writesZerosOnlyWhileSyncsAreSmallAndMetadataIsCostly() throws IOException {
        assumeTrue(FileAllocation.tryAllocate(Files.createFile(directory.resolve("probe")), 1), "no fallocate");

        assertThat(measurePrewrittenBytes("small", 16 << 10, false)).isGreaterThanOrEqualTo(SEGMENT_BYTES);
        assertThat(measurePrewrittenBytes("large", 256 << 10, false)).isLessThan(SEGMENT_BYTES / 2);
        assertThat(measurePrewrittenBytes("cheap", 16 << 10, true)).isLessThan(SEGMENT_BYTES / 2);
    }

    private long measurePrewrittenBytes(String name, long bytesPerSync, boolean isMetadataCheap) throws IOException {
        Path poolDirectory = Files.createDirectory(directory.resolve(name));
        try (SegmentPool pool = new SegmentPool(FileOpener.DEFAULT, poolDirectory, SEGMENT_BYTES, isMetadataCheap)) {
            pool.setBytesPerSync(bytesPerSync);
            long startBytes = readThreadWrittenBytes();
            pool.prewriteFile(0);
            long writtenBytes = readThreadWrittenBytes() - startBytes;

            assertThat(SegmentPool.listFiles(poolDirectory))
                    .singleElement()
                    .satisfies(file -> assertThat(file).hasBinaryContent(new byte[SEGMENT_BYTES]));
            return writtenBytes;
        }
    }

    private static long readThreadWrittenBytes() throws IOException {
        return Files.readAllLines(Path.of("/proc/thread-self/io")).stream()
                .filter(line -> line.startsWith("wchar: "))
                .mapToLong(line -> Long.parseLong(line.substring("wchar: ".length())))
                .sum();
    }
}
