package io.quorate.node.eligibility;

import static io.quorate.node.eligibility.ConditionFlag.APPLY_BLOCKED;
import static io.quorate.node.eligibility.ConditionFlag.APPLY_QUEUE_FULL;
import static io.quorate.node.eligibility.ConditionFlag.APPLY_STOPPED;
import static io.quorate.node.eligibility.ConditionFlag.COMPARISON_REQUIRED;
import static io.quorate.node.eligibility.ConditionFlag.COMPARISON_UNPOLLED;
import static io.quorate.node.eligibility.ConditionFlag.DISK_EXHAUSTED;
import static io.quorate.node.eligibility.ConditionFlag.DISK_LOW;
import static io.quorate.node.eligibility.ConditionFlag.DISK_STALLED;
import static io.quorate.node.eligibility.ConditionFlag.LISTED_AS_UNCOMPARED;
import static io.quorate.node.eligibility.ConditionFlag.LOG_WAITING_FOR_SPACE;
import static io.quorate.node.eligibility.ConditionFlag.MARKERS_UNREAD;
import static io.quorate.node.eligibility.ConditionFlag.NOT_CAUGHT_UP;
import static io.quorate.node.eligibility.ConditionFlag.OPENED_EXTERNALLY;
import static io.quorate.node.eligibility.ConditionFlag.RECENTLY_SLOW;
import static io.quorate.node.eligibility.ConditionFlag.SLOW;
import static io.quorate.node.eligibility.ConditionFlag.SNAPSHOT_UNCOMPARED;
import static io.quorate.node.eligibility.ConditionFlag.SUSPENSION_DEFERRED;
import static io.quorate.node.eligibility.ConditionFlag.SUSPENSION_OVERRIDDEN;
import static io.quorate.node.eligibility.ConditionFlag.TABLES_DAMAGED;
import static io.quorate.node.eligibility.ConditionFlag.WARMING_UP;
import static io.quorate.node.eligibility.ConditionFlag.WRITES_STAGED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.quorate.replication.NodeId;
import io.quorate.replication.Readiness;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class NodeEligibilityTest {
    private static final long EPOCH = 7;
    private static final NodeId PRIMARY_ID = new NodeId("n1");
    private static final NodeCondition REPLICA =
            new NodeCondition(0, new RoleState(Role.REPLICA, EPOCH, PRIMARY_ID), 0, null, null);
    private static final NodeCondition PRIMARY = REPLICA.withRoleState(new RoleState(Role.PRIMARY, EPOCH, PRIMARY_ID));
    private static final int FLAG_COMBINATION_COUNT = 1 << ConditionFlag.values().length;
    private static final int UNVERIFIED = toMask(COMPARISON_REQUIRED, COMPARISON_UNPOLLED, OPENED_EXTERNALLY);
    private static final int UNABLE_TO_WRITE =
            toMask(DISK_EXHAUSTED, LOG_WAITING_FOR_SPACE, DISK_STALLED, WRITES_STAGED, APPLY_STOPPED);
    private static final int DELAYED = toMask(DISK_LOW, APPLY_BLOCKED);
    private static final int UNCOMPARED_SOURCE = toMask(OPENED_EXTERNALLY, LISTED_AS_UNCOMPARED);

    private static int toMask(ConditionFlag... flags) {
        return Arrays.stream(flags).mapToInt(ConditionFlag::getMask).sum();
    }

    /** One condition without flags for each class of role states, closed epochs and reasons that the rules distinguish. */
    static Stream<NodeCondition> listBaseConditions() {
        return Stream.of(
                        REPLICA.withClosedEpoch(EPOCH),
                        REPLICA.withRoleState(new RoleState(Role.REPLICA, EPOCH, null)),
                        REPLICA.withRoleState(new RoleState(Role.DRAINING, EPOCH, PRIMARY_ID))
                                .withClosedEpoch(EPOCH),
                        PRIMARY.withClosedEpoch(EPOCH - 1),
                        PRIMARY.withClosedEpoch(EPOCH))
                .flatMap(condition -> Stream.of(condition, condition.withExclusionReason("it was removed")))
                .flatMap(condition -> Stream.of(condition, condition.withQuarantineReason("a table file is corrupt")));
    }

    @ParameterizedTest
    @MethodSource("listBaseConditions")
    void holdsInvariantsForEveryCombinationOfFlags(NodeCondition base) {
        for (int flags = 0; flags < FLAG_COMBINATION_COUNT; flags++) {
            NodeCondition condition = base.withFlags(-1, flags);
            NodeEligibility eligibility = NodeEligibility.evaluate(condition);
            verifyReadsAndPromotion(condition, eligibility);
            verifyCopying(condition, eligibility.copying());
        }
    }

    private static void verifyReadsAndPromotion(NodeCondition condition, NodeEligibility eligibility) {
        int flags = condition.flags();
        RoleState state = condition.roleState();
        NodeEligibility.Promotion promotion = eligibility.promotion();
        boolean hasChosenOtherCopy = state.role() == Role.PRIMARY
                && condition.closedEpoch() == state.epoch()
                && !condition.hasFlag(SUSPENSION_DEFERRED);
        boolean mayHoldWrongRows =
                condition.quarantineReason() != null || (flags & UNVERIFIED) != 0 || hasChosenOtherCopy;
        boolean isSuspended =
                condition.hasFlag(MARKERS_UNREAD) || (mayHoldWrongRows && !condition.hasFlag(SUSPENSION_OVERRIDDEN));
        boolean isComparing =
                condition.hasFlag(SNAPSHOT_UNCOMPARED) && state.role() == Role.REPLICA && state.primary() != null;
        boolean isOutdated = condition.hasFlag(NOT_CAUGHT_UP)
                || condition.hasFlag(DISK_EXHAUSTED)
                || condition.exclusionReason() != null;

        verifyInvariant(
                "a node serves reads if and only if its rows are trusted and recent, even under an override",
                condition,
                eligibility.servesReads() == !(isSuspended || mayHoldWrongRows || isComparing || isOutdated));
        verifyInvariant(
                "no override hides that the rows may be wrong",
                condition,
                (eligibility.distrustReason() != null) == mayHoldWrongRows);
        verifyInvariant(
                "a node is never promoted if and only if it is suspended or cannot write",
                condition,
                (promotion.readiness() == Readiness.UNABLE) == (isSuspended || (flags & UNABLE_TO_WRITE) != 0));
        verifyInvariant(
                "a suspension and its override do not affect isBlocked",
                condition,
                promotion.isBlocked() == ((flags & (UNABLE_TO_WRITE | DELAYED)) != 0));
        Readiness bestReadiness =
                promotion.isBlocked() || (condition.hasFlag(SLOW) && !condition.hasFlag(SUSPENSION_OVERRIDDEN))
                        ? Readiness.DELAYED
                        : isComparing || condition.hasFlag(APPLY_QUEUE_FULL) || condition.hasFlag(RECENTLY_SLOW)
                                ? Readiness.DEPRIORITIZED
                                : condition.hasFlag(WARMING_UP) ? Readiness.WARMING_UP : Readiness.READY;
        verifyInvariant(
                "the worst obstacle determines the readiness",
                condition,
                promotion.readiness() == Readiness.UNABLE || promotion.readiness() == bestReadiness);
        verifyInvariant(
                "every readiness but READY has a reason",
                condition,
                (promotion.reason() == null) == (promotion.readiness() == Readiness.READY));
    }

    private static void verifyCopying(NodeCondition condition, NodeEligibility.Copying copying) {
        boolean mayBeDamaged = condition.hasFlag(TABLES_DAMAGED) || condition.hasFlag(MARKERS_UNREAD);
        verifyInvariant(
                "damaged tables are never transferred, even under an override",
                condition,
                (copying.transferRefusal() != null) == mayBeDamaged);
        verifyInvariant(
                "a member copies only intact and compared tables",
                condition,
                (copying.memberRefusal() != null) == (mayBeDamaged || (condition.flags() & UNCOMPARED_SOURCE) != 0));
        verifyInvariant(
                "a new checkpoint holds only intact and complete tables",
                condition,
                (copying.checkpointRefusal() != null) == (mayBeDamaged || condition.hasFlag(WRITES_STAGED)));
    }

    private static void verifyInvariant(String invariant, NodeCondition condition, boolean isSatisfied) {
        if (!isSatisfied) {
            List<ConditionFlag> flags = Arrays.stream(ConditionFlag.values())
                    .filter(condition::hasFlag)
                    .toList();
            fail("violated: %s; flags=%s, condition=%s", invariant, flags, condition);
        }
    }

    @Test
    void permitsNothingInTheInitialCondition() {
        NodeEligibility eligibility = NodeEligibility.evaluate(NodeCondition.INITIAL.withFlag(NOT_CAUGHT_UP, false));

        assertThat(eligibility.servesReads()).isFalse();
        assertThat(eligibility.promotion().readiness()).isEqualTo(Readiness.UNABLE);
        assertThat(eligibility.copying().transferRefusal()).isNotNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DISK_EXHAUSTED      | COMPARISON_REQUIRED | serves no reads: its disk is full, so it receives no writes; use another node
            COMPARISON_REQUIRED | OPENED_EXTERNALLY   | serves no reads: it has not been compared with the copy that a group repair chose
            COMPARISON_UNPOLLED | OPENED_EXTERNALLY   | serves no reads: it has not been compared with the copy that a group repair chose
            OPENED_EXTERNALLY   | SNAPSHOT_UNCOMPARED | serves no reads: another program has opened its tables, or they have missed a group repair, and they have not been compared since
            SNAPSHOT_UNCOMPARED | NOT_CAUGHT_UP       | serves no reads: it is comparing the snapshot that it has installed with other nodes
            NOT_CAUGHT_UP       | WARMING_UP          | serves no reads until it has caught up with a primary after its start, an absence or 30 s of lag; use another node
            """)
    void reportsTheFirstOfTwoReadObstacles(ConditionFlag first, ConditionFlag second, String expectedRefusal) {
        NodeCondition condition = REPLICA.withFlags(-1, toMask(first, second));

        assertThat(NodeEligibility.evaluate(condition).readRefusal()).isEqualTo(expectedRefusal);
    }

    @Test
    void reportsAnExclusionBeforeAQuarantineAndThatBeforeAComparison() {
        NodeCondition quarantined = REPLICA.withFlag(COMPARISON_REQUIRED, true).withQuarantineReason("rows differ");

        assertThat(NodeEligibility.evaluate(quarantined).readRefusal())
                .isEqualTo("serves no reads: it is quarantined until its tables are repaired: rows differ");
        assertThat(NodeEligibility.evaluate(quarantined.withExclusionReason("it was removed"))
                        .readRefusal())
                .isEqualTo("serves no reads: it was removed");
    }
}
