package io.quorate.testing;

import static io.quorate.testing.Polling.TIMEOUT;
import static io.quorate.testing.Polling.waitUntil;

import io.quorate.base.ByteSize;
import io.quorate.base.Deadline;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.ClusterFile;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.local.LaunchOptions;
import io.quorate.cluster.local.LocalCluster;
import io.quorate.cluster.local.LocalProcess;
import io.quorate.cluster.local.LocalTopology;
import io.quorate.cluster.local.PortReservation;
import io.quorate.cluster.security.Credentials;
import io.quorate.workload.group.GroupAdmin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import tools.jackson.databind.JsonNode;

/**
 * A local cluster of real processes with fault injection enabled, for {@code @RegisterExtension} in integration tests.
 *
 * <p>In a static field, the tests of a class share one cluster, whose stopped processes are restarted before each test.
 * In an instance field, each test has its own. The end of each process's log is printed after a failed test.
 */
public final class ClusterFixture
        implements BeforeAllCallback, BeforeEachCallback, AfterEachCallback, AfterAllCallback {
    private final int groupCount;
    /** The processes of earlier versions of the cluster file, which may still run. */
    private final List<LocalProcess> earlierProcesses = new ArrayList<>();

    private final Thread shutdownHook = new Thread(this::destroyCluster);

    private int routerCount;
    private int coordinatorCount;
    private int nodesPerGroup = LocalTopology.NODES_PER_GROUP;
    private boolean automaticStart = true;
    private ByteSize nodeMemory;
    private int binlogRetentionHours = ClusterConfig.DEFAULT_BINLOG_RETENTION_HOURS;
    private List<SeededDefect> defects = List.of();
    private List<String> jvmOptions = List.of();
    private boolean sharedByClass;
    private PortReservation ports;
    private LocalCluster cluster;

    public ClusterFixture(int groupCount) {
        this.groupCount = groupCount;
    }

    public ClusterFixture withRouters(int count) {
        routerCount = count;
        return this;
    }

    public ClusterFixture withCoordinators(int count) {
        coordinatorCount = count;
        return this;
    }

    public ClusterFixture withNodesPerGroup(int count) {
        nodesPerGroup = count;
        return this;
    }

    /** Selects the standard memory profile with this {@code node_memory}. */
    public ClusterFixture withNodeMemory(ByteSize budget) {
        nodeMemory = budget;
        return this;
    }

    public ClusterFixture withBinlogRetentionHours(int hours) {
        binlogRetentionHours = hours;
        return this;
    }

    public ClusterFixture withJvmOptions(String... options) {
        jvmOptions = List.of(options);
        return this;
    }

    public ClusterFixture withDefects(SeededDefect... seededDefects) {
        defects = List.of(seededDefects);
        return this;
    }

    /** Leaves it to each test to start the processes and to create the groups. */
    public ClusterFixture withoutAutomaticStart() {
        automaticStart = false;
        return this;
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    public ClusterConfig getConfig() {
        return cluster.getConfig();
    }

    public LocalProcess getProcess(String id) {
        return cluster.getProcess(id);
    }

    /** Starts a stopped process and waits until its admin API answers. */
    public void startProcess(String id) {
        cluster.startProcess(id, TIMEOUT);
    }

    public GroupAdmin createAdmin(String group) {
        return new GroupAdmin(cluster.getClient(), getConfig().getGroup(group));
    }

    public GroupView readGroup(String group) {
        return cluster.getClient().readGroup(getConfig().getGroup(group));
    }

    /** Returns the id of the primary of {@code group}. */
    public String waitForPrimary(String group) {
        waitUntil(group + " has a primary", () -> readGroup(group).findPrimary().isPresent());
        return cluster.getClient()
                .waitForPrimary(getConfig().getGroup(group), Deadline.after(TIMEOUT))
                .id();
    }

    /** Returns the ids of the members of {@code group} other than its primary, running or not. */
    public List<String> listReplicas(String group) {
        String primary = waitForPrimary(group);
        return readGroup(group).nodes().stream()
                .map(GroupView.NodeView::id)
                .filter(id -> !id.equals(primary))
                .toList();
    }

    /** Waits until every member of {@code group} is verified and serves. */
    public void waitUntilHealthy(String group) {
        waitUntil(group + " is healthy", () -> readGroup(group).isHealthy());
    }

    /** Waits until {@code nodeId} has applied every entry that {@code group} has committed before this call. */
    public void waitUntilApplied(String group, String nodeId) {
        long commitIndex = Polling.waitForValue(
                        group + " has a primary", () -> readGroup(group).findPrimaryStatus(), Optional::isPresent)
                .orElseThrow()
                .commitIndex();
        Polling.waitForValue(
                nodeId + " has applied index=" + commitIndex,
                () -> readGroup(group).listStatuses().stream()
                        .filter(status -> status.id().equals(nodeId))
                        .map(NodeStatus::appliedIndex)
                        .findFirst(),
                appliedIndex -> appliedIndex.orElse(-1L) >= commitIndex);
    }

    /** Returns the value of a metric without labels. */
    public double readMetric(String nodeId, String name) {
        String prefix = name + " ";
        return cluster.getClient()
                .getAdminClient()
                .scrapeMetrics(getConfig().getNode(nodeId).httpAddress(), TIMEOUT)
                .lines()
                .filter(line -> line.startsWith(prefix))
                .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
                .findFirst()
                .orElseThrow();
    }

    /** Connects as {@code admin} with Connector/J. */
    public Connection connectToPrimary(String group) throws SQLException {
        return connectToNode(waitForPrimary(group));
    }

    public Connection connectToNode(String id) throws SQLException {
        return connectToNode(getConfig().getNode(id));
    }

    public Connection connectToNode(NodeConfig node) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:mysql://" + node.sqlAddress() + "/",
                Credentials.ADMIN_USER,
                cluster.getCredentials().adminPassword());
    }

    /** Executes {@code statements} in order on one connection to the primary of {@code group}. */
    public void executeSql(String group, String... statements) throws SQLException {
        try (Connection connection = connectToPrimary(group)) {
            SqlAssertions.executeSql(connection, statements);
        }
    }

    /** Runs {@code quorate ARGUMENTS --cluster FILE}. */
    public CommandResult runCommand(String... arguments) {
        return CommandResult.runCommand(
                appendArgument(arguments, "--cluster=" + getConfig().file()));
    }

    /** Runs a command that must succeed, and returns its JSON output. */
    public JsonNode runJsonCommand(String... arguments) {
        return runCommand(appendArgument(arguments, "--format=json"))
                .assertExitCode(0)
                .parseJson();
    }

    /** Returns one more group on reserved ports that is not in the cluster file, for tests that add groups or nodes. */
    public GroupConfig getSpareGroup() {
        return createTopology(groupCount + 1)
                .createConfig(cluster.getDirectory())
                .groups()
                .getLast();
    }

    /** Rewrites the cluster file with {@code groups} and issues the new certificates, without starting anything. */
    public void replaceGroups(List<GroupConfig> groups) {
        ClusterFile.write(getConfig().withGroups(groups));
        earlierProcesses.addAll(cluster.listProcesses());
        cluster.close();
        cluster = LocalCluster.open(cluster.getDirectory(), LaunchOptions.forTemporaryCluster());
    }

    /** Replaces {@code oldId} in the cluster file, which must have one group, by a node with new addresses. */
    public void replaceNodeConfig(String oldId, String newId) {
        NodeConfig oldNode = getConfig().getNode(oldId);
        NodeConfig spare = getSpareGroup().nodes().getFirst();
        NodeConfig newNode = new NodeConfig(
                newId,
                oldNode.group(),
                oldNode.zone(),
                spare.peerAddress(),
                spare.sqlAddress(),
                spare.httpAddress(),
                spare.dataDirectory());
        replaceGroups(List.of(new GroupConfig(
                oldNode.group(),
                getConfig().listNodes().stream()
                        .map(node -> node.equals(oldNode) ? newNode : node)
                        .toList())));
    }

    /** Three nodes need a zone each. */
    private List<NodeConfig> selectNodes(GroupConfig group) {
        Set<String> zones = new HashSet<>();
        return group.nodes().stream()
                .filter(node -> nodesPerGroup != 3 || zones.add(node.zone()))
                .limit(nodesPerGroup)
                .toList();
    }

    @Override
    public void beforeAll(ExtensionContext context) throws IOException {
        sharedByClass = true;
        createCluster();
        startCluster();
    }

    @Override
    public void beforeEach(ExtensionContext context) throws IOException {
        if (!sharedByClass) {
            createCluster();
        }
        startCluster();
    }

    @Override
    public void afterEach(ExtensionContext context) {
        printLogsAfterFailure(context);
        if (!sharedByClass) {
            closeCluster();
        }
    }

    @Override
    public void afterAll(ExtensionContext context) {
        printLogsAfterFailure(context);
        closeCluster();
    }

    private void createCluster() throws IOException {
        ports = PortReservation.reservePorts(groupCount + 1);
        Path directory = Files.createTempDirectory("quorate-test-");
        ClusterConfig config = createTopology(groupCount).createConfig(directory);
        ClusterFile.write(config.withGroups(config.groups().stream()
                .map(group -> new GroupConfig(group.name(), selectNodes(group)))
                .toList()));
        if (nodeMemory != null) {
            Files.writeString(
                    config.file(),
                    Files.readString(config.file()).replace("memory_profile: small", "node_memory: " + nodeMemory));
        }
        if (binlogRetentionHours != config.binlogRetentionHours()) {
            Files.writeString(
                    config.file(), "binlog_retention_hours: " + binlogRetentionHours + "\n", StandardOpenOption.APPEND);
        }
        LaunchOptions launchOptions = defects.isEmpty()
                ? LaunchOptions.forTemporaryCluster()
                : SeededDefect.createLaunchOptions(defects, directory);
        cluster = LocalCluster.open(directory, launchOptions.withExtraJvmOptions(jvmOptions));
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    private void startCluster() {
        if (automaticStart) {
            cluster.startAll(TIMEOUT);
            getConfig().groups().forEach(group -> waitUntilHealthy(group.name()));
        }
    }

    private LocalTopology createTopology(int totalGroupCount) {
        return new LocalTopology(
                totalGroupCount, routerCount, coordinatorCount, MemoryProfile.SMALL, ports.getLayout());
    }

    private void printLogsAfterFailure(ExtensionContext context) {
        if (cluster != null && context.getExecutionException().isPresent()) {
            for (LocalProcess process : cluster.listProcesses()) {
                String logTail = process.readLogTail();
                System.err.printf("--- %s%n%s%n", process.getLogFile(), logTail);
                // The summary of bin/test repeats these lines.
                logTail.lines()
                        .filter(line -> line.contains(" ERROR ") || !process.isRunning())
                        .filter(line -> !line.startsWith("\t"))
                        .reduce((_, last) -> last)
                        .ifPresent(line -> System.err.printf(
                                "Process %s, running=%b: %s%n",
                                process.getConfig().id(), process.isRunning(), line));
            }
        }
    }

    private void closeCluster() {
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        destroyCluster();
    }

    private void destroyCluster() {
        if (cluster != null) {
            earlierProcesses.forEach(LocalProcess::kill);
            cluster.destroy();
            ports.close();
        }
    }

    private static String[] appendArgument(String[] arguments, String argument) {
        return Stream.concat(Arrays.stream(arguments), Stream.of(argument)).toArray(String[]::new);
    }
}
