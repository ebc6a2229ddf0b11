package io.quorate.cli.bench;

import io.quorate.base.OperationException;
import io.quorate.cluster.Address;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.MemoryProfile;
import io.quorate.workload.client.GroupEndpoints;
import io.quorate.workload.client.SqlAccount;
import io.quorate.workload.client.SqlEndpoint;
import io.quorate.workload.group.RunningGroup;
import io.quorate.workload.group.SupervisedGroup;
import io.quorate.workload.group.TargetGroup;
import java.util.ArrayList;
import java.util.List;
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
            return SupervisedGroup.recreateGroup(runningGroup, AgentCommand::getAgentAddress);
        }
        return runningGroup != null ? runningGroup : startTemporaryGroup(memoryProfile, throughRouter, false);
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
