package io.quorate.platform;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class DescriptorTableTest {
    private static final String SIZE_PREFIX = "FDSize:";

    @Test
    void growsTableAndKeepsNoDescriptor() throws IOException {
        long limit = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
        long expectedCount = Math.min(DescriptorTable.RESERVED_COUNT, Long.highestOneBit(limit));

        DescriptorTable.reserveEntries();

        assertThat(readTableSize()).isGreaterThanOrEqualTo(expectedCount);
        assertThat(Path.of("/proc/self/fd/" + (expectedCount - 1))).doesNotExist();
    }

    private static long readTableSize() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(SIZE_PREFIX))
                .mapToLong(line ->
                        Long.parseLong(line.substring(SIZE_PREFIX.length()).strip()))
                .findFirst()
                .orElseThrow();
    }
}
