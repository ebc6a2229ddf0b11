package io.quorate.node.check;

import io.quorate.cluster.admin.GroupEvent;
import io.quorate.commit.CommitService;
import io.quorate.migration.pacing.Pacer;
import io.quorate.node.eligibility.ConditionTracker;
import io.quorate.node.peer.PeerNetwork;
import io.quorate.node.replica.Replica;
import io.quorate.replication.Member;
import io.quorate.store.Store;
import java.time.Instant;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The parts of a node that the consistency check uses.
 *
 * @param isIdle whether the node serves almost no requests and builds no shadow table
 */
public record CheckContext(
        String group,
        Store store,
        Replica replica,
        ConditionTracker conditions,
        CommitService commits,
        PeerNetwork network,
        Consumer<GroupEvent> eventRecorder,
        BooleanSupplier isIdle,
        RewriteDelays rewriteDelays,
        Pacer pacer) {
    String getNodeName() {
        return replica.getNodeId().name();
    }

    Set<String> listMembers(Predicate<Member> condition) {
        return replica.getMembership().members().stream()
                .filter(condition)
                .map(member -> member.id().name())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    void recordEvent(GroupEvent.Type type, long logIndex, String subject, String cause) {
        eventRecorder.accept(new GroupEvent(Instant.now(), group, logIndex, type, subject, cause, null, null));
    }
}
