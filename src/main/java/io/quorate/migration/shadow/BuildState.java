package io.quorate.migration.shadow;

import io.quorate.schema.ByteReader;
import io.quorate.schema.ByteWriter;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The node-local record of a build. It is stored with the applied data, so a crash takes both back to the same point.
 *
 * <p>Files are durable at once, so they can be ahead of this record. Each state therefore has a random {@code stepId}
 * that names the tasks that depend on it: a state that a crash discards is never entered again, and its tasks are
 * ignored.
 *
 * @param buildId names the directory of the files that belong to this capture
 * @param generation the generation of the delta that receives changes; the previous one is sealed, and earlier ones
 *     are merged
 */
record BuildState(long buildId, Stage stage, int generation, long stepId) {
    private static final int FORMAT_VERSION = 1;

    /** Where apply records the changes of the source table. The names are part of the format. */
    enum Stage {
        /** In the delta. */
        DELTA,
        /** In the shadow table, removing each changed key from the last generation of the delta. */
        DRAINING,
        /** In the shadow table, which holds the whole delta and awaits {@link CollisionRepair}. */
        REPAIRING,
        /** In the shadow table, which is complete. */
        DIRECT;

        boolean isDeltaApplied() {
            return this == REPAIRING || this == DIRECT;
        }
    }

    static BuildState createInitial() {
        return new BuildState(generateId(), Stage.DELTA, 0, generateId());
    }

    static String getMetadataKey(ShadowPlan plan) {
        return "shadow/" + plan.migrationId();
    }

    static BuildState decode(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        reader.checkFormatVersion("shadow table state", FORMAT_VERSION);
        return new BuildState(
                reader.readLong(), Stage.valueOf(reader.readString()), reader.readInt(), reader.readLong());
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);
        writer.writeLong(buildId);
        writer.writeString(stage.name());
        writer.writeInt(generation);
        writer.writeLong(stepId);
        return writer.toByteArray();
    }

    BuildState sealGeneration() {
        return new BuildState(buildId, stage, generation + 1, generateId());
    }

    /** Entering {@link Stage#DIRECT} again invalidates the verification. */
    BuildState enterStage(Stage nextStage) {
        return new BuildState(buildId, nextStage, generation, generateId());
    }

    private static long generateId() {
        return ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    }
}
