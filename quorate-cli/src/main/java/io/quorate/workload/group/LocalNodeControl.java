package io.quorate.workload.group;

import io.quorate.cluster.local.LocalCluster;

/** Controls the nodes of a local cluster. */
record LocalNodeControl(LocalCluster cluster, FaultInjector injector) implements NodeControl {
    @Override
    public void killNode(String nodeId) {
        injector.killNode(nodeId);
    }

    @Override
    public void startNode(String nodeId) {
        injector.startNode(nodeId);
    }

    @Override
    public void eraseDisk(String nodeId) {
        injector.eraseDisk(nodeId);
    }

    @Override
    public TableFiles.Eviction evictTableFiles(String nodeId) {
        return TableFiles.evictFiles(cluster.getConfig().getNode(nodeId).dataDirectory());
    }

    @Override
    public NodeUsage measureUsage(String nodeId) {
        return NodeUsage.measureUsage(
                cluster.getConfig().getNode(nodeId).dataDirectory(),
                cluster.getProcess(nodeId).findHandle());
    }
}
