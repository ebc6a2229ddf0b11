package io.quorate.workload.group;

import io.quorate.base.ByteSize;
import io.quorate.base.OperationException;
import io.quorate.base.Parallel;
import io.quorate.cluster.ClusterFile;
import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.ProcessConfig;
import io.quorate.cluster.local.LaunchOptions;
import io.quorate.cluster.local.LocalCluster;
import io.quorate.cluster.local.LocalProcess;
import io.quorate.cluster.local.LocalTopology;
import io.quorate.cluster.local.PortReservation;
import io.quorate.workload.client.GroupEndpoints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Five local node processes in a temporary directory. Closing the group, or the JVM's exit, removes all of it. */
public final class TemporaryGroup implements TargetGroup {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    /**
     * How the group is started.
     *
     * @param nodeMemory null derives it from the machine
     * @param logDirectory receives a copy of each process's log when the group is closed
     */
    public record Options(
            Path parentDirectory,
            MemoryProfile memoryProfile,
            @Nullable ByteSize nodeMemory,
            boolean throughRouter,
            boolean withCoordinator,
            LaunchOptions launchOptions,
            @Nullable Path logDirectory) {}

    private final @Nullable Path logDirectory;
    private final PortReservation ports = PortReservation.reservePorts(1);
    private final LocalCluster cluster;
    private final RunningGroup group;
    private final FaultInjector faultInjector;
    private boolean closed;

    private TemporaryGroup(Path directory, Options options) {
        LocalTopology topology = new LocalTopology(
                1,
                options.throughRouter() ? 1 : 0,
                options.withCoordinator() ? 1 : 0,
                options.memoryProfile(),
                ports.getLayout());
        this.logDirectory = options.logDirectory();
        ClusterFile.write(topology.createConfig(directory).withNodeMemory(options.nodeMemory()));
        this.cluster = LocalCluster.open(directory, options.launchOptions());
        this.group = new RunningGroup(
                cluster.getConfig(),
                cluster.getConfig().groups().getFirst(),
                cluster.getClient(),
                options.throughRouter(),
                false);
        this.faultInjector = new FaultInjector(cluster, group.getAdmin());
    }

    /** Returns when the group is writable. */
    public static TemporaryGroup startGroup(Options options) {
        // The hook waits for the launch, which could otherwise create files or processes after the cleanup.
        CompletableFuture<Optional<TemporaryGroup>> launched = new CompletableFuture<>();
        Thread hook = new Thread(() -> launched.join().ifPresent(TemporaryGroup::close));
        Runtime.getRuntime().addShutdownHook(hook);
        TemporaryGroup group = null;
        try {
            try {
                group = new TemporaryGroup(createDirectory(options.parentDirectory()), options);
                group.launchProcesses();
            } finally {
                launched.complete(Optional.ofNullable(group));
            }
            if (hook.getState() != Thread.State.NEW) {
                throw OperationException.ofFailure("interrupted while starting the group");
            }
            group.cluster.startAll(START_TIMEOUT);
            return group;
        } catch (RuntimeException e) {
            launched.join().ifPresent(TemporaryGroup::close);
            throw e;
        }
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    @Override
    public GroupEndpoints getEndpoints() {
        return group.getEndpoints();
    }

    @Override
    public Optional<GroupAdmin> findAdmin() {
        return group.findAdmin();
    }

    @Override
    public Optional<NodeControl> findNodeControl() {
        return Optional.of(new LocalNodeControl(cluster, faultInjector));
    }

    @Override
    public FaultInjector getFaultInjector() {
        return faultInjector;
    }

    @Override
    public void checkNodeIsRunning(String nodeId) {
        LocalProcess process = cluster.getProcess(nodeId);
        if (!process.isRunning()) {
            throw OperationException.ofFailure(
                    "node %s exited; its log ends with:%n%s".formatted(nodeId, process.readLogTail()));
        }
    }

    @Override
    public Map<String, Duration> readCpuTimes() {
        Map<String, Duration> cpuTimes = new HashMap<>();
        for (LocalProcess process : cluster.listProcesses()) {
            process.findHandle()
                    .flatMap(handle -> handle.info().totalCpuDuration())
                    .ifPresent(time -> cpuTimes.put(process.getConfig().id(), time));
        }
        return cpuTimes;
    }

    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        faultInjector.close();
        try {
            if (logDirectory != null) {
                appendLogs(logDirectory);
            }
        } finally {
            cluster.destroy();
            ports.close();
        }
    }

    private static Path createDirectory(Path parent) {
        try {
            return Files.createTempDirectory(Files.createDirectories(parent), "quorate-");
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot create a directory in " + parent, e);
        }
    }

    private void launchProcesses() {
        List<ProcessConfig> processes = cluster.getConfig().listProcesses();
        Parallel.runAll(processes, processes.size(), process -> cluster.startProcess(process.id(), START_TIMEOUT));
    }

    private void appendLogs(Path directory) {
        try {
            Files.createDirectories(directory);
            for (LocalProcess process : cluster.listProcesses()) {
                Files.write(
                        directory.resolve(process.getConfig().id() + ".log"),
                        Files.readAllBytes(process.getLogFile()),
                        StandardOpenOption.CREATE,
                        StandardOpenOption.APPEND);
            }
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot copy the process logs to " + directory, e);
        }
    }
}
