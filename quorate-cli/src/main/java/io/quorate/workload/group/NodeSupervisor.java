package io.quorate.workload.group;

import io.quorate.base.OperationException;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.http.HttpRoutes;
import io.quorate.platform.Directories;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Runs one node as a child process, and lets a benchmark on another machine kill, start, erase and measure it. */
public final class NodeSupervisor implements AutoCloseable {
    static final Endpoint<Empty, Empty> KILL = Endpoint.ofCommand("bench/node/kill", Empty.class, Empty.class);
    static final Endpoint<Empty, Empty> START = Endpoint.ofCommand("bench/node/start", Empty.class, Empty.class);
    static final Endpoint<Empty, Empty> ERASE = Endpoint.ofCommand("bench/node/erase", Empty.class, Empty.class);
    static final Endpoint<Empty, NodeUsage> USAGE = Endpoint.ofQuery("bench/node/usage", Empty.class, NodeUsage.class);
    static final Endpoint<Empty, Empty> CHECK_EVICTION =
            Endpoint.ofQuery("bench/node/check-eviction", Empty.class, Empty.class);

    /** A query, because it changes no data, and a command would open a TLS connection for each call. */
    static final Endpoint<Empty, TableFiles.Eviction> EVICT =
            Endpoint.ofQuery("bench/node/evict", Empty.class, TableFiles.Eviction.class);

    private final Path dataDirectory;
    private final ProcessBuilder launcher;
    private volatile @Nullable Process process;

    /** {@code launcher} must start the node's own process, not a parent of it. */
    public NodeSupervisor(Path dataDirectory, ProcessBuilder launcher, HttpRoutes routes) {
        this.dataDirectory = dataDirectory;
        this.launcher = launcher;
        routes.addAction(KILL, _ -> close());
        routes.addAction(START, _ -> startNode());
        routes.addAction(ERASE, _ -> eraseDisk());
        routes.addAction(CHECK_EVICTION, _ -> TableFiles.requireEvictable(dataDirectory.resolve("tables")));
        routes.addEndpoint(EVICT, _ -> TableFiles.evictFiles(dataDirectory));
        routes.addEndpoint(
                USAGE, _ -> NodeUsage.measureUsage(dataDirectory, findProcess().map(Process::toHandle)));
    }

    public synchronized void startNode() {
        try {
            if (findProcess().isEmpty()) {
                process = launcher.start();
            }
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot run " + launcher.command(), e);
        }
    }

    private synchronized void eraseDisk() {
        close();
        Directories.deleteRecursively(dataDirectory);
    }

    private Optional<Process> findProcess() {
        return Optional.ofNullable(process).filter(Process::isAlive);
    }

    /** Kills the node and waits for its exit. */
    @Override
    public synchronized void close() {
        findProcess().ifPresent(running -> running.destroyForcibly().onExit().join());
    }
}
