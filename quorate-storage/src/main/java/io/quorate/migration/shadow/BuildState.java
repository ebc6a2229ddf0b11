package io.quorate.migration.shadow;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Where apply records the changes of the source table. It is stored with the applied data and the delta, so a crash
 * takes all three back to the same point. Frontiers only advance.
 *
 * @param attemptId names the directory of the files that belong to this state
 * @param captured the source keys whose scan has started; the changes of other rows are not recorded
 * @param parts by part number
 */
record BuildState(long attemptId, Frontier captured, List<PartState> parts) {
    private static final int FORMAT_VERSION = 2;

    /**
     * The frontiers in the keys of one part.
     *
     * @param started the keys whose table files may be in progress, and whose changes go to the window of the delta
     * @param direct the keys that are complete in the shadow table, and whose changes go there
     * @param checked the keys that may have been read back, so that only a check of each write finds a later duplicate.
     *     During log replay it can be ahead of {@code direct}.
     */
    record PartState(Frontier started, Frontier direct, Frontier checked) {}

    static BuildState createInitial(ShadowLayout layout) {
        return new BuildState(
                ThreadLocalRandom.current().nextLong(Long.MAX_VALUE),
                Frontier.NO_KEYS,
                layout.parts().stream()
                        .map(part -> new PartState(
                                part.inSourceOrder() ? Frontier.ALL_KEYS : Frontier.NO_KEYS,
                                Frontier.NO_KEYS,
                                Frontier.NO_KEYS))
                        .toList());
    }

    /** A build that differs between releases has a key of its own, so that neither resumes the other's. */
    static String getMetadataKey(ShadowPlan plan) {
        return getDefaultMetadataKey(plan) + (plan.differsInEarlierReleases() ? "/v3" : "");
    }

    static String getDefaultMetadataKey(ShadowPlan plan) {
        return "shadow/" + plan.migrationId();
    }

    /** Returns whether release 0.1.0 has written {@code encoded}. Its builds start again. */
    static boolean hasObsoleteFormat(byte[] encoded) {
        return new ByteReader(encoded).readByte() < FORMAT_VERSION;
    }

    static BuildState decode(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        reader.checkFormatVersion("shadow table state", FORMAT_VERSION);
        return new BuildState(
                reader.readLong(),
                Frontier.readFrom(reader),
                reader.readList(() -> new PartState(
                        Frontier.readFrom(reader), Frontier.readFrom(reader), Frontier.readFrom(reader))));
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);
        writer.writeLong(attemptId);
        captured.writeTo(writer);
        writer.writeList(parts, part -> {
            part.started().writeTo(writer);
            part.direct().writeTo(writer);
            part.checked().writeTo(writer);
        });
        return writer.toByteArray();
    }

    String getDirectoryName() {
        return "build-" + attemptId;
    }

    Frontier getDirectFrontier(int partNumber) {
        return parts.get(partNumber).direct();
    }

    /** Returns the state in which the changes to the range of {@code task} are recorded. */
    BuildState startTask(Task task) {
        return switch (task.kind()) {
            case SCAN -> new BuildState(attemptId, captured.advanceTo(task.to()), parts);
            case LOAD -> advancePart(task.partNumber(), task.to(), Frontier.NO_KEYS, Frontier.NO_KEYS);
            case READ_BACK -> advancePart(task.partNumber(), Frontier.NO_KEYS, Frontier.NO_KEYS, task.to());
            case RESCAN, RESET_VERIFICATION, IMPORT_PARTS, IMPORT_VERIFICATION -> this;
        };
    }

    /** Returns the state in which every task of {@code work} has started. */
    BuildState includeWork(CompletedWork work) {
        BuildState next = new BuildState(attemptId, captured.advanceTo(work.getScannedFrontier()), parts);
        for (int number = 0; number < parts.size(); number++) {
            next = next.advancePart(
                    number, work.getWrittenFrontier(number), Frontier.NO_KEYS, work.getDigestFrontier(number));
        }
        return next;
    }

    BuildState advanceDirectFrontier(int partNumber, Frontier direct) {
        return advancePart(partNumber, Frontier.NO_KEYS, direct, Frontier.NO_KEYS);
    }

    private BuildState advancePart(int partNumber, Frontier started, Frontier direct, Frontier checked) {
        List<PartState> nextParts = new ArrayList<>(parts);
        PartState part = parts.get(partNumber);
        nextParts.set(
                partNumber,
                new PartState(
                        part.started().advanceTo(started),
                        part.direct().advanceTo(direct),
                        part.checked().advanceTo(checked)));
        return new BuildState(attemptId, captured, List.copyOf(nextParts));
    }
}
