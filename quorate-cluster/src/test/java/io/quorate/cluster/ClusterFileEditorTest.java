package io.quorate.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterFileEditorTest {
    private static final GenerationId FIRST = GenerationId.parse("1-00000000000000a1");
    private static final GenerationId SECOND = GenerationId.parse("2-1234567890123457");
    private static final String NODES_1 =
            "[{id: n1, zone: a, peer_address: 'h:1', sql_address: 'h:2', http_address: 'h:3'}]";
    private static final String NODES_2 =
            "[{id: n2, zone: a, peer_address: 'h:4', sql_address: 'h:5', http_address: 'h:6'}]";

    /** The text between {@code <<} and {@code >>} is the expected insertion. */
    private static final String BLOCK_TEMPLATE = """
            # 🐘 Zürich
            groups:
              - name: g1
                nodes: %s

              - name: g2   # keep this
                <<generation: ID
                >>nodes: %s
            """.formatted(NODES_1, NODES_2);

    @TempDir
    Path directory;

    static Stream<String> listTemplates() {
        return Stream.of(
                BLOCK_TEMPLATE,
                BLOCK_TEMPLATE.replace("\n", "\r\n"),
                "\uFEFF" + BLOCK_TEMPLATE,
                "groups:\n- <<generation: ID\n  >>nodes: " + NODES_2 + "\n  name: g2",
                "{\"groups\": [{\"name\": \"g2\", <<\"generation\": \"ID\", >>\"nodes\": " + NODES_2 + "}]}");
    }

    @ParameterizedTest
    @MethodSource("listTemplates")
    void changesOnlyGeneration(String template) throws IOException {
        Path file = writeTemplate(template);

        for (GenerationId generation : new GenerationId[] {FIRST, SECOND}) {
            ClusterFileEditor.writeGeneration(file, "g2", generation);

            assertThat(Files.readString(file))
                    .isEqualTo(template.replaceAll("<<|>>", "").replace("ID", generation.toString()));
            assertThat(ClusterFile.read(file).getGroup("g2").generation()).isEqualTo(generation);
        }
    }

    @Test
    void keepsSymbolicLinkAndMode() throws IOException {
        Path file = writeTemplate(BLOCK_TEMPLATE);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
        Path link = Files.createSymbolicLink(directory.resolve("link.yaml"), file);

        ClusterFileEditor.writeGeneration(link, "g2", FIRST);

        assertThat(link).isSymbolicLink();
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-r-----");
        assertThat(ClusterFile.read(file).getGroup("g2").generation()).isEqualTo(FIRST);
    }

    @Test
    void refusesEditThatWouldChangeAnotherGroup() throws IOException {
        String text = "groups: [{name: g1, generation: &id %s, nodes: %s}, {name: g2, generation: *id, nodes: %s}]"
                .formatted(FIRST, NODES_1, NODES_2);
        Path file = writeTemplate(text);

        assertThatThrownBy(() -> ClusterFileEditor.writeGeneration(file, "g2", SECOND))
                .hasMessageContaining("without changing other values");
        assertThat(file).hasContent(text);
    }

    @Test
    void keepsGenerationWhenFileIsRewritten() throws IOException {
        Path file = writeTemplate(BLOCK_TEMPLATE);
        ClusterFileEditor.writeGeneration(file, "g2", SECOND);

        ClusterFile.write(ClusterFile.read(file));

        assertThat(ClusterFile.read(file).getGroup("g2").generation()).isEqualTo(SECOND);
    }

    @ParameterizedTest
    @ValueSource(strings = {"00000000000000a1", "0-00000000000000a1", "1-a1", "1-GROUP_ID", "1-0000000000000000"})
    void rejectsMalformedGeneration(String value) throws IOException {
        Path file = writeTemplate("groups: [{name: g1, generation: %s, nodes: %s}]".formatted(value, NODES_1));

        assertThatThrownBy(() -> ClusterFile.read(file)).hasMessageContaining("line 1: invalid generation");
    }

    private Path writeTemplate(String template) throws IOException {
        return Files.writeString(directory.resolve("cluster.yaml"), template.replaceAll("(?s)<<.*>>", ""));
    }
}
