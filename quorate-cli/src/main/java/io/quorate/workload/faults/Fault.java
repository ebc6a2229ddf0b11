package io.quorate.workload.faults;

/** The faults that the fault benchmark injects. {@link FaultRound} implements them. */
public enum Fault {
    KILL_PRIMARY,
    KILL_REPLICA,
    KILL_PRIMARY_AND_REPLICA,
    /** The primary restarts at once and takes part in the promotion that its death caused. */
    RESTART_PRIMARY,
    /** The primary is killed, and so is its successor as soon as that has acknowledged a write. */
    KILL_TWO_PRIMARIES,
    /** The primary is killed while two replicas apply late. */
    KILL_PRIMARY_WITH_APPLY_LAG,
    /** Three nodes are killed, and the group must recover when one of them restarts. */
    KILL_MAJORITY,
    KILL_ALL,
    /** Every node is killed and loses its disk witness, as in a reboot of all machines. */
    DELETE_ALL_WITNESSES,
    DELETE_WITNESS,
    PAUSE_PRIMARY,
    PAUSE_REPLICA,
    /** The primary runs for a few milliseconds between pauses that are too short for a failover, until it is replaced. */
    SLOW_PRIMARY,
    ISOLATE_PRIMARY,
    ISOLATE_PRIMARY_WITH_REPLICA,
    DROP_MESSAGES_FROM_PRIMARY,
    DROP_MESSAGES_TO_PRIMARY,
    /** The primary's heartbeats reach the replicas and its large messages do not, so it must step down by itself. */
    DROP_LARGE_MESSAGES_FROM_PRIMARY,
    /** Two pairs of nodes cannot reach each other, and the fifth node reaches both. */
    PARTIAL_PARTITION,
    /** Two of the three remaining nodes have a longer log of an earlier epoch, which lacks an acknowledged write. */
    LONGER_LOG_OF_EARLIER_EPOCH,
    /** Three primaries in a row are cut off with uncommitted entries, and successive majorities share one node. */
    SUCCESSIVE_UNCOMMITTED_TAILS,
    /** The last sectors that a node wrote to its log are partly undone, and its witness is deleted. */
    TORN_LOG_TAIL,
    /** One byte is inverted in each of a node's log segments. */
    DAMAGED_LOG,
    /** Tables are dropped, created and filled while a replica cannot write table files. It is killed soon after. */
    STALLED_TABLE_FILES,
    /** As {@link #STALLED_TABLE_FILES}, on any node, whose flushes and compactions are only slow. */
    SLOW_TABLE_FILES,
    EMPTY_DISK,
    OLD_DISK,
    /** Of the three nodes that hold some writes, two are killed and the third returns with an older disk. */
    OLD_DISK_IN_MAJORITY,
    /** As {@link #OLD_DISK_IN_MAJORITY}, with the witness deleted too, as when a machine is restored from an image. */
    RESTORED_MACHINE_IN_MAJORITY,
    /** As {@link #OLD_DISK_IN_MAJORITY}, but the node keeps its log, and its tables predate a rebuild from peers. */
    OLD_TABLES_IN_MAJORITY,
    /** Hundreds of further clients write as fast as they can. A write that the primary refuses must have no effect. */
    OVERLOAD,
    SWITCHOVER,
    /** A switchover and a failover are requested while the primary is killed. */
    CONCURRENT_PROMOTIONS,
    /** The migration is throttled and paused while the primary is killed, and then resumed. */
    PAUSE_MIGRATION_AND_KILL_PRIMARY,
    /** As {@link #PAUSE_MIGRATION_AND_KILL_PRIMARY}, but the kill follows the replies, so the controls must survive. */
    KILL_PRIMARY_AFTER_PAUSE,
    /** The migration is cancelled while the primary is killed. */
    CANCEL_AND_KILL_PRIMARY,
    /** A replica has no space for its build until after the cut-over and a failover. It is then restarted, or gets space. */
    LEAVE_OUT_REPLICA
}
