package io.quorate.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ThreadUsageTest {
    private static final int PAGE_BYTES = 4096;
    private static final int BLOCK_BYTES = 512;

    @Test
    void countsSameBlocksAsProcFileSystem(@TempDir Path directory) throws IOException {
        Path file = Files.write(directory.resolve("page"), new byte[PAGE_BYTES]);
        try (FileChannel channel = FileAccess.DIRECT.openChannel(file);
                Arena arena = Arena.ofConfined()) {
            channel.read(arena.allocate(PAGE_BYTES, PAGE_BYTES).asByteBuffer());
        }

        long earlierCount = ThreadUsage.readInputBlockCount();
        String line = Files.readAllLines(Path.of("/proc/thread-self/io")).stream()
                .filter(candidate -> candidate.startsWith("read_bytes: "))
                .findFirst()
                .orElseThrow();

        assertThat(Long.parseLong(line.substring(line.indexOf(' ') + 1)) / BLOCK_BYTES)
                .isBetween(earlierCount, ThreadUsage.readInputBlockCount());
    }
}
