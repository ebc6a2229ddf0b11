package io.quorate.cluster.admin.migration;

import org.jspecify.annotations.Nullable;

/**
 * The texts by which release 0.2.0 recognizes a revert and a halted group, and which therefore must not change while it
 * can run beside this one. The decoders are only for its reports and stored rollouts, which lack the typed values.
 */
public final class MigrationTexts {
    private static final String ROLLOUT_REVERT_PREFIX = "revert of: ";
    private static final String GROUP_REVERT_PREFIX = "REVERT MIGRATION ";
    private static final String HALT_PREFIX = "not started, because group ";

    private MigrationTexts() {}

    /** Returns the statement of the rollout that reverts one with {@code statement}. */
    public static String describeRevert(String statement) {
        return ROLLOUT_REVERT_PREFIX + statement;
    }

    /** Returns the wait reason of a group that does not start, because {@code haltingGroup} rolled back. */
    public static String describeHalt(String haltingGroup) {
        return HALT_PREFIX + haltingGroup + " rolled back";
    }

    public static MigrationOrigin decodeOrigin(String rolloutStatement, boolean isRevert) {
        int revertCount = 0;
        while (isRevert
                && rolloutStatement.startsWith(ROLLOUT_REVERT_PREFIX, revertCount * ROLLOUT_REVERT_PREFIX.length())) {
            revertCount++;
        }
        return new MigrationOrigin(
                rolloutStatement.substring(revertCount * ROLLOUT_REVERT_PREFIX.length()), revertCount);
    }

    static GroupMigration.Kind decodeKind(String statement) {
        return statement.startsWith(ROLLOUT_REVERT_PREFIX) || statement.startsWith(GROUP_REVERT_PREFIX)
                ? GroupMigration.Kind.REVERT
                : GroupMigration.Kind.CHANGE;
    }

    static boolean decodeHalt(@Nullable String waitReason) {
        return waitReason != null && waitReason.startsWith(HALT_PREFIX);
    }
}
