package io.quorate.node.check;

import io.quorate.base.Majority;
import io.quorate.cluster.admin.check.Finding;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Chooses the nodes that stop serving. Different minorities can differ in different ranges, so following every finding
 * could leave no node. Free of I/O.
 *
 * @param reasons why each of the nodes to quarantine is
 * @param exemptFindings the findings with a node that keeps serving, because too few others would remain
 */
record QuarantineDecision(Map<String, String> reasons, List<Finding> exemptFindings) {
    /**
     * A node that lacks data needs one intact voter to replace it. A node with extra rows waits for an operator, so a
     * majority must remain, of which every failover can then reach a node.
     *
     * @param damage whether each responding member is damaged
     */
    static QuarantineDecision chooseNodes(
            List<Finding> findings, Set<String> voters, Map<String, Boolean> damage, CheckState state) {
        Set<String> intactVoters = new TreeSet<>(voters);
        intactVoters.removeIf(node -> !node.equals(state.getReferenceNode())
                && damage.getOrDefault(node, state.openFindings().isProtected(node)));
        intactVoters.removeAll(state.getPendingNodes());
        QuarantineDecision decision = new QuarantineDecision(new TreeMap<>(), new ArrayList<>());
        for (Finding finding : findings) {
            for (String node : finding.nodes()) {
                Set<String> remaining = new TreeSet<>(intactVoters);
                boolean wasIntact = remaining.remove(node);
                boolean isReplaceable = remaining.stream().anyMatch(damage::containsKey)
                        && (finding.kind() == Finding.Kind.DIFFERS
                                || Majority.isReached(remaining.size(), voters.size()));
                if (isReplaceable || !wasIntact) {
                    intactVoters.remove(node);
                    decision.reasons.putIfAbsent(node, finding.formatDescription());
                } else {
                    decision.exemptFindings.add(finding);
                }
            }
        }
        return decision;
    }
}
