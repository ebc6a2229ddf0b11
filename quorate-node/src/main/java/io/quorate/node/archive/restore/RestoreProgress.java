package io.quorate.node.archive.restore;

import io.quorate.base.Deadline;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Prints one line at the start and the end of each phase of a restore, and at intervals in between. Thread-safe. */
public final class RestoreProgress {
    private static final Duration INTERVAL = Duration.ofSeconds(2);

    private final Consumer<String> output;
    private String label = "";
    private long totalCount;
    private long doneCount;
    private long startNanos;
    private Deadline nextLine = Deadline.after(INTERVAL);

    public RestoreProgress(Consumer<String> output) {
        this.output = output;
    }

    synchronized void startPhase(String phase, String unit, long count) {
        label = phase + " " + unit;
        totalCount = count;
        doneCount = 0;
        startNanos = System.nanoTime();
        printLine("");
    }

    synchronized void addProgress(long count) {
        doneCount += count;
        if (count > 0 && nextLine.isExpired()) {
            printLine("");
        }
    }

    synchronized void reportWait(Supplier<String> reason) {
        if (nextLine.isExpired()) {
            printLine(" waiting=" + reason.get());
        }
    }

    /** The total of a replay is an upper bound until it ends. */
    synchronized void finishPhase() {
        totalCount = doneCount;
        printLine("");
    }

    void printMessage(String text) {
        output.accept(text);
    }

    private void printLine(String suffix) {
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        output.accept(String.format(
                Locale.ROOT,
                "%s=%d/%d (%d%%) elapsed=%.1fs rate=%.0f/s%s",
                label,
                doneCount,
                totalCount,
                totalCount == 0 ? 100 : 100 * doneCount / totalCount,
                seconds,
                doneCount == 0 ? 0 : doneCount / seconds,
                suffix));
        nextLine = Deadline.after(INTERVAL);
    }
}
