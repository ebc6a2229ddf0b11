package io.quorate.workload.group;

import io.quorate.base.OperationException;
import io.quorate.base.Parallel;
import io.quorate.cluster.local.LocalCluster;
import io.quorate.platform.Directories;
import io.quorate.workload.Timing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Injects faults into the nodes of one group of a local cluster. Thread-safe. */
public final class FaultInjector {
    private static final String LOG_DIRECTORY = "log";
    private static final String TABLES_DIRECTORY = "tables";
    /** Above the size of a heartbeat, and below that of an append message with a few rows. */
    private static final int LARGE_MESSAGE_BYTES = 100;

    private final LocalCluster cluster;
    private final GroupAdmin admin;
    private boolean closed;

    FaultInjector(LocalCluster cluster, GroupAdmin admin) {
        this.cluster = cluster;
        this.admin = admin;
    }

    /** Sends SIGKILL and waits for the exit. */
    public void killNode(String nodeId) {
        cluster.getProcess(nodeId).kill();
    }

    /** Starts the node unless it is running, and returns without waiting for it to serve. */
    public synchronized void startNode(String nodeId) {
        if (!closed) {
            cluster.getProcess(nodeId).start();
        }
    }

    public boolean isRunning(String nodeId) {
        return cluster.getProcess(nodeId).isRunning();
    }

    public void pauseNode(String nodeId) {
        cluster.getProcess(nodeId).pause();
    }

    public void resumeNode(String nodeId) {
        cluster.getProcess(nodeId).resume();
    }

    /** Drops all peer messages between {@code nodeIds} and the other nodes. Clients still reach every node. */
    public void isolateNodes(List<String> nodeIds) {
        List<String> others = admin.listNodeIds().stream()
                .filter(nodeId -> !nodeIds.contains(nodeId))
                .toList();
        runOnRunningNodes(
                admin.listNodeIds(), nodeId -> admin.blockPeers(nodeId, nodeIds.contains(nodeId) ? others : nodeIds));
    }

    /** Drops the peer messages from {@code senders} to {@code receivers}, in that direction only. */
    public void dropMessages(List<String> senders, List<String> receivers) {
        runOnRunningNodes(receivers, nodeId -> admin.blockPeers(nodeId, senders));
    }

    /** Like {@link #dropMessages}, but heartbeats and other small messages pass. */
    public void dropLargeMessages(List<String> senders, List<String> receivers) {
        runOnRunningNodes(receivers, nodeId -> admin.blockPeers(nodeId, senders, LARGE_MESSAGE_BYTES));
    }

    public void healNetwork() {
        dropMessages(List.of(), admin.listNodeIds());
    }

    /** Copies the data directory of a running node, which is paused meanwhile, as a disk snapshot would. */
    public void saveDisk(String nodeId) {
        Path source = getDataDirectory(nodeId);
        Path copy = getSavedDirectory(nodeId);
        pauseNode(nodeId);
        try {
            // A thread that is inside a system call may still rename or delete a file after SIGSTOP has been sent.
            Timing.sleep(Duration.ofMillis(100));
            Directories.deleteRecursively(copy);
            Directories.copyRecursively(source, copy);
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot copy " + source, e);
        } finally {
            resumeNode(nodeId);
        }
    }

    /** Kills the node and gives it the data directory that {@link #saveDisk} copied. */
    public void restoreDisk(String nodeId) {
        eraseDisk(nodeId);
        try {
            Files.move(getSavedDirectory(nodeId), getDataDirectory(nodeId));
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot restore the data directory of " + nodeId, e);
        }
    }

    /** Like {@link #restoreDisk}, for the tables only. */
    public void restoreTables(String nodeId) {
        killNode(nodeId);
        Path tables = getDataDirectory(nodeId).resolve(TABLES_DIRECTORY);
        Directories.deleteRecursively(tables);
        try {
            Files.move(getSavedDirectory(nodeId).resolve(TABLES_DIRECTORY), tables);
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot restore the tables of " + nodeId, e);
        }
    }

    /** Kills the node and deletes its data directory. */
    public void eraseDisk(String nodeId) {
        killNode(nodeId);
        Directories.deleteRecursively(getDataDirectory(nodeId));
    }

    /** Kills the node and deletes its disk witness, as a reboot does. */
    public void deleteWitness(String nodeId) {
        killNode(nodeId);
        Directories.deleteRecursively(cluster.getWitnessDirectory(nodeId));
    }

    /** Kills the node and inverts one byte in each of its log segments. */
    public void damageLog(String nodeId, RandomGenerator random) {
        killNode(nodeId);
        try {
            getLogSegments(nodeId).invertBytes(random);
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot damage the log of " + nodeId, e);
        }
    }

    /** Runs {@code writes}, kills the node, tears the end of what it has logged meanwhile and deletes its witness. */
    public void tearLogTail(String nodeId, RandomGenerator random, Runnable writes) {
        try {
            getLogSegments(nodeId).tearLastWrite(random, () -> {
                writes.run();
                deleteWitness(nodeId);
            });
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot tear the log of " + nodeId, e);
        }
    }

    /** Ignores later starts, so that none can race with the destruction of the cluster. */
    synchronized void close() {
        closed = true;
    }

    private LogSegments getLogSegments(String nodeId) {
        return new LogSegments(getDataDirectory(nodeId).resolve(LOG_DIRECTORY));
    }

    private void runOnRunningNodes(List<String> nodeIds, Consumer<String> action) {
        Parallel.runAll(nodeIds.stream().filter(this::isRunning).toList(), nodeIds.size(), action);
    }

    private Path getDataDirectory(String nodeId) {
        return admin.getNode(nodeId).dataDirectory();
    }

    private Path getSavedDirectory(String nodeId) {
        return getDataDirectory(nodeId).resolveSibling("saved-data");
    }
}
