package io.quorate.cli.common;

import io.quorate.base.OperationException;
import io.quorate.cluster.admin.ErrorResponse;
import io.quorate.cluster.admin.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints the error of a command and returns its exit code. Only an unexpected exception shows its stack trace. */
public final class ErrorReporter
        implements CommandLine.IParameterExceptionHandler, CommandLine.IExecutionExceptionHandler {
    @Override
    public int handleParseException(ParameterException exception, String[] arguments) {
        CommandLine commandLine = exception.getCommandLine();
        int exitCode =
                reportFailure(commandLine, OperationException.ofInvalidInput(String.valueOf(exception.getMessage())));
        PrintWriter stderr = commandLine.getErr();
        if (commandLine.getSubcommands().isEmpty()) {
            UnmatchedArgumentException.printSuggestions(exception, stderr);
            stderr.println("Run '" + commandLine.getCommandSpec().qualifiedName() + " --help' for its usage.");
        } else {
            commandLine.usage(stderr);
        }
        return exitCode;
    }

    @Override
    public int handleExecutionException(Exception exception, CommandLine commandLine, ParseResult parseResult)
            throws Exception {
        OperationException failure = switch (exception) {
            case OperationException expected -> expected;
            case IOException _, UncheckedIOException _ -> OperationException.ofFailure("I/O error", exception);
            default -> throw exception;
        };
        return reportFailure(commandLine, failure);
    }

    private static int reportFailure(CommandLine commandLine, OperationException failure) {
        if (commandLine.getCommand() instanceof BaseCommand command && command.isJsonFormat()) {
            commandLine
                    .getOut()
                    .println(Json.formatIndented(new ErrorResponse(failure.getKind(), failure.getMessage())));
        }
        commandLine.getErr().println("quorate: " + TextFormat.escapeControlCharacters(failure.getMessage()));
        return failure.getKind().getExitCode();
    }
}
