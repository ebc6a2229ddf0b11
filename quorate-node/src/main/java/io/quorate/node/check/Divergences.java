package io.quorate.node.check;

import io.quorate.cluster.admin.GroupEvent;
import io.quorate.node.event.EventReplicator;
import io.quorate.store.Store;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds the quarantines of nodes whose tables had valid checksums and the wrong data. */
public final class Divergences {
    private Divergences() {}

    public static List<GroupEvent> readDivergences(Store store, String group) {
        List<GroupEvent> quarantines = EventReplicator.readEvents(store, group, GroupEvent.Type.QUARANTINE);
        if (quarantines.isEmpty()) {
            return List.of();
        }
        CheckState state = CheckState.readState(store);
        CheckState.Reference reference = state.reference();
        return selectDivergences(
                quarantines,
                EventReplicator.readEvents(store, group, GroupEvent.Type.REPAIR),
                node -> state.isProtected(node)
                        || (reference != null && reference.node().equals(node)));
    }

    /** {@code mayBeRight} accepts a node whose last quarantine awaits the operator, or whose copy a running repair spreads. */
    static List<GroupEvent> selectDivergences(
            List<GroupEvent> quarantines, List<GroupEvent> repairs, Predicate<String> mayBeRight) {
        return quarantines.stream()
                .filter(quarantine -> !quarantine.cause().equals(GroupEvent.CORRUPT_FILE_CAUSE))
                .filter(quarantine -> Stream.concat(repairs.stream(), quarantines.stream())
                        .filter(later -> !later.equals(quarantine)
                                && later.subject().equals(quarantine.subject())
                                && later.logIndex() >= quarantine.logIndex())
                        .min(Comparator.comparingLong(GroupEvent::logIndex))
                        .map(next -> !next.cause().equals(GroupEvent.CHOSEN_COPY_CAUSE))
                        .orElseGet(() -> !mayBeRight.test(quarantine.subject())))
                .toList();
    }
}
