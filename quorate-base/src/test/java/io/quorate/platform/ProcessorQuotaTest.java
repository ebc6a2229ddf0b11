package io.quorate.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ProcessorQuotaTest {
    @TempDir
    Path root;

    private void writeFile(String name, String content) throws IOException {
        Files.createDirectories(root.resolve(name).getParent());
        Files.writeString(root.resolve(name), content + "\n");
    }

    @Test
    void reportsNoQuotaWithoutLinuxFiles() {
        assertThat(new ProcessorQuota(root).readProcessorCount()).isEqualTo(Double.MAX_VALUE);
    }

    @Test
    void readsLowestQuotaOfSystemdUnitAndItsSlices() throws IOException {
        writeFile("proc/self/cgroup", "0::/system.slice/quorate.slice/node.service");
        writeFile("sys/fs/cgroup/system.slice/cpu.max", "max 100000");
        writeFile("sys/fs/cgroup/system.slice/quorate.slice/cpu.max", "25000 100000");
        writeFile("sys/fs/cgroup/system.slice/quorate.slice/node.service/cpu.max", "50000 100000");

        assertThat(new ProcessorQuota(root).readProcessorCount()).isEqualTo(0.25);
    }

    @Test
    void readsQuotaOfContainerAtTheMountPoint() throws IOException {
        writeFile("proc/self/cgroup", "0::/");
        writeFile("sys/fs/cgroup/cpu.max", "150000 100000");

        assertThat(new ProcessorQuota(root).readProcessorCount()).isEqualTo(1.5);
    }

    @Test
    void readsQuotaOfVersion1() throws IOException {
        writeFile("proc/self/cgroup", "3:cpuset:/other\n2:cpu,cpuacct:/node\n0::/");
        writeFile("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1");
        writeFile("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000");
        writeFile("sys/fs/cgroup/cpu/node/cpu.cfs_quota_us", "5000");
        writeFile("sys/fs/cgroup/cpu/node/cpu.cfs_period_us", "100000");

        assertThat(new ProcessorQuota(root).readProcessorCount()).isEqualTo(0.05);
    }
}
