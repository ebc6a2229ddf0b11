package io.quorate.cluster.local;

import io.quorate.base.AtomicFiles;
import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.base.Parallel;
import io.quorate.cluster.Address;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.ClusterFile;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.ProcessConfig;
import io.quorate.cluster.WitnessDirectory;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.GroupCreator;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.ProcessApi;
import io.quorate.cluster.security.Credentials;
import io.quorate.platform.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The processes of a cluster whose files are all in one directory. Thread-safe. Closing it leaves the processes
 * running.
 */
public final class LocalCluster implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final int START_CONCURRENCY =
            Math.max(8, Runtime.getRuntime().availableProcessors());

    private final ClusterConfig config;
    private final Credentials credentials;
    private final ClusterClient client;
    private final Map<String, LocalProcess> processes = new LinkedHashMap<>();

    private LocalCluster(ClusterConfig config, LaunchOptions options) {
        this.config = config;
        credentials = Credentials.initialize(config);
        client = new ClusterClient(credentials);
        config.listProcesses()
                .forEach(process -> processes.put(process.id(), new LocalProcess(config, process, options)));
    }

    /** Writes the cluster file and credentials of a new cluster to {@code directory}, and starts nothing. */
    public static LocalCluster create(Path directory, LocalTopology topology, LaunchOptions options) {
        ClusterConfig config = topology.createConfig(directory);
        if (Files.exists(config.file())) {
            throw OperationException.ofRefusal("cannot create a cluster: " + config.file() + " already exists");
        }
        ClusterFile.write(config);
        return open(directory, options);
    }

    /** Opens the cluster in {@code directory}, and issues certificates for processes that were added to its file. */
    public static LocalCluster open(Path directory, LaunchOptions options) {
        Path file = getClusterFile(directory);
        try {
            // Processes are identified by their directory, so every alias of it must give the same path.
            return new LocalCluster(ClusterFile.read(Files.exists(file) ? file.toRealPath() : file), options);
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot resolve " + file, e);
        }
    }

    public static Path getClusterFile(Path directory) {
        return directory.toAbsolutePath().normalize().resolve("cluster.yaml");
    }

    /** Refuses to continue if another program listens on an address of {@code processes}. */
    public static void requireFreePorts(List<? extends ProcessConfig> processes) {
        for (ProcessConfig process : processes) {
            for (Address address : process.listAddresses()) {
                if (!PortReservation.isBindable(address)) {
                    throw OperationException.ofRefusal(
                            "cannot start %s: address %s is in use or not local; stop the program that uses it, or give a new cluster another --base-port"
                                    .formatted(process.id(), address));
                }
            }
        }
    }

    public ClusterConfig getConfig() {
        return config;
    }

    public Path getDirectory() {
        return Objects.requireNonNull(config.file().getParent());
    }

    public Credentials getCredentials() {
        return credentials;
    }

    public ClusterClient getClient() {
        return client;
    }

    public LocalProcess getProcess(String id) {
        return Objects.requireNonNull(processes.get(config.getProcess(id).id()));
    }

    public List<LocalProcess> listProcesses() {
        return List.copyOf(processes.values());
    }

    /** Returns the directory whose deletion looks like a reboot to the node. */
    public Path getWitnessDirectory(String nodeId) {
        return WitnessDirectory.getNodeDirectory(credentials.clusterId(), nodeId);
    }

    /** Starts every stopped process, creates the groups that are new, and returns when all groups are writable. */
    public void startAll(Duration timeout) {
        Deadline deadline = Deadline.after(timeout);
        Parallel.runAll(processes.keySet(), START_CONCURRENCY, id -> startProcess(id, deadline.getRemaining()));
        Parallel.runAll(config.groups(), START_CONCURRENCY, group -> waitUntilWritable(group, deadline));
    }

    /** Starts process {@code id} unless it is running, and returns when its admin API answers. */
    public void startProcess(String id, Duration timeout) {
        LocalProcess process = getProcess(id);
        process.start();
        boolean settled =
                Deadline.after(timeout).waitUntil(() -> !process.isRunning() || isServing(process), POLL_INTERVAL);
        if (!settled || !process.isRunning()) {
            throw OperationException.ofFailure("%s %s; the end of %s is:%n%s"
                    .formatted(
                            id,
                            settled ? "exited during its start" : "did not answer within " + timeout.toSeconds() + " s",
                            process.getLogFile(),
                            process.readLogTail()));
        }
    }

    public void stopAll() {
        Parallel.runAll(processes.values(), processes.size(), LocalProcess::stop);
    }

    /** Kills every process, and deletes the cluster's directory and disk witnesses. Repeating it has no effect. */
    public synchronized void destroy() {
        Parallel.runAll(processes.values(), processes.size(), LocalProcess::kill);
        Directories.deleteRecursively(getDirectory());
        Directories.deleteRecursively(WitnessDirectory.getClusterDirectory(credentials.clusterId()));
        close();
    }

    @Override
    public void close() {
        client.close();
    }

    private boolean isServing(LocalProcess process) {
        try {
            long pid = client.getAdminClient()
                    .call(process.getConfig().httpAddress(), ProcessApi.IDENTIFY, Empty.INSTANCE, Duration.ofSeconds(5))
                    .pid();
            return process.findHandle().filter(handle -> handle.pid() == pid).isPresent();
        } catch (OperationException e) {
            return false;
        }
    }

    private void waitUntilWritable(GroupConfig group, Deadline deadline) {
        // The marker keeps a group that has lost every data directory from being recreated silently.
        Path createdMarker = getDirectory().resolve("created-groups", group.name());
        if (Files.notExists(createdMarker)) {
            if (client.readGroup(group).listStatuses().stream()
                    .allMatch(status -> status.state() == NodeStatus.State.EMPTY)) {
                GroupCreator.createGroup(client, group, deadline.getRemaining());
            }
            AtomicFiles.writePublicFile(createdMarker, "");
        }
        // Writability is required. Replicas that serve reads are expected by most callers, but one may need a long
        // catch-up.
        deadline.waitUntil(() -> client.readGroup(group).findPrimary().isPresent(), POLL_INTERVAL);
        Deadline.after(deadline.limitTimeout(Duration.ofSeconds(10)))
                .waitUntil(() -> client.readGroup(group).isHealthy(), POLL_INTERVAL);
        client.waitForPrimary(group, deadline);
    }
}
