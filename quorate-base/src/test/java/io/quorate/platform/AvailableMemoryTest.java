package io.quorate.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AvailableMemoryTest {
    @TempDir
    Path root;

    private void writeFile(String name, String content) throws IOException {
        Files.createDirectories(root.resolve(name).getParent());
        Files.writeString(root.resolve(name), content + "\n");
    }

    @Test
    void reportsNoLimitWithoutLinuxFiles() {
        assertThat(new AvailableMemory(root).measureBytes()).isEqualTo(AvailableMemory.UNLIMITED);
        assertThat(new AvailableMemory(root).isOvercommitAllowed()).isFalse();
    }

    @Test
    void countsCleanPagesOfVersion1GroupThatIsMountedAsRoot() throws IOException {
        writeFile("proc/meminfo", "MemTotal:  99 kB\nMemAvailable:       10 kB");
        writeFile("proc/self/cgroup", "5:cpu:/other\n4:memory:/docker/abc\n0::/");
        writeFile("sys/fs/cgroup/memory/memory.limit_in_bytes", "2000");
        writeFile("sys/fs/cgroup/memory/memory.usage_in_bytes", "1990");
        writeFile(
                "sys/fs/cgroup/memory/memory.stat",
                "total_shmem 7\ntotal_dirty 30\ntotal_writeback 20\ntotal_inactive_file 300\ntotal_active_file 100");
        AvailableMemory memory = new AvailableMemory(root);
        assertThat(memory.measureBytes()).isEqualTo(360);

        writeFile("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712");
        assertThat(memory.measureBytes()).isEqualTo(10_240);
    }

    @Test
    void usesTightestLimitAmongVersion2Ancestors() throws IOException {
        writeFile("proc/self/cgroup", "0::/slice/node");
        writeFile("sys/fs/cgroup/slice/node/memory.max", "max");
        writeFile("sys/fs/cgroup/slice/node/memory.high", "1000");
        writeFile("sys/fs/cgroup/slice/node/memory.current", "400");
        writeFile("sys/fs/cgroup/slice/memory.max", "5000");
        writeFile("sys/fs/cgroup/slice/memory.current", "1000");
        writeFile("sys/fs/cgroup/slice/memory.stat", "file_dirty 10\ninactive_file 60");
        AvailableMemory memory = new AvailableMemory(root);
        assertThat(memory.measureBytes()).isEqualTo(600);

        writeFile("sys/fs/cgroup/slice/memory.current", "4900");
        assertThat(memory.measureBytes()).isEqualTo(150);
    }
}
