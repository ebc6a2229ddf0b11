package io.quorate.cluster.admin;

import io.quorate.cluster.ProcessConfig;
import java.util.List;

/** The groups of a cluster, and the routers and coordinators that did not answer at about the same time. */
public record ClusterView(List<GroupView> groups, List<UnreachableProcess> unreachableProcesses) {
    public record UnreachableProcess(ProcessConfig config, String error) {}

    public boolean isReachable(ProcessConfig process) {
        return unreachableProcesses.stream()
                .noneMatch(unreachable -> unreachable.config().equals(process));
    }
}
