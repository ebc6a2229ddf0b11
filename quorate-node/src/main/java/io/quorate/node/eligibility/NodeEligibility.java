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

import io.quorate.replication.Readiness;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import org.jspecify.annotations.Nullable;

/**
 * What a node may do in a {@link NodeCondition} (journal/node-eligibility.md). A null refusal is a permission.
 *
 * @param readRefusal completes a sentence that starts with the node's name. A primary's reads are confirmed by a
 *     majority instead, and it steps down when it is {@link Readiness#UNABLE}
 * @param distrustReason why the tables may hold wrong rows. A node that an override has promoted nevertheless serves no
 *     client until this is null
 */
public record NodeEligibility(
        @Nullable String readRefusal, @Nullable String distrustReason, Promotion promotion, Copying copying) {
    public static final String EXTERNAL_OPEN_REASON =
            "another program has opened its tables, or they have missed a group repair, and they have not been compared since";

    private static final String MARKERS_REASON = "it has not read its quarantine marker yet";
    private static final String COMPARISON_REASON = "it has not been compared with the copy that a group repair chose";
    private static final String SNAPSHOT_REASON = "it is comparing the snapshot that it has installed with other nodes";

    /**
     * Whether and how soon the node could be the primary.
     *
     * @param reason why {@code readiness} is not {@link Readiness#READY}
     * @param isBlocked whether the disk, apply or a build would prevent a switchover even without a suspension
     */
    public record Promotion(Readiness readiness, @Nullable String reason, boolean isBlocked) {
        private static Promotion of(Readiness readiness, @Nullable String reason) {
            return new Promotion(readiness, reason, readiness.compareTo(Readiness.DELAYED) >= 0);
        }
    }

    /**
     * Whether the node is a source of snapshots.
     *
     * @param transferRefusal why no member and no backup gets any part of a checkpoint
     * @param memberRefusal why a member cannot start or resume a transfer
     * @param checkpointRefusal why no new checkpoint is created
     */
    public record Copying(
            @Nullable String transferRefusal,
            @Nullable String memberRefusal,
            @Nullable String checkpointRefusal) {}

    /** Depends only on {@code condition}: it reads no clock and does no I/O. */
    public static NodeEligibility evaluate(NodeCondition condition) {
        return new NodeEligibility(
                findReadRefusal(condition),
                findDistrustReason(condition),
                evaluatePromotion(condition),
                evaluateCopying(condition));
    }

    public boolean servesReads() {
        return readRefusal == null;
    }

    private static @Nullable String findReadRefusal(NodeCondition condition) {
        String reason = findReadObstacle(condition);
        if (reason != null) {
            return "serves no reads: " + reason;
        }
        return condition.hasFlag(NOT_CAUGHT_UP)
                ? "serves no reads until it has caught up with a primary after its start, an absence or 30 s of lag; use another node"
                : null;
    }

    private static @Nullable String findReadObstacle(NodeCondition condition) {
        if (condition.exclusionReason() != null) {
            return condition.exclusionReason();
        }
        if (condition.hasFlag(DISK_EXHAUSTED)) {
            return "its disk is full, so it receives no writes; use another node";
        }
        String suspensionReason = findSuspensionReason(condition);
        return suspensionReason == null && isComparingSnapshot(condition) ? SNAPSHOT_REASON : suspensionReason;
    }

    /** Returns what rules out both reads and a promotion. */
    private static @Nullable String findSuspensionReason(NodeCondition condition) {
        return condition.hasFlag(MARKERS_UNREAD) ? MARKERS_REASON : findDistrustReason(condition);
    }

    private static @Nullable String findDistrustReason(NodeCondition condition) {
        if (condition.quarantineReason() != null) {
            return "it is quarantined until its tables are repaired: " + condition.quarantineReason();
        }
        RoleState state = condition.roleState();
        boolean isPrimaryOfClosedEpoch = state.role() == Role.PRIMARY && condition.isEpochClosed(state.epoch());
        if (condition.hasFlag(COMPARISON_REQUIRED)
                || condition.hasFlag(COMPARISON_UNPOLLED)
                || (isPrimaryOfClosedEpoch && !condition.hasFlag(SUSPENSION_DEFERRED))) {
            return COMPARISON_REASON;
        }
        return condition.hasFlag(OPENED_EXTERNALLY) ? EXTERNAL_OPEN_REASON : null;
    }

    /** A comparison needs a primary, and a group without one needs every replica for its reads. */
    private static boolean isComparingSnapshot(NodeCondition condition) {
        RoleState state = condition.roleState();
        return condition.hasFlag(SNAPSHOT_UNCOMPARED) && state.role() == Role.REPLICA && state.primary() != null;
    }

    private static Promotion evaluatePromotion(NodeCondition condition) {
        Promotion promotion = evaluatePromotionWithoutSuspension(condition);
        String suspensionReason = findSuspensionReason(condition);
        // An override permits no reads, because the operator's choice of these tables may never be committed.
        boolean isOverridden = condition.hasFlag(SUSPENSION_OVERRIDDEN) && !condition.hasFlag(MARKERS_UNREAD);
        if (suspensionReason != null && !isOverridden) {
            return new Promotion(Readiness.UNABLE, suspensionReason, promotion.isBlocked());
        }
        return isComparingSnapshot(condition) && promotion.readiness().compareTo(Readiness.DEPRIORITIZED) < 0
                ? Promotion.of(Readiness.DEPRIORITIZED, SNAPSHOT_REASON)
                : promotion;
    }

    private static Promotion evaluatePromotionWithoutSuspension(NodeCondition condition) {
        if (condition.hasFlag(LOG_WAITING_FOR_SPACE) || condition.hasFlag(DISK_EXHAUSTED)) {
            return Promotion.of(Readiness.UNABLE, "its disk is full");
        }
        if (condition.hasFlag(DISK_STALLED)) {
            return Promotion.of(Readiness.UNABLE, "the disk of its tables does not answer reads");
        }
        if (condition.hasFlag(WRITES_STAGED)) {
            return Promotion.of(Readiness.UNABLE, "it was left out of a cut-over, and has not finished its build");
        }
        if (condition.hasFlag(APPLY_STOPPED)) {
            return Promotion.of(Readiness.UNABLE, "its apply has stopped on damaged tables");
        }
        if (condition.hasFlag(DISK_LOW)) {
            return Promotion.of(Readiness.DELAYED, "its disk is almost full");
        }
        if (condition.hasFlag(APPLY_BLOCKED)) {
            return Promotion.of(Readiness.DELAYED, "its apply waits for a build or a repair");
        }
        // A slow node is not blocked: it may hold the only right copy, which an operator must be able to choose.
        if (condition.hasFlag(SLOW) && !condition.hasFlag(SUSPENSION_OVERRIDDEN)) {
            return new Promotion(Readiness.DELAYED, "its processor or its disk is slow", false);
        }
        if (condition.hasFlag(APPLY_QUEUE_FULL)) {
            return Promotion.of(Readiness.DEPRIORITIZED, "its apply queue is full");
        }
        if (condition.hasFlag(RECENTLY_SLOW)) {
            return Promotion.of(Readiness.DEPRIORITIZED, "its processor or its disk was recently slow");
        }
        return condition.hasFlag(WARMING_UP)
                ? Promotion.of(Readiness.WARMING_UP, "its code or its caches are cold")
                : Promotion.of(Readiness.READY, null);
    }

    private static Copying evaluateCopying(NodeCondition condition) {
        if (condition.hasFlag(MARKERS_UNREAD) || condition.hasFlag(TABLES_DAMAGED)) {
            String refusal = condition.hasFlag(TABLES_DAMAGED) ? "the tables of the node are damaged" : MARKERS_REASON;
            return new Copying(refusal, refusal, refusal);
        }
        // A member must not copy tables that a repair may yet reject, because nothing would list that member.
        boolean isUncompared = condition.hasFlag(OPENED_EXTERNALLY) || condition.hasFlag(LISTED_AS_UNCOMPARED);
        return new Copying(
                null,
                isUncompared ? "the node has not been compared with the copy that a group repair chose" : null,
                condition.hasFlag(WRITES_STAGED)
                        ? "the node was left out of a cut-over, and has not finished its build"
                        : null);
    }
}
