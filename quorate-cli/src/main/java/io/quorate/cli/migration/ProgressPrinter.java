package io.quorate.cli.migration;

import io.quorate.base.Deadline;
import io.quorate.cli.common.TextFormat;
import java.io.PrintWriter;
import java.time.Duration;

/** Rewrites one progress line on a terminal, and prints one line a second anywhere else. */
public final class ProgressPrinter implements AutoCloseable {
    private static final Duration LINE_INTERVAL = Duration.ofSeconds(1);
    private static final String ERASE_LINE = "\r\u001b[K";
    private static final String DISABLE_WRAPPING = "\u001b[?7l";
    private static final String ENABLE_WRAPPING = "\u001b[?7h";

    private final PrintWriter output;
    private final boolean terminal;
    private Deadline nextLine = Deadline.after(Duration.ZERO);

    public ProgressPrinter(PrintWriter output, boolean terminal) {
        this.output = output;
        this.terminal = terminal;
    }

    public void printProgress(String line) {
        String text = TextFormat.escapeControlCharacters(line.replace('\n', ' '));
        if (terminal) {
            output.print(ERASE_LINE + DISABLE_WRAPPING + text + ENABLE_WRAPPING);
        } else if (nextLine.isExpired()) {
            output.println(text);
            nextLine = Deadline.after(LINE_INTERVAL);
        }
        output.flush();
    }

    /** Erases the line on a terminal. */
    @Override
    public void close() {
        if (terminal) {
            output.print(ERASE_LINE);
            output.flush();
        }
    }
}
