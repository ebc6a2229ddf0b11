package io.quorate.cluster;

import io.quorate.base.ByteSize;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.snakeyaml.engine.v2.nodes.Node;

/** Converts the YAML tree of one cluster file to a validated {@link ClusterConfig}. */
final class ClusterFileParser {
    private static final List<String> ROOT_KEYS = List.of(
            "version",
            "credentials_directory",
            "memory_profile",
            "node_memory",
            "log_retention",
            "binlog_retention_hours",
            "slow_query_milliseconds",
            "coordinator_group",
            "groups",
            "routers",
            "coordinators");
    private static final List<String> GROUP_KEYS = List.of("name", "generation", "nodes");
    private static final List<String> NODE_KEYS =
            List.of("id", "zone", "peer_address", "sql_address", "http_address", "data_directory");
    private static final List<String> ROUTER_KEYS =
            List.of("id", "zone", "write_address", "read_address", "http_address");
    private static final List<String> COORDINATOR_KEYS = List.of("id", "http_address", "rebalance_after_seconds");

    private final Path file;
    /** Maps the description of each value that must be unique to the line of its first use. */
    private final Map<String, Integer> firstLines = new HashMap<>();

    ClusterFileParser(Path file) {
        this.file = file;
    }

    ClusterConfig parseCluster(Node document) {
        YamlMapping root = new YamlMapping(file, document);
        String version = root.findValue("version", String::strip).orElse(ClusterFile.FORMAT_VERSION);
        if (!version.equals(ClusterFile.FORMAT_VERSION)) {
            throw root.createError(
                    "version",
                    "version=%s is not supported, expected version=%s; a newer file needs a newer release"
                            .formatted(version, ClusterFile.FORMAT_VERSION));
        }
        root.rejectUnknownKeys(ROOT_KEYS);
        List<GroupConfig> groups = root.getItems("groups", GROUP_KEYS).stream()
                .map(this::parseGroup)
                .toList();
        if (groups.isEmpty()) {
            throw root.createError("groups", "expected at least one item under 'groups'");
        }
        String coordinatorGroup = root.findValue("coordinator_group", Names::validateName)
                .orElse(groups.getFirst().name());
        if (groups.stream().noneMatch(group -> group.name().equals(coordinatorGroup))) {
            throw root.createError(
                    "coordinator_group", "coordinator_group '" + coordinatorGroup + "' is not under 'groups'");
        }
        MemoryProfile profile = root.findValue("memory_profile", ClusterFileParser::parseMemoryProfile)
                .orElse(MemoryProfile.STANDARD);
        return new ClusterConfig(
                file,
                root.findValue("credentials_directory", this::resolvePath)
                        .orElse(ClusterFile.getDefaultCredentialsDirectory(file)),
                profile,
                root.findValue("node_memory", text -> NodeMemory.parseBudget(text, profile))
                        .orElse(null),
                root.findValue("log_retention", ByteSize::parse).orElse(null),
                root.findValue("binlog_retention_hours", ClusterFileParser::parseHours)
                        .orElse(ClusterConfig.DEFAULT_BINLOG_RETENTION_HOURS),
                root.findValue("slow_query_milliseconds", ClusterFileParser::parseMillis)
                        .orElse(ClusterConfig.DEFAULT_SLOW_QUERY_MILLIS),
                coordinatorGroup,
                groups,
                root.getItems("routers", ROUTER_KEYS).stream()
                        .map(this::parseRouter)
                        .toList(),
                root.getItems("coordinators", COORDINATOR_KEYS).stream()
                        .map(this::parseCoordinator)
                        .toList());
    }

