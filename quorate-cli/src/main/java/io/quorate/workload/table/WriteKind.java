package io.quorate.workload.table;

/** The writes that the load sends. */
public enum WriteKind {
    UPDATE_UNINDEXED,
    UPDATE_INDEXED,
    INSERT,
    DELETE
}
