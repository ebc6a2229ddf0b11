package io.quorate.node.check;

import io.quorate.replication.Member;
import java.time.Duration;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Is active from a start with tables that another program has opened, until a pass has compared them. Thread-safe. */
final class ExternalOpenGuard {
    static final String REASON = "another program has opened its tables, and they have not been compared since";

    private static final Logger LOG = LoggerFactory.getLogger(ExternalOpenGuard.class);
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(2);
    private static final long NO_INDEX = -1;

    private final CheckContext context;
    private final RepairArbiter arbiter;
    private final PeerService<Boolean, Boolean> service;
    private volatile boolean isUncompared;

    /** A pass needs a primary, so the guard stays inactive once it has seen that no voter could be one. */
    private volatile boolean isEveryVoterUncompared;

    /** Only a pass or a repair that starts at this log index or later has read the present tables. */
    private long startIndex = NO_INDEX;

    /** Must precede the start of replication. */
    ExternalOpenGuard(CheckContext context, RepairArbiter arbiter) {
        this.context = context;
        this.arbiter = arbiter;
        isUncompared = context.store().wasOpenedExternally();
        service = new PeerService<>(
                context,
                "external-open",
                Boolean.class,
                Boolean.class,
                Thread::startVirtualThread,
                (_, _) -> isUncompared);
        if (isUncompared) {
            LOG.warn("this node does not serve: {}", REASON);
        }
    }

    boolean isActive() {
        return isUncompared && !isEveryVoterUncompared;
    }

    /** Requests a pass, and ends the guard after that pass, a snapshot or an operator's choice of this node. Blocks. */
    synchronized void pollComparison(Supplier<Optional<CheckState>> stateReader) {
        if (!isUncompared) {
            return;
        }
        if (startIndex == NO_INDEX) {
            // A damaged log can end before the applied index.
            startIndex = Math.max(
                    context.replica().fetchStatus().join().lastPosition().index(),
                    context.store().getAppliedIndex());
        }
        if (stateReader.get().filter(this::isAccepted).isPresent()
                && !context.store().isDamaged()) {
            context.store().clearExternalOpen();
        }
        isUncompared = context.store().wasOpenedExternally();
        if (!isUncompared) {
            return;
        }
        if (!context.store().isDamaged()) {
            // The request makes the primary run a pass that includes this node.
            arbiter.requestLease(startIndex);
        }
        if (isActive() && context.replica().getRoleState().primary() == null) {
            Set<String> voters = context.listMembers(Member::voter);
            isEveryVoterUncompared = !voters.isEmpty()
                    && Collections.frequency(
                                    service.callNodes(voters, true, RESPONSE_TIMEOUT)
                                            .values(),
                                    true)
                            == voters.size();
        }
    }

    private boolean isAccepted(CheckState state) {
        String node = context.getNodeName();
        CheckState.Reference reference = state.reference();
        return state.progress().hasCovered(node, startIndex)
                || (reference != null && node.equals(state.getReferenceNode()) && reference.logIndex() >= startIndex);
    }
}
