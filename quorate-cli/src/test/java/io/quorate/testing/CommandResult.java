package io.quorate.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cli.Main;
import io.quorate.cluster.admin.Json;
import java.io.PrintWriter;
import java.io.StringWriter;
import tools.jackson.databind.JsonNode;

/** The exit code and output of one {@code quorate} command. */
public record CommandResult(int exitCode, String stdout, String stderr) {
    /** Runs {@code quorate ARGUMENTS} in this JVM. */
    public static CommandResult runCommand(String... arguments) {
        StringWriter stdout = new StringWriter();
        StringWriter stderr = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(stdout))
                .setErr(new PrintWriter(stderr))
                .execute(arguments);
        return new CommandResult(exitCode, stdout.toString(), stderr.toString());
    }

    public CommandResult assertExitCode(int expected) {
        assertThat(exitCode)
                .as("exit code; stdout:%n%s%nstderr:%n%s", stdout, stderr)
                .isEqualTo(expected);
        return this;
    }

    public JsonNode parseJson() {
        return Json.MAPPER.readTree(stdout);
    }
}
