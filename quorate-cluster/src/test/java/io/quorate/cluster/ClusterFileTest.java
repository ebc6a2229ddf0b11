package io.quorate.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.OperationException;
import io.quorate.cluster.local.LocalTopology;
import io.quorate.cluster.local.PortLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterFileTest {
    private static final String VALID_FILE = """
            version: 1
            groups:
              - name: g1
                nodes:
                  - id: n1
                    zone: a
                    peer_address: db1.example:14000
                    sql_address: 14001
                    http_address: "[::1]:14002"
            routers:
              - id: r1
                write_address: 14900
                read_address: 14901
                http_address: 14902
            """;

    @TempDir
    Path directory;

    private ClusterConfig readText(String text) throws IOException {
        return ClusterFile.read(Files.writeString(directory.resolve("cluster.yaml"), text));
    }

    @Test
    void appliesDefaultsAndBindsBarePortsToLoopback() throws IOException {
        ClusterConfig config = readText(VALID_FILE);

        assertThat(config.getNode("n1"))
                .isEqualTo(new NodeConfig(
                        "n1",
                        "g1",
                        "a",
                        new Address("db1.example", 14000),
                        new Address("127.0.0.1", 14001),
                        new Address("::1", 14002),
                        directory.resolve("nodes/n1/data")));
        assertThat(config.memoryProfile()).isEqualTo(MemoryProfile.STANDARD);
        assertThat(config.coordinatorGroup()).isEqualTo("g1");
        assertThat(config.getRouter(null).id()).isEqualTo("r1");
    }

    @Test
    void keepsSlowQueryThresholdWhenFileIsWritten() throws IOException {
        assertThat(readText(VALID_FILE).slowQueryMillis()).isEqualTo(1000);
        ClusterConfig config = readText(VALID_FILE + "slow_query_milliseconds: 50\n");
        ClusterFile.write(config);
        assertThat(ClusterFile.read(config.file()).slowQueryMillis()).isEqualTo(50);
    }

    @Test
    void readsByteOrderMarkAndWindowsLineEndings() throws IOException {
        assertThat(readText("\uFEFF" + VALID_FILE.replace("\n", "\r\n"))).isEqualTo(readText(VALID_FILE));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            version: 1          | version: 2             | line 1: version=2 is not supported
            version: 1          | memory_profile: huge   | line 1: invalid memory_profile: 'huge'
            version: 1          | coordinator_group: g2  | line 1: coordinator_group 'g2' is not under 'groups'
            version: 1          | slow_query_milliseconds: 1s | line 1: invalid slow_query_milliseconds: '1s'
            name: g1            | name: all              | line 3: group name 'all' is reserved
            id: n1              | id: ../n1              | line 5: invalid id: '../n1' is not a name
            zone: a             | `# no zone`            | line 5: missing key 'zone'
            zone: a             | zones: a               | line 6: unknown key 'zones'
            zone: a             | zone:                  | line 6: zone has no value
            zone: a             | zone: [a, b]           | line 6: zone must be a single value
            zone: a             | id: n2                 | line 6: duplicate key 'id'
            zone: a             | zone: a: b             | line 6: invalid YAML
            db1.example         | 0.0.0.0                | line 7: peer_address 0.0.0.0:14000 is a wildcard
            db1.example:14000   | db1.example            | line 7: invalid peer_address: 'db1.example' is not an address
            14001               | 70000                  | line 8: invalid sql_address: port=70000 is out of range
            id: r1              | id: n1                 | line 11: id 'n1' is already used on line 5
            14901               | 14001                  | line 13: address 127.0.0.1:14001 is already used on line 8
            """)
    void namesLineAndCauseOfMistake(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> readText(VALID_FILE.replace(original, replacement)))
                .isInstanceOf(OperationException.class)
                .hasMessageContaining("cluster.yaml, " + expectedMessage);
    }

    @Test
    void reportsNewerVersionBeforeItsUnknownKeys() {
        assertThatThrownBy(() -> readText("regions: []\nversion: 2\n"))
                .hasMessageContaining("line 2: version=2 is not supported");
    }

    @Test
    void readsBackGeneratedFileOfOneThousandNodes() {
        ClusterConfig config = new LocalTopology(200, 2, 2, MemoryProfile.SMALL, PortLayout.fromBasePort(14_000))
                .createConfig(directory);

        ClusterFile.write(config);

        assertThat(ClusterFile.read(config.file())).isEqualTo(config);
        assertThat(config.getNode("g1-n1").sqlAddress()).hasToString("127.0.0.1:14001");
        assertThat(config.getRouter("r1").writeAddress()).hasToString("127.0.0.1:14900");
    }

    @Test
    void keepsLastValidContentWhileFileIsMalformed() throws IOException {
        ClusterConfig initial = readText(VALID_FILE);
        ClusterFileWatcher watcher = new ClusterFileWatcher(initial);

        Files.setLastModifiedTime(Files.writeString(initial.file(), "groups: ["), FileTime.fromMillis(1_000));
        assertThat(watcher.readConfig()).isEqualTo(initial);

        Files.writeString(initial.file(), VALID_FILE.replace("zone: a", "zone: b"));
        assertThat(watcher.readConfig().getNode("n1").zone()).isEqualTo("b");
    }
}
