package io.quorate.cli.common;

import io.quorate.base.Deadline;
import io.quorate.cluster.admin.Json;
import java.io.Console;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * A command with {@code --format} and {@code --timeout}. Results go to stdout and diagnostics to stderr. A command
 * fails by throwing {@link io.quorate.base.OperationException}, whose kind selects the exit code.
 */
public abstract class BaseCommand {
    enum Format {
        TEXT,
        JSON
    }

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Option(names = "--format", paramLabel = "text|json", description = "Output format (default: text).")
    private Format format = Format.TEXT;

    @Option(names = "--timeout", paramLabel = "DURATION", description = "Time limit, such as 500ms, 30s or 10m.")
    private @Nullable Duration timeout;

    protected final boolean isJsonFormat() {
        return format == Format.JSON;
    }

    /** Returns {@code --timeout}, or 30 s. */
    protected final Duration getTimeout() {
        return getTimeout(Duration.ofSeconds(30));
    }

    protected final Duration getTimeout(Duration defaultTimeout) {
        return Objects.requireNonNullElse(timeout, defaultTimeout);
    }

    /** Returns the deadline of a command that has no time limit unless {@code --timeout} is given. */
    protected final Deadline startOptionalDeadline() {
        return Deadline.after(getTimeout(ChronoUnit.CENTURIES.getDuration()));
    }

    protected final PrintWriter getOut() {
        return spec.commandLine().getOut();
    }

    protected final PrintWriter getErr() {
        return spec.commandLine().getErr();
    }

    /** Prints {@code value} under {@code --format json}, and {@code text} otherwise. */
    protected final void printResult(Object value, String text) {
        getOut().println(
                        isJsonFormat()
                                ? Json.formatIndented(value)
                                : TextFormat.escapeControlCharacters(text.stripTrailing()));
        getOut().flush();
    }

    protected final void printDiagnostic(String text) {
        getErr().println(TextFormat.escapeControlCharacters(text));
        getErr().flush();
    }

    /** Returns whether standard input and output are a terminal. */
    protected static boolean isTerminal() {
        return Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
    }
}
