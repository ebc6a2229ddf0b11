package io.quorate.workload.history;

import io.quorate.cluster.Names;
import io.quorate.workload.Check;
import io.quorate.workload.Findings;
import java.util.List;
import java.util.stream.Stream;

/** The promises that a history is checked against. docs/reference/guarantees.md states each one. */
public enum Promise {
    P1_ACKNOWLEDGED_WRITES_SURVIVE,
    P2_SINGLE_PRIMARY,
    P3_ONE_LAYOUT_PER_READ,
    P4_MIGRATION_KEEPS_EVERY_ROW,
    P5_REFUSAL_WITHOUT_MAJORITY,
    LINEARIZABLE_PRIMARY,
    MONOTONIC_REPLICA_READS,
    ATOMIC_TRANSACTIONS;

    public static List<Check> checkAll(History history) {
        return Stream.of(values())
                .parallel()
                .map(promise -> promise.checkHistory(history))
                .toList();
    }

    Check checkHistory(History history) {
        Findings violations = new Findings();
        switch (this) {
            case P1_ACKNOWLEDGED_WRITES_SURVIVE -> DurabilityChecker.checkHistory(history, violations);
            case P2_SINGLE_PRIMARY -> SinglePrimaryChecker.checkHistory(history, violations);
            case P3_ONE_LAYOUT_PER_READ -> LayoutChecker.checkHistory(history, violations);
            case P4_MIGRATION_KEEPS_EVERY_ROW -> MigrationChecker.checkHistory(history, violations);
            case P5_REFUSAL_WITHOUT_MAJORITY -> MajorityChecker.checkHistory(history, violations);
            case LINEARIZABLE_PRIMARY -> OrderChecker.checkLinearizability(history, violations);
            case MONOTONIC_REPLICA_READS -> OrderChecker.checkReplicaReads(history, violations);
            case ATOMIC_TRANSACTIONS -> AtomicityChecker.checkHistory(history, violations);
        }
        return Check.requireNone(Names.formatConstant(this), violations.summarize());
    }
}
