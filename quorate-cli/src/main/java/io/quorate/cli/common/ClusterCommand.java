package io.quorate.cli.common;

import io.quorate.base.OperationException;
import io.quorate.cluster.Address;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.LocalPaths;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.security.Credentials;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that addresses the cluster in {@code --cluster} or {@code QUORATE_CLUSTER}. */
public abstract class ClusterCommand extends BaseCommand implements Callable<Integer> {
    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            defaultValue = "${env:QUORATE_CLUSTER:-}",
            description = "The cluster file (default: QUORATE_CLUSTER).")
    private String clusterFile = "";

    private @Nullable ClusterConfig cluster;
    private @Nullable ClusterClient client;
    private int exitCode;

    protected abstract void runCommand() throws Exception;

    @Override
    public final Integer call() throws Exception {
        try {
            runCommand();
            return exitCode;
        } finally {
            if (client != null) {
                client.close();
            }
        }
    }

    /** Sets the exit code of a command that prints its normal result although it did not succeed. */
    protected final void setFailure(OperationException.Kind kind) {
        exitCode = kind.getExitCode();
    }

    protected final boolean hasClusterFile() {
        return !clusterFile.isEmpty();
    }

    protected final synchronized ClusterConfig getCluster() {
        if (cluster == null) {
            if (!hasClusterFile()) {
                throw OperationException.ofInvalidInput("no cluster file; pass --cluster FILE or set QUORATE_CLUSTER");
            }
            cluster = CommandPreloader.readCluster(parseClusterPath());
        }
        return cluster;
    }

    private Path parseClusterPath() {
        try {
            return LocalPaths.parsePath(clusterFile);
        } catch (IllegalArgumentException e) {
            throw OperationException.ofInvalidInput("invalid cluster file: " + e.getMessage());
        }
    }

    protected final synchronized ClusterClient getClient() {
        if (client == null) {
            client = new ClusterClient(Credentials.read(getCluster()));
        }
        return client;
    }

    /** Calls the process at {@code address}, within {@code --timeout}. */
    protected final <Q, R> R callProcess(Address address, Endpoint<Q, R> endpoint, Q request) {
        return getClient().getAdminClient().call(address, endpoint, request, getTimeout());
    }

    /** Returns the groups in the comma-separated {@code names}; null and {@code all} select every group. */
    protected final List<GroupConfig> selectGroups(@Nullable String names) {
        if (names == null || names.equals("all")) {
            return getCluster().groups();
        }
        return Arrays.stream(names.split(",", -1))
                .map(String::strip)
                .distinct()
                .map(getCluster()::getGroup)
                .toList();
    }
}
