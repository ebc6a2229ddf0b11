package io.quorate.cluster;

import io.quorate.base.OperationException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;

/** A YAML mapping with a fixed set of keys, whose errors name the file and line. */
final class YamlMapping {
    private final Path file;
    private final Node node;
    private final Map<String, Node> values = new HashMap<>();
    private final List<Node> keys = new ArrayList<>();

    YamlMapping(Path file, Node node) {
        this.file = file;
        this.node = node;
        if (!(node instanceof MappingNode mapping)) {
            throw createError(node, "expected 'key: value' pairs");
        }
        for (NodeTuple entry : mapping.getValue()) {
            String key = getScalar("a key", entry.getKeyNode());
            keys.add(entry.getKeyNode());
            if (values.put(key, entry.getValueNode()) != null) {
                throw createError(entry.getKeyNode(), "duplicate key '" + key + "'; a new list item starts with '- '");
            }
        }
    }

    YamlMapping rejectUnknownKeys(List<String> allowedKeys) {
        for (Node keyNode : keys) {
            String key = getScalar("a key", keyNode);
            if (!allowedKeys.contains(key)) {
                throw createError(
                        keyNode, "unknown key '" + key + "', expected one of " + String.join(", ", allowedKeys));
            }
        }
        return this;
    }

    /** Returns the value of {@code key}; {@code parser} rejects it with an IllegalArgumentException. */
    <T> T getValue(String key, Function<String, T> parser) {
        return findValue(key, parser).orElseThrow(() -> createError(node, "missing key '" + key + "'"));
    }

    <T> Optional<T> findValue(String key, Function<String, T> parser) {
        Node value = values.get(key);
        if (value == null) {
            return Optional.empty();
        }
        try {
            return Optional.of(parser.apply(getScalar(key, value)));
        } catch (IllegalArgumentException e) {
            throw createError(value, "invalid " + key + ": " + e.getMessage());
        }
    }

    /** Returns the items of the list {@code key}, or no items if it is absent. */
    List<YamlMapping> getItems(String key, List<String> allowedKeys) {
        Node value = values.get(key);
        if (value == null || value.getTag().equals(Tag.NULL)) {
            return List.of();
        }
        if (!(value instanceof SequenceNode sequence)) {
            throw createError(value, key + " must be a list whose items start with '- '");
        }
        return sequence.getValue().stream()
                .map(item -> new YamlMapping(file, item).rejectUnknownKeys(allowedKeys))
                .toList();
    }

    int getLine(String key) {
        return toLine(values.getOrDefault(key, node).getStartMark());
    }

    OperationException createError(String key, String cause) {
        return createError(file, getLine(key), cause);
    }

    private OperationException createError(Node location, String cause) {
        return createError(file, toLine(location.getStartMark()), cause);
    }

    static OperationException createError(Path file, int line, String cause) {
        return OperationException.ofInvalidInput("%s, line %d: %s".formatted(file, line, cause));
    }

    static int toLine(Optional<Mark> mark) {
        return mark.map(Mark::getLine).orElse(0) + 1;
    }

    private String getScalar(String description, Node value) {
        if (!(value instanceof ScalarNode scalar)) {
            throw createError(value, description + " must be a single value, not a list or mapping");
        }
        if (scalar.getTag().equals(Tag.NULL) || scalar.getValue().isBlank()) {
            throw createError(value, description + " has no value");
        }
        return scalar.getValue();
    }
}
