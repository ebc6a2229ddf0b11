package io.quorate.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.quorate.base.AtomicFiles;
import io.quorate.base.OperationException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.snakeyaml.engine.v2.common.FlowStyle;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;

/** Changes one value in a cluster file, and keeps all other text. */
public final class ClusterFileEditor {
    private ClusterFileEditor() {}

    /** Atomically sets the {@code generation} of group {@code groupName}, or throws an {@link OperationException}. */
    public static synchronized void writeGeneration(Path file, String groupName, GenerationId generation) {
        try {
            Path target = file.toRealPath();
            if (!Files.isWritable(target)) {
                throw new AccessDeniedException(target.toString());
            }
            // Commands for different groups may run at once, and a rename would replace a lock on the file itself.
            Path lockFile = target.resolveSibling("." + target.getFileName() + ".lock");
            try (FileChannel channel = FileChannel.open(lockFile, CREATE, WRITE);
                    var _ = channel.lock()) {
                AtomicFiles.replaceContent(
                        target, setGeneration(file, Files.readString(target), groupName, generation));
            }
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot write cluster file " + file, e);
        }
    }

    private static String setGeneration(Path file, String text, String groupName, GenerationId generation) {
        Node document = ClusterFile.composeDocument(file, text);
        ClusterConfig config = new ClusterFileParser(file).parseCluster(document);
        GroupConfig group = config.getGroup(groupName);
        SequenceNode groups =
                (SequenceNode) findEntry(document, "groups").orElseThrow().getValueNode();
        MappingNode mapping =
                (MappingNode) groups.getValue().get(config.groups().indexOf(group));
        String edited = findEntry(mapping, "generation")
                .map(entry -> replaceValue(text, (ScalarNode) entry.getValueNode(), generation))
                .orElseGet(() -> insertEntry(text, mapping, generation));
        ClusterConfig expected = config.withGroups(config.groups().stream()
                .map(other -> other.equals(group) ? new GroupConfig(groupName, group.nodes(), generation) : other)
                .toList());
        // An alias, for one, would let the edit change another value too.
        if (!new ClusterFileParser(file)
                .parseCluster(ClusterFile.composeDocument(file, edited))
                .equals(expected)) {
            throw OperationException.ofFailure(
                    "cannot edit the YAML of group %s in %s without changing other values".formatted(groupName, file));
        }
        return edited;
    }

    private static String replaceValue(String text, ScalarNode value, GenerationId generation) {
        int start = toOffset(text, value.getStartMark());
        int end = toOffset(text, value.getEndMark());
        return text.substring(0, start)
                + text.substring(start, end).replace(value.getValue(), generation.toString())
                + text.substring(end);
    }

    /** Inserts before the key {@code nodes}, in the style of {@code group}. A JSON file stays JSON. */
    private static String insertEntry(String text, MappingNode group, GenerationId generation) {
        Optional<Mark> mark =
                findEntry(group, "nodes").orElseThrow().getKeyNode().getStartMark();
        String entry = group.getFlowStyle() == FlowStyle.FLOW
                ? "\"generation\": \"%s\", ".formatted(generation)
                : "generation: " + generation + (text.contains("\r\n") ? "\r\n" : "\n")
                        + " ".repeat(mark.orElseThrow().getColumn());
        return new StringBuilder(text).insert(toOffset(text, mark), entry).toString();
    }

    private static Optional<NodeTuple> findEntry(Node mapping, String key) {
        return ((MappingNode) mapping)
                .getValue().stream()
                        .filter(entry ->
                                ((ScalarNode) entry.getKeyNode()).getValue().equals(key))
                        .findAny();
    }

    /** A mark counts code points. */
    private static int toOffset(String text, Optional<Mark> mark) {
        return text.offsetByCodePoints(0, mark.orElseThrow().getIndex());
    }
}
