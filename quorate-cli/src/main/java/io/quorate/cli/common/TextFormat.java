package io.quorate.cli.common;

import io.quorate.cluster.Names;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Formats values for text output. An unknown value is never printed as zero. */
public final class TextFormat {
    private static final String UNKNOWN = "unknown";
    private static final int PROGRESS_BAR_WIDTH = 20;
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}&&[^\\n\\t]]");

    private TextFormat() {}

    public static String formatValue(@Nullable Object value) {
        return value instanceof Enum<?> constant ? Names.formatConstant(constant) : Objects.toString(value, UNKNOWN);
    }

    public static String formatSeconds(@Nullable Double seconds) {
        if (seconds == null) {
            return UNKNOWN;
        }
        if (seconds < 10) {
            return String.format(Locale.ROOT, "%.1fs", seconds);
        }
        Duration duration = Duration.ofSeconds(Math.round(seconds));
        if (duration.toHours() > 0) {
            return "%dh%02dm".formatted(duration.toHours(), duration.toMinutesPart());
        }
        return duration.toMinutes() > 0
                ? "%dm%02ds".formatted(duration.toMinutes(), duration.toSecondsPart())
                : duration.toSeconds() + "s";
    }

    /** Rounds down, so that 100% means finished. */
    public static String formatPercent(@Nullable Double fraction) {
        return fraction == null ? UNKNOWN : (int) (100 * fraction) + "%";
    }

    public static String formatProgressBar(double fraction) {
        int filledWidth = Math.clamp((long) (fraction * PROGRESS_BAR_WIDTH), 0, PROGRESS_BAR_WIDTH);
        return "[" + "#".repeat(filledWidth) + "-".repeat(PROGRESS_BAR_WIDTH - filledWidth) + "]";
    }

    /** Keeps row values and statements that appear in messages from acting as terminal escape sequences. */
    public static String escapeControlCharacters(String text) {
        return CONTROL_CHARACTER
                .matcher(text)
                .replaceAll(match -> "\\\\x%02x".formatted((int) match.group().charAt(0)));
    }
}
