package io.quorate.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.platform.NativeMemory;
import io.quorate.store.StoreOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeMemoryTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "1024, 1024, 512",
        "2048, 1536, 768",
        "4096, 2048, 1024",
        "8192, 4096, 1024",
        "16384, 8192, 2048",
        "32768, 16384, 4096",
        "262144, 131072, 4096"
    })
    void dividesAShareOfTheMachine(long shareMib, long expectedBaseMib, long expectedHeapMib) {
        NodeMemory memory = NodeMemory.forShare(shareMib << 20);
        StoreOptions store = StoreOptions.forMemory(memory.getStoreBytes());

        assertThat(memory.budgetBytes() >> 20).isEqualTo(shareMib);
        assertThat(memory.baseBytes() >> 20).isEqualTo(expectedBaseMib);
        assertThat(memory.getHeapBytes() >> 20).isEqualTo(expectedHeapMib);
        assertThat(memory.getHeapBytes()
                        + store.rowCacheBytes()
                        + store.blockCacheBytes()
                        + store.writeBufferBytes()
                        + store.keyFilterBytes())
                .isBetween(memory.baseBytes() * 6 / 10, memory.baseBytes() * 8 / 10);
    }

    @ParameterizedTest
    @CsvSource({"1024, 160, 320", "2048, 320, 640", "16384, 640, 960", "262144, 1280, 1600"})
    void onlyTheYoungGenerationEnlargesTheInitialHeap(long budgetMib, long expectedYoungMib, long expectedInitialMib) {
        NodeMemory memory = new NodeMemory(budgetMib << 20);

        assertThat(memory.getYoungGenerationBytes() >> 20).isEqualTo(expectedYoungMib);
        assertThat(memory.getInitialHeapBytes() >> 20).isEqualTo(expectedInitialMib);
    }

    @Test
    void dividesTheMachineAmongTheNodesOfAHost() throws IOException {
        assertThat(readMemory("")).isEqualTo(NodeMemory.forShare(NativeMemory.getMachineBytes() / 2));
    }

    @Test
    void usesTheConfiguredBudget() throws IOException {
        assertThat(readMemory("node_memory: 3GiB").budgetBytes()).isEqualTo(3L << 30);
    }

    @Test
    void refusesBudgetsThatCannotHold() {
        assertThatThrownBy(() -> readMemory("node_memory: 512MiB"))
                .hasMessageContainingAll("node_memory", "at least 1GiB");
        assertThatThrownBy(() -> readMemory("node_memory: 2GiB\nmemory_profile: small"))
                .hasMessageContainingAll("node_memory", "fixed sizes");
    }

    /** Two of the three nodes are on the first node's host. */
    private NodeMemory readMemory(String settings) throws IOException {
        StringBuilder text = new StringBuilder(settings + "\nversion: 1\ngroups:\n- name: g1\n  nodes:\n");
        for (int number = 0; number < 3; number++) {
            text.append(
                    "  - {id: n%1$d, zone: z%1$d, peer_address: 'h%2$d:100%1$d', sql_address: 'h%2$d:200%1$d', http_address: 'h%2$d:300%1$d'}\n"
                            .formatted(number, number / 2));
        }
        Path file = Files.writeString(directory.resolve("cluster.yaml"), text);
        ClusterFile.write(ClusterFile.read(file));
        ClusterConfig cluster = ClusterFile.read(file);
        return NodeMemory.forNode(cluster.getNode("n0"), cluster);
    }
}
