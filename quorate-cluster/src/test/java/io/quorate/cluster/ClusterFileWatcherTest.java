package io.quorate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFileWatcherTest {
    private static final String CONTENT = """
            groups:
              - name: g1
                generation: %d-00000000000000a1
                nodes: [{id: n1, zone: a, peer_address: 'h:1', sql_address: 'h:2', http_address: 'h:3'}]
            """;

    private static void writeFile(Path file, String content) throws IOException {
        Files.setLastModifiedTime(Files.writeString(file, content), FileTime.fromMillis(1_000_000));
    }

    @Test
    void readsCopyThatCompletesWithinOneModificationTime(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("cluster.yaml");
        writeFile(file, CONTENT.formatted(1));
        ClusterFileWatcher watcher = new ClusterFileWatcher(ClusterFile.read(file));
        writeFile(file, "");
        assertThat(watcher.readConfig().getGroup("g1").generation()).hasToString("1-00000000000000a1");

        writeFile(file, CONTENT.formatted(2));

        assertThat(watcher.readConfig().getGroup("g1").generation()).hasToString("2-00000000000000a1");
    }
}
