package io.quorate.cluster;

import io.quorate.base.AtomicFiles;
import io.quorate.base.OperationException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.common.FlowStyle;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.Node;

/** Reads and writes the cluster file. docs/reference/configuration.md describes its keys. */
public final class ClusterFile {
    static final String FORMAT_VERSION = "1";

    private ClusterFile() {}

    /** Reads {@code path}, or throws an {@link OperationException} that names the line and the cause. */
    public static ClusterConfig read(Path path) {
        Path file = path.toAbsolutePath().normalize();
        if (!Files.isRegularFile(file)) {
            throw OperationException.ofInvalidInput(
                    "cluster file " + file + (Files.exists(file) ? " is not a regular file" : " does not exist"));
        }
        try (InputStream input = Files.newInputStream(file)) {
            return new ClusterFileParser(file)
                    .parseCluster(composeDocument(file, composer -> composer.composeInputStream(input)));
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot read cluster file " + file, e);
        }
    }

    static Node composeDocument(Path file, String text) {
        return composeDocument(file, composer -> composer.composeString(text));
    }

    private static Node composeDocument(Path file, Function<Compose, Optional<Node>> source) {
        try {
            return source.apply(new Compose(LoadSettings.builder().build()))
                    .orElseThrow(() -> YamlMapping.createError(file, 1, "the file is empty, expected 'groups'"));
        } catch (MarkedYamlEngineException e) {
            String context = e.getContextMark().isEmpty()
                    ? ""
                    : " (%s that starts on line %d)".formatted(e.getContext(), YamlMapping.toLine(e.getContextMark()));
            throw YamlMapping.createError(
                    file, YamlMapping.toLine(e.getProblemMark()), "invalid YAML: " + e.getProblem() + context);
        } catch (YamlEngineException e) {
            throw OperationException.ofInvalidInput(file + " is not YAML text in UTF-8: " + e.getMessage());
        }
    }

    /** Replaces {@code config.file()} atomically. Comments in the existing file are not preserved. */
    public static void write(ClusterConfig config) {
        Map<String, Object> root = new LinkedHashMap<>();
        root.put("version", Integer.valueOf(FORMAT_VERSION));
        if (!config.credentialsDirectory().equals(getDefaultCredentialsDirectory(config.file()))) {
            root.put("credentials_directory", config.credentialsDirectory().toString());
        }
        root.put("memory_profile", Names.formatConstant(config.memoryProfile()));
        if (config.nodeMemory() != null) {
            root.put("node_memory", config.nodeMemory().toString());
        }
        if (config.binlogRetentionHours() != ClusterConfig.DEFAULT_BINLOG_RETENTION_HOURS) {
            root.put("binlog_retention_hours", config.binlogRetentionHours());
        }
        if (config.slowQueryMillis() != ClusterConfig.DEFAULT_SLOW_QUERY_MILLIS) {
            root.put("slow_query_milliseconds", config.slowQueryMillis());
        }
        if (config.logRetention() != null) {
            root.put("log_retention", config.logRetention().toString());
        }
        root.put("coordinator_group", config.coordinatorGroup());
        root.put(
                "groups",
                config.groups().stream()
                        .map(group -> describeGroup(config.file(), group))
                        .toList());
        root.put("routers", describeProcesses(config.file(), config.routers()));
        root.put("coordinators", describeProcesses(config.file(), config.coordinators()));
        DumpSettings settings = DumpSettings.builder()
                .setDefaultFlowStyle(FlowStyle.BLOCK)
                .setIndicatorIndent(2)
                .setIndentWithIndicator(true)
                .build();
        AtomicFiles.writePublicFile(config.file(), new Dump(settings).dumpToString(root));
    }

    public static Path getDefaultCredentialsDirectory(Path file) {
        return file.resolveSibling("credentials");
    }

    public static Path getDefaultDataDirectory(Path file, String nodeId) {
        return file.resolveSibling("nodes").resolve(nodeId, "data");
    }

    private static Map<String, Object> describeGroup(Path file, GroupConfig group) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("name", group.name());
        if (group.generation() != null) {
            fields.put("generation", group.generation().toString());
        }
        fields.put("nodes", describeProcesses(file, group.nodes()));
        return fields;
    }

    private static List<Map<String, String>> describeProcesses(Path file, List<? extends ProcessConfig> processes) {
        return processes.stream().map(process -> describeProcess(file, process)).toList();
    }

    private static Map<String, String> describeProcess(Path file, ProcessConfig process) {
        Map<String, String> fields = new LinkedHashMap<>();
        fields.put("id", process.id());
        switch (process) {
            case NodeConfig node -> {
                fields.put("zone", node.zone());
                if (!node.dataDirectory().equals(getDefaultDataDirectory(file, node.id()))) {
                    fields.put("data_directory", node.dataDirectory().toString());
                }
                fields.put("peer_address", node.peerAddress().toString());
                fields.put("sql_address", node.sqlAddress().toString());
            }
            case RouterConfig router -> {
                if (router.zone() != null) {
                    fields.put("zone", router.zone());
                }
                fields.put("write_address", router.writeAddress().toString());
                fields.put("read_address", router.readAddress().toString());
            }
            case CoordinatorConfig coordinator -> {
                if (!CoordinatorConfig.DEFAULT_REBALANCE_AFTER_SECONDS.equals(coordinator.rebalanceAfterSeconds())) {
                    fields.put("rebalance_after_seconds", Objects.toString(coordinator.rebalanceAfterSeconds(), "off"));
                }
            }
        }
        fields.put("http_address", process.httpAddress().toString());
        return fields;
    }
}
