package io.quorate.cli.common;

import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.ClusterFile;
import io.quorate.cluster.LibraryPreloader;
import io.quorate.cluster.admin.Json;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.status.ClusterReport;
import io.quorate.cluster.status.CoordinatorStatus;
import io.quorate.node.replica.EventHistory;
import io.quorate.node.storage.NodeStorage;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Starts the slow steps of {@code status} and {@code node run} before their arguments are parsed
 * (journal/process-start.md). Thread-safe.
 */
public final class CommandPreloader {
    private static volatile CompletableFuture<Optional<ClusterConfig>> preloadedCluster =
            CompletableFuture.completedFuture(Optional.empty());

    private CommandPreloader() {}

    public static void startPreloading(List<String> arguments) {
        if (arguments.indexOf("status") == 0) {
            startReadingCluster(arguments);
            LibraryPreloader.startPreloading(() -> {
                var _ = Json.MAPPER.writerFor(CoordinatorStatus.Request.class);
                var _ = Json.MAPPER.readerFor(NodeStatus.class);
                var _ = Json.MAPPER.readerFor(ClusterReport.class);
            });
        } else if (arguments.indexOf("node") == 0
                && arguments.indexOf("run") == 1
                && !arguments.contains("--print-jvm-options")) {
            startReadingCluster(arguments);
            LibraryPreloader.startPreloading(
                    NodeStorage::loadLibraries, () -> Json.MAPPER.readerFor(EventHistory.SavedEvents.class));
        }
    }

    /**
     * Returns the preloaded content of {@code file}, or reads it if another file was preloaded or the preloading
     * failed.
     */
    static ClusterConfig readCluster(Path file) {
        return preloadedCluster
                .join()
                .filter(cluster -> cluster.file().equals(file.toAbsolutePath().normalize()))
                .orElseGet(() -> ClusterFile.read(file));
    }

    private static void startReadingCluster(List<String> arguments) {
        int valueIndex = arguments.indexOf("--cluster") + 1;
        String file = valueIndex > 0 && valueIndex < arguments.size()
                ? arguments.get(valueIndex)
                : System.getenv("QUORATE_CLUSTER");
        if (file != null) {
            preloadedCluster = CompletableFuture.supplyAsync(() -> Optional.of(ClusterFile.read(Path.of(file))))
                    .exceptionally(_ -> Optional.empty());
        }
    }
}
