package io.quorate.cluster.local;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * How a {@link LocalCluster} starts its processes.
 *
 * @param detached whether each process has its own session, so that it outlives the terminal
 * @param extraJvmOptions appended to {@link JvmOptions}
 */
public record LaunchOptions(boolean faultInjection, boolean detached, String classPath, List<String> extraJvmOptions) {
    /** Returns the options of a temporary cluster: fault injection is enabled, and Ctrl-C reaches every process. */
    public static LaunchOptions forTemporaryCluster() {
        return new LaunchOptions(true, false, findClassPath(), List.of());
    }

    public static LaunchOptions forDetachedCluster(boolean faultInjection) {
        return new LaunchOptions(faultInjection, true, findClassPath(), List.of());
    }

    /** Prefers the jar, whose manifest lists the libraries, to the longer class path of a test runner. */
    private static String findClassPath() {
        Path location = Path.of(URI.create(LaunchOptions.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toString()));
        return Files.isRegularFile(location) ? location.toString() : System.getProperty("java.class.path");
    }

    /** Returns the command line that runs {@code quorate ARGUMENTS} in a new JVM. */
    public List<String> buildCommand(List<String> jvmOptions, List<String> arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(jvmOptions);
        command.addAll(extraJvmOptions);
        command.addAll(List.of("-cp", classPath, "io.quorate.cli.Main"));
        command.addAll(arguments);
        return command;
    }
}
