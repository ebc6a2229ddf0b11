package io.quorate.node.archive.format;

import io.quorate.cluster.admin.NodeStatus;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * The name of an archived object, below {@code LOCATION/GROUP/GROUP_ID}. Names alone show what can be restored. They are
 * {@code log/FIRST-LAST-TIME-HAS_CHANGES}, {@code changes/FIRST-LAST}, {@code entries/INDEX-PART}, {@code base/INDEX-TIME},
 * {@code files/TIME-ID-PART}, and the empty objects {@code retention/TIME-SECONDS}, {@code damaged/INDEX} and
 * {@code clock/TIME-TIME}, with times in microseconds since 1970.
 */
public sealed interface ObjectName {
    long groupId();

    /** Returns the name in the object store. */
    String formatName();

    /**
     * Consecutive log entries. Segments of different primaries can overlap, and then have equal entries.
     *
     * @param lastTimeMicros the latest commit time, or 0 if no entry has one
     * @param hasChanges whether {@link #toChanges} exists
     */
    record Segment(long groupId, long firstIndex, long lastIndex, long lastTimeMicros, boolean hasChanges)
            implements ObjectName {
        @Override
        public String formatName() {
            return formatPath(groupId, "log", firstIndex, lastIndex, lastTimeMicros, hasChanges ? 1 : 0);
        }

        public Changes toChanges() {
            return new Changes(groupId, firstIndex, lastIndex);
        }
    }

    /** The {@link ChangeSummary} records of a segment. */
    record Changes(long groupId, long firstIndex, long lastIndex) implements ObjectName {
        @Override
        public String formatName() {
            return formatPath(groupId, "changes", firstIndex, lastIndex);
        }
    }

    /** A part of an entry that is too large for a segment. */
    record EntryPart(long groupId, long index, long partNumber) implements ObjectName {
        @Override
        public String formatName() {
            return formatPath(groupId, "entries", index, partNumber);
        }
    }

    /** A {@link BaseManifest}, with the index and the commit time of its last entry. */
    record Base(long groupId, long index, long timeMicros) implements ObjectName {
        @Override
        public String formatName() {
            return formatPath(groupId, "base", index, timeMicros);
        }

        static String formatDirectory(long groupId) {
            return formatPath(groupId, "base");
        }
    }

    /** A part of a table file, whose upload began at {@code uploadMicros} and has a random {@code fileId}. */
    record FilePart(long groupId, long uploadMicros, long fileId, long partNumber) implements ObjectName {
        @Override
        public String formatName() {
            return formatPath(groupId, "files", uploadMicros, fileId, partNumber);
        }

        static String formatDirectory(long groupId) {
            return formatPath(groupId, "files");
        }
    }

    /** The timeline began at {@code startMicros}, and its group needs each object for {@code seconds}. */
    record Retention(long groupId, long startMicros, long seconds) implements ObjectName {
        @Override
        public String formatName() {
            return formatPath(groupId, "retention", startMicros, seconds);
        }

        static String formatDirectory(long groupId) {
            return formatPath(groupId, "retention");
        }
    }

    /** The base backup at {@code index} is from a node that was later found to differ from its peers. */
    record DamagedBase(long groupId, long index) implements ObjectName {
        @Override
        public String formatName() {
            return formatPath(groupId, "damaged", index);
        }
    }

    /** A primary's clock showed {@code firstMicros} when the commit time was {@code lastMicros}, so the times between may be wrong. */
    record ClockConflict(long groupId, long firstMicros, long lastMicros) implements ObjectName {
        @Override
        public String formatName() {
            return formatPath(groupId, "clock", firstMicros, lastMicros);
        }
    }

    private static String formatPath(long groupId, String directory, long... numbers) {
        StringJoiner name = new StringJoiner("-", NodeStatus.formatGroupId(groupId) + "/" + directory + "/", "");
        for (long number : numbers) {
            name.add(Long.toString(number));
        }
        return name.toString();
    }

    /** Returns null for the name of any other object. */
    static @Nullable ObjectName parseName(String name) {
        String[] parts = name.split("/", -1);
        if (parts.length != 3) {
            return null;
        }
        try {
            long groupId = HexFormat.fromHexDigitsToLong(parts[0]);
            long[] numbers = Arrays.copyOf(
                    Arrays.stream(parts[2].split("-", -1))
                            .mapToLong(Long::parseLong)
                            .toArray(),
                    4);
            ObjectName parsed = switch (parts[1]) {
                case "log" -> new Segment(groupId, numbers[0], numbers[1], numbers[2], numbers[3] == 1);
                case "changes" -> new Changes(groupId, numbers[0], numbers[1]);
                case "entries" -> new EntryPart(groupId, numbers[0], numbers[1]);
                case "base" -> new Base(groupId, numbers[0], numbers[1]);
                case "files" -> new FilePart(groupId, numbers[0], numbers[1], numbers[2]);
                case "retention" -> new Retention(groupId, numbers[0], numbers[1]);
                case "damaged" -> new DamagedBase(groupId, numbers[0]);
                case "clock" -> new ClockConflict(groupId, numbers[0], numbers[1]);
                default -> null;
            };
            return parsed != null && parsed.formatName().equals(name) ? parsed : null;
        } catch (IllegalArgumentException _) {
            return null;
        }
    }
}
