package io.quorate.cluster.admin;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a group's history. Its texts are truncated, so that its size is bounded.
 *
 * @param subject the node, the migration id or the table
 * @param cause a text for operators; only the constants of this class have a meaning for programs
 * @param durationMillis the duration of the promotion or migration, if known
 * @param epoch the epoch that a promotion started; null for other events
 * @param observations what each node measured just before a promotion
 */
public record GroupEvent(
        Instant time,
        String group,
        long logIndex,
        Type type,
        String subject,
        String cause,
        @Nullable Long durationMillis,
        @Nullable Long epoch,
        Reporter reporter,
        List<String> observations) {
    /** The cause of a quarantine that checksums have led to. */
    public static final String CORRUPT_FILE_CAUSE = "a table file is corrupt";

    /** The cause of a {@link Type#REPAIR} event whose node has kept its tables. */
    public static final String CHOSEN_COPY_CAUSE = "an operator chose its tables as the right copy";

    private static final int MAX_CAUSE_LENGTH = 2_000;
    private static final int MAX_TEXT_LENGTH = 400;
    private static final int MAX_OBSERVATION_COUNT = 16;

    /** A total order of the reports of one event, so that the result of merging them is independent of their order. */
    private static final Comparator<GroupEvent> BEST_REPORT_FIRST = Comparator.comparing(GroupEvent::reporter)
            .thenComparing(event -> event.durationMillis() == null)
            .thenComparing(GroupEvent::time)
            .thenComparing(GroupEvent::cause)
            .thenComparingLong(GroupEvent::logIndex)
            .thenComparing(GroupEvent::durationMillis, Comparator.nullsLast(Comparator.naturalOrder()));

    /** Release 0.1.0 records no observations, and 0.2.0 no reporter. */
    public GroupEvent {
        subject = truncateText(subject, MAX_TEXT_LENGTH);
        cause = truncateText(cause, MAX_CAUSE_LENGTH);
        reporter = Objects.requireNonNullElse(
                reporter, type == Type.PROMOTION && durationMillis == null ? Reporter.OBSERVER : Reporter.PARTICIPANT);
        observations = Objects.requireNonNullElse(observations, List.<String>of()).stream()
                .map(observation -> truncateText(observation, MAX_TEXT_LENGTH))
                .distinct()
                .sorted()
                .limit(MAX_OBSERVATION_COUNT)
                .toList();
    }

    /** Creates the report of a {@link Reporter#PARTICIPANT}. */
    public GroupEvent(
            Instant time,
            String group,
            long logIndex,
            Type type,
            String subject,
            String cause,
            @Nullable Long durationMillis,
            @Nullable Long epoch) {
        this(time, group, logIndex, type, subject, cause, durationMillis, epoch, Reporter.PARTICIPANT, List.of());
    }

    private static String truncateText(String text, int maxLength) {
        return text.codePointCount(0, text.length()) <= maxLength
                ? text
                : text.substring(0, text.offsetByCodePoints(0, maxLength));
    }

    public GroupEvent addObservations(List<String> added) {
        return new GroupEvent(
                time,
                group,
                logIndex,
                type,
                subject,
                cause,
                durationMillis,
                epoch,
                reporter,
                Stream.concat(observations.stream(), added.stream()).toList());
    }

    /** Returns the better of two reports with one {@link Key}, with the observations of both. */
    public GroupEvent mergeReport(GroupEvent other) {
        return BEST_REPORT_FIRST.compare(this, other) <= 0
                ? addObservations(other.observations)
                : other.addObservations(observations);
    }

    /**
     * Equal for all reports of one event. {@code position} is the epoch of a promotion, and otherwise the log index.
     */
    public record Key(Type type, long position, String subject) {}

    public Key getKey() {
        return new Key(type, epoch == null ? logIndex : epoch, subject);
    }

    /** How the node that recorded an event knows of it, the better source first. Constant names are persisted in log entries. */
    public enum Reporter {
        /** It was promoted, or applied or found the event itself. */
        PARTICIPANT,
        /** It saw another node's promotion, and knows only why it lost the former primary. */
        OBSERVER
    }

    /** Constant names are persisted in log entries, so a new one needs a new group version. */
    public enum Type {
        PROMOTION,
        CUT_OVER,
        ROLLBACK,
        /** A finding of the consistency check that needs an operator. */
        INCONSISTENCY,
        QUARANTINE,
        REPAIR
    }
}
