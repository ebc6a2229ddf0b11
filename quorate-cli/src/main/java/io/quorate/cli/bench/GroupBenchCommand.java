package io.quorate.cli.bench;

import io.quorate.base.ByteSize;
import io.quorate.base.OperationException;
import io.quorate.cluster.Address;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.NodeMemory;
import io.quorate.workload.client.GroupEndpoints;
import io.quorate.workload.client.SqlAccount;
import io.quorate.workload.client.SqlEndpoint;
import io.quorate.workload.group.RunningGroup;
import io.quorate.workload.group.SupervisedGroup;
import io.quorate.workload.group.TableFiles;
import io.quorate.workload.group.TargetGroup;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A benchmark of one group: a temporary one, one in {@code --cluster}, or the MySQL servers in {@code --servers}. */
abstract class GroupBenchCommand extends WorkloadCommand {
    @Option(
            names = "--group",
            paramLabel = "GROUP",
            description =
                    "The group in --cluster (default: the first). The tables of its database quorate_bench are replaced.")
    private @Nullable String groupName;

    @Option(names = "--router", description = "Send the load through a router.")
    private boolean throughRouter;

    @Option(
            names = "--servers",
            paramLabel = "HOST:PORT",
            split = ",",
            description =
                    "Address any MySQL-compatible primary and its read-only replicas. The password is read from MYSQL_PWD.")
    private List<String> servers = new ArrayList<>();

    @Option(
            names = "--user",
            paramLabel = "NAME",
            description = "The account on --servers (default: ${DEFAULT-VALUE}).")
    private String user = "root";

    @Option(
            names = "--memory-profile",
            paramLabel = "PROFILE",
            description = "Of a temporary group: ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
    private MemoryProfile memoryProfile = MemoryProfile.STANDARD;

    @Option(
            names = "--node-memory",
            paramLabel = "SIZE",
            description = "The node_memory of a temporary group, such as 1536MiB (default: from the machine).")
    private @Nullable String nodeMemoryText;

    @Option(
            names = "--launcher",
            paramLabel = "FILE",
            description = "The quorate command of another release, which runs the servers of a temporary group.")
    private @Nullable Path launcher;

    @Option(
            names = "--supervised",
            description =
                    "The nodes in --cluster run under 'quorate bench supervise'. Each run ERASES them and creates the group.")
    private boolean supervised;

    final GroupConfig selectGroup() {
        return selectGroup(groupName);
    }

    /** Like {@link #requireTemporaryGroup}, for faults that a supervisor can inject too. */
    final void requireNodeControl(String alternative) {
        if (!supervised) {
            requireTemporaryGroup("pass --supervised, or " + alternative);
        }
    }

    final boolean isThroughRouter() {
        return throughRouter;
    }

    final TargetGroup openGroup() {
        ByteSize nodeMemory = parseNodeMemory();
        checkNodeOptions(nodeMemory);
        if (!servers.isEmpty()) {
            if (throughRouter || supervised || groupName != null) {
                throw OperationException.ofInvalidInput(
                        "--servers cannot be combined with --router, --supervised or --group");
            }
            return new TargetGroup.Servers(new GroupEndpoints(
                    "servers", servers.stream().map(this::createEndpoint).toList(), null));
        }
        RunningGroup runningGroup = findRunningGroup(groupName, throughRouter);
        if (supervised) {
            if (runningGroup == null) {
                throw OperationException.ofInvalidInput("--supervised needs --cluster");
            }
            AgentCommand.startThreadScheduler();
            return SupervisedGroup.recreateGroup(runningGroup, AgentCommand::getAgentAddress, isCold());
        }
        return runningGroup != null
                ? runningGroup
                : startTemporaryGroup(memoryProfile, nodeMemory, launcher, throughRouter, false);
    }

    private @Nullable ByteSize parseNodeMemory() {
        try {
            return nodeMemoryText == null ? null : NodeMemory.parseBudget(nodeMemoryText, memoryProfile);
        } catch (IllegalArgumentException e) {
            throw OperationException.ofInvalidInput("invalid --node-memory: " + e.getMessage());
        }
    }

    /** Refuses, before any work is done, the options that cannot take effect on the target's nodes. */
    private void checkNodeOptions(@Nullable ByteSize nodeMemory) {
        boolean isTemporary = servers.isEmpty() && !hasClusterFile();
        if (launcher != null && !isTemporary) {
            throw OperationException.ofInvalidInput(
                    "--launcher starts only a temporary group; omit --cluster, --servers and QUORATE_CLUSTER, or pass it to 'quorate bench supervise'");
        }
        if (launcher != null && !(Files.isRegularFile(launcher) && Files.isExecutable(launcher))) {
            throw OperationException.ofInvalidInput("--launcher=%s, expected an executable file".formatted(launcher));
        }
        if (!isCold() && nodeMemory == null) {
            return;
        }
        if (!isTemporary && !(supervised && servers.isEmpty())) {
            throw OperationException.ofInvalidInput(
                    "--cold and --node-memory need a temporary or supervised group; omit --cluster, --servers and QUORATE_CLUSTER, or pass --supervised");
        }
        ByteSize configured = isTemporary ? nodeMemory : getCluster().nodeMemory();
        if (nodeMemory != null && !nodeMemory.equals(configured)) {
            throw OperationException.ofInvalidInput(
                    "--node-memory=%s, but supervised nodes use node_memory=%s of %s; change it on every machine"
                            .formatted(
                                    nodeMemory,
                                    Objects.toString(configured, "none"),
                                    getCluster().file()));
        }
        if (configured == null) {
            throw OperationException.ofInvalidInput(
                    "--cold needs %s, or the nodes size their own caches for the whole machine"
                            .formatted(
                                    isTemporary
                                            ? "--node-memory"
                                            : "node_memory in " + getCluster().file()));
        }
        if (isCold() && isTemporary) {
            TableFiles.requireEvictable(getParentDirectory());
        }
    }

    /** Refuses, before any work is done, to inject faults into processes that this command did not start. */
    final void requireTemporaryGroup(String alternative) {
        if (!servers.isEmpty() || hasClusterFile()) {
            throw OperationException.ofInvalidInput(
                    "faults are injected only into a temporary group; omit --cluster, --servers and QUORATE_CLUSTER, or "
                            + alternative);
        }
    }

    private SqlEndpoint createEndpoint(String server) {
        try {
            return new SqlEndpoint(
                    server,
                    Address.parse(server),
                    new SqlAccount(user, System.getenv().getOrDefault("MYSQL_PWD", ""), null));
        } catch (IllegalArgumentException e) {
            throw OperationException.ofInvalidInput("invalid --servers: " + e.getMessage());
        }
    }
}
