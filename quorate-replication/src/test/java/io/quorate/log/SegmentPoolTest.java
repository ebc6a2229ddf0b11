package io.quorate.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.quorate.platform.BlockDevices.Journal;
import io.quorate.platform.FileAllocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
final class SegmentPoolTest {
    private static final int SEGMENT_BYTES = 1 << 20;

    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({
        "6.8.0-45-generic, PRESENT, 16, true",
        "6.8.0-45-generic, PRESENT, 256, false",
        "6.8.0-45-generic, ABSENT, 16, true",
        "6.8.0-45-generic, ABSENT, 256, true",
        "6.8.0-45-generic, UNKNOWN, 256, true",
        "unrecognized, ABSENT, 256, true",
        "7.0.0, ABSENT, 16, false",
        "10.1, ABSENT, 16, false",
        "7.0.0, PRESENT, 16, true",
        "7.0.0, UNKNOWN, 16, true",
        "7.0.0, UNKNOWN, 256, false"
    })
    void writesZerosUnlessAnAllocationIsDurableAndCheaper(
            String kernelRelease, Journal journal, int kibibytesPerSync, boolean expectsZeros) throws IOException {
        assumeTrue(FileAllocation.tryAllocate(Files.createFile(directory.resolve("probe")), 1), "no fallocate");

        long writtenBytes =
                measurePrewrittenBytes(SegmentAllocation.selectForHost(kernelRelease, journal), kibibytesPerSync << 10);

        if (expectsZeros) {
            assertThat(writtenBytes).isGreaterThanOrEqualTo(SEGMENT_BYTES);
        } else {
            assertThat(writtenBytes).isLessThan(SEGMENT_BYTES / 2);
        }
    }

    private long measurePrewrittenBytes(SegmentAllocation allocation, int bytesPerSync) throws IOException {
        Path poolDirectory = Files.createDirectory(directory.resolve("pool"));
        try (SegmentPool pool =
                new SegmentPool(FileOpener.DEFAULT, poolDirectory, SEGMENT_BYTES, allocation, InodeWriter.NONE)) {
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
