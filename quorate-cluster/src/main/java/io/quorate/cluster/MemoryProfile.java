package io.quorate.cluster;

/** Selects the heap, cache and buffer sizes of every node. */
public enum MemoryProfile {
    /** For hundreds of lightly loaded nodes on one machine. */
    SMALL,
    /** For a node with 2 GiB of memory or more. */
    STANDARD
}