    private GroupConfig parseGroup(YamlMapping group) {
        String name = group.getValue("name", Names::validateName);
        if (name.equals("all")) {
            throw group.createError("name", "group name 'all' is reserved for selecting every group");
        }
        requireUnique(group, "name", "group name '" + name + "'");
        List<NodeConfig> nodes = group.getItems("nodes", NODE_KEYS).stream()
                .map(node -> parseNode(name, node))
                .toList();
        if (nodes.isEmpty()) {
            throw group.createError("name", "group '" + name + "' has no items under 'nodes'");
        }
        return new GroupConfig(
                name, nodes, group.findValue("generation", GenerationId::parse).orElse(null));
    }

    private NodeConfig parseNode(String group, YamlMapping node) {
        String id = parseId(node);
        Address peerAddress = parseAddress(node, "peer_address");
        Path dataDirectory = node.findValue("data_directory", this::resolvePath)
                .orElse(ClusterFile.getDefaultDataDirectory(file, id));
        requireUnique(node, "data_directory", "data_directory " + dataDirectory + " on host " + peerAddress.host());
        return new NodeConfig(
                id,
                group,
                node.getValue("zone", Names::validateName),
                peerAddress,
                parseAddress(node, "sql_address"),
                parseAddress(node, "http_address"),
                dataDirectory);
    }

    private RouterConfig parseRouter(YamlMapping router) {
        return new RouterConfig(
                parseId(router),
                router.findValue("zone", Names::validateName).orElse(null),
                parseAddress(router, "write_address"),
                parseAddress(router, "read_address"),
                parseAddress(router, "http_address"));
    }

    private CoordinatorConfig parseCoordinator(YamlMapping coordinator) {
        return new CoordinatorConfig(
                parseId(coordinator),
                parseAddress(coordinator, "http_address"),
                coordinator
                        .findValue("rebalance_after_seconds", ClusterFileParser::parseOptionalSeconds)
                        .orElse(Optional.of(CoordinatorConfig.DEFAULT_REBALANCE_AFTER_SECONDS))
                        .orElse(null));
    }

    private static Optional<Integer> parseOptionalSeconds(String text) {
        if (!text.matches("off|\\d{1,9}")) {
            throw new IllegalArgumentException("'" + text + "', expected a number of seconds or off");
        }
        return text.equals("off") ? Optional.empty() : Optional.of(Integer.valueOf(text));
    }

    private static int parseHours(String text) {
        if (!text.matches("\\d{1,5}")) {
            throw new IllegalArgumentException("'" + text + "', expected a number of hours from 0 to 99999");
        }
        return Integer.parseInt(text);
    }

    private static int parseMillis(String text) {
        if (!text.matches("\\d{1,9}")) {
            throw new IllegalArgumentException("'" + text + "', expected a number of milliseconds from 0 to 999999999");
        }
        return Integer.parseInt(text);
    }

    private String parseId(YamlMapping process) {
        String id = process.getValue("id", Names::validateName);
        requireUnique(process, "id", "id '" + id + "'");
        return id;
    }

    private Address parseAddress(YamlMapping process, String key) {
        Address address = process.getValue(key, Address::parse);
        if (address.host().equals("0.0.0.0") || address.host().equals("::")) {
            throw process.createError(
                    key, key + " " + address + " is a wildcard, expected a host that other processes can connect to");
        }
        requireUnique(process, key, "address " + address);
        return address;
    }

    private void requireUnique(YamlMapping mapping, String key, String description) {
        Integer firstLine = firstLines.putIfAbsent(description, mapping.getLine(key));
        if (firstLine != null) {
            throw mapping.createError(key, description + " is already used on line " + firstLine);
        }
    }

    private Path resolvePath(String text) {
        if (text.startsWith("~")) {
            throw new IllegalArgumentException(
                    "'~' is not expanded in '" + text + "', expected an absolute or relative path");
        }
        return file.resolveSibling(LocalPaths.parsePath(text)).normalize();
    }

    private static MemoryProfile parseMemoryProfile(String text) {
        return Arrays.stream(MemoryProfile.values())
                .filter(profile -> profile.name().equalsIgnoreCase(text))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("'" + text + "', expected standard or small"));
    }
}
