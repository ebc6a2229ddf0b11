package io.quorate.cluster;

import java.util.stream.Stream;

/**
 * Names the data that a recovery or restore has made a group's current data.
 *
 * @param number grows with each recovery or restore, so that it orders the copies of a cluster file without a clock
 * @param groupId the random identity that the nodes with that data report
 */
public record GenerationId(long number, String groupId) {
    /** The inverse of {@link #toString}. */
    public static GenerationId parse(String text) {
        if (!text.matches("[1-9]\\d{0,14}-(?!0{16})[0-9a-f]{16}")) {
            throw new IllegalArgumentException(
                    "'" + text + "', expected a positive number, '-' and a group_id of 16 hexadecimal digits");
        }
        String[] parts = text.split("-", 2);
        return new GenerationId(Long.parseLong(parts[0]), parts[1]);
    }

    /** Returns the id with which {@code groupId} prevails over every other group id in {@code knownIds}. */
    public static GenerationId createSuccessor(String groupId, Stream<GenerationId> knownIds) {
        long number = knownIds.mapToLong(known -> known.groupId.equals(groupId) ? known.number : known.number + 1)
                .max()
                .orElse(1);
        return new GenerationId(number, groupId);
    }

    @Override
    public String toString() {
        return number + "-" + groupId;
    }
}
