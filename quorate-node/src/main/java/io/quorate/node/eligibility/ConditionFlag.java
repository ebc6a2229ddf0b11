package io.quorate.node.eligibility;

/** A fact in a {@link NodeCondition}. Only {@link NodeEligibility} gives it a consequence. */
@SuppressWarnings("EnumOrdinal") // The masks are never stored or sent.
public enum ConditionFlag {
    /** The quarantine marker and the stored state of the consistency check have not been read since the start. */
    MARKERS_UNREAD,
    /** The applied state is too old for reads. */
    NOT_CAUGHT_UP,

    /** The disk policy has suspended the node, which receives no writes. */
    DISK_EXHAUSTED,
    /** The disk policy has restricted the node to the replica role. */
    DISK_LOW,

    LOG_WAITING_FOR_SPACE,
    DISK_STALLED,
    /** The node was left out of a cut-over, and stages the writes to that table. */
    WRITES_STAGED,
    /** A write to the tables has failed. */
    APPLY_STOPPED,
    /** Apply waits for a build or for a repair. */
    APPLY_BLOCKED,
    APPLY_QUEUE_FULL,
    WARMING_UP,
    /** The processor or the disk is far slower than a peer's, and the load is not the cause. */
    SLOW,
    /** The node was slow within the last minutes. With a replica's load, it may only appear to have recovered. */
    RECENTLY_SLOW,

    /** A group repair has listed the node for a comparison with the chosen copy. Not updated during a quarantine. */
    COMPARISON_REQUIRED,
    /** The log holds a state that may require such a comparison, and that the node has not evaluated yet. */
    COMPARISON_UNPOLLED,
    /** Another program has opened the tables, and they have not been compared since. */
    OPENED_EXTERNALLY,
    /** The node has installed a snapshot, and its first comparison has not ended. */
    SNAPSHOT_UNCOMPARED,
    /** The primary keeps its role until it has promoted the node that a group repair chose. */
    SUSPENSION_DEFERRED,
    /** An operator is promoting this node by a group repair or a recovery. */
    SUSPENSION_OVERRIDDEN,

    /** A table file is corrupt or unreadable, or rows differ from the majority's. Sampled for a snapshot request. */
    TABLES_DAMAGED,
    /** The node or its primary lists it as not compared with a chosen copy. Sampled for a snapshot request. */
    LISTED_AS_UNCOMPARED;

    /** Returns the bit of this flag in {@link NodeCondition#flags}. */
    public int getMask() {
        return 1 << ordinal();
    }

    /** Returns {@link #getMask} if {@code isSet}, and otherwise 0. */
    public int getMaskIf(boolean isSet) {
        return isSet ? getMask() : 0;
    }
}
