package io.quorate.workload.group;

/** Kills, starts and measures the node processes of a group, on this machine or on others. Thread-safe. */
public interface NodeControl {
    /** Sends SIGKILL and waits for the exit. */
    void killNode(String nodeId);

    /** Starts the node unless it is running, and returns without waiting for it to serve. */
    void startNode(String nodeId);

    /** Kills the node and deletes its data directory. */
    void eraseDisk(String nodeId);

    NodeUsage measureUsage(String nodeId);

    /** Removes the node's table files from the page cache once, whether or not it is running. */
    TableFiles.Eviction evictTableFiles(String nodeId);
}
