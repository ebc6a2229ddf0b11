package io.quorate.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.quorate.testing.MysqlServer;
import io.quorate.testing.Polling;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** An installed client program. A test whose program is missing is skipped. */
public record ClientProgram(Path executable) {
    record Result(int exitCode, String output) {}

    /** Finds {@code name} in PATH; if {@code probeArguments} are given, the first one that succeeds with them. */
    static ClientProgram findProgram(String description, String name, String... probeArguments) {
        Optional<ClientProgram> program = Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> Path.of(directory, name))
                .filter(Files::isExecutable)
                .map(ClientProgram::new)
                .filter(candidate -> probeArguments.length == 0
                        || candidate.runProgram(null, probeArguments).exitCode() == 0)
                .findFirst();
        return skipIfMissing(description, program);
    }

    /** Finds a program beside MySQL's server, because MariaDB installs programs of the same names. */
    public static ClientProgram findMysqlProgram(String name) {
        return skipIfMissing(
                "MySQL's " + name,
                MysqlServer.findServerProgram()
                        .map(server -> server.resolveSibling(name))
                        .filter(Files::isExecutable)
                        .map(ClientProgram::new));
    }

    private static ClientProgram skipIfMissing(String description, Optional<ClientProgram> program) {
        if (program.isEmpty()) {
            System.err.println(
                    "skipping a client test: " + description + " is not installed; .ci/run shows how to install it");
        }
        assumeTrue(program.isPresent(), description + " is not installed");
        return program.get();
    }

    /** Runs the program, which must succeed, and returns its output. {@code input} may be null. */
    public String runSuccessfully(Path input, String... arguments) {
        Result result = runProgram(input, arguments);
        assertThat(result.exitCode())
                .as("exit code of %s; output:%n%s", executable, result.output())
                .isZero();
        return result.output();
    }

    Result runProgram(Path input, String... arguments) {
        ProcessBuilder builder =
                new ProcessBuilder(Stream.concat(Stream.of(executable.toString()), Arrays.stream(arguments))
                        .toList());
        builder.environment().put("LC_ALL", "C.UTF-8");
        try {
            Process process = builder.redirectErrorStream(true)
                    .redirectInput(
                            requireNonNullElse(input, Path.of("/dev/null")).toFile())
                    .start();
            CompletableFuture.delayedExecutor(Polling.TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .execute(process::destroyForcibly);
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            return new Result(process.onExit().join().exitValue(), output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
