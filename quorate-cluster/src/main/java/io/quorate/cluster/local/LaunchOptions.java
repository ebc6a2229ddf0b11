package io.quorate.cluster.local;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link LocalCluster} starts its processes.
 *
 * @param detached whether each process has its own session, so that it outlives the terminal
 * @param extraJvmOptions appended to {@link JvmOptions}
 * @param launcher the {@code quorate} command of another release, which chooses its own class path and JVM options
 */
public record LaunchOptions(
        boolean faultInjection,
        boolean detached,
        String classPath,
        List<String> extraJvmOptions,
        @Nullable Path launcher) {
    public LaunchOptions(boolean faultInjection, boolean detached, String classPath, List<String> extraJvmOptions) {
        this(faultInjection, detached, classPath, extraJvmOptions, null);
    }

    /** Returns the options of a temporary cluster: fault injection is enabled, and Ctrl-C reaches every process. */
    public static LaunchOptions forTemporaryCluster() {
        return new LaunchOptions(true, false, Installation.getClassPath(), List.of());
    }

    public static LaunchOptions forDetachedCluster(boolean faultInjection) {
        return new LaunchOptions(faultInjection, true, Installation.getClassPath(), List.of());
    }

    public LaunchOptions withLauncher(@Nullable Path newLauncher) {
        return new LaunchOptions(faultInjection, detached, classPath, extraJvmOptions, newLauncher);
    }

    public LaunchOptions withExtraJvmOptions(List<String> options) {
        return new LaunchOptions(faultInjection, detached, classPath, options, launcher);
    }

    /** Returns the command line that runs {@code quorate ARGUMENTS} in a new JVM. */
    public List<String> buildCommand(List<String> jvmOptions, List<String> arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(jvmOptions);
        command.addAll(extraJvmOptions);
        // The jar's manifest enables native access. The option would keep the JVM from using its archived module graph.
        command.addAll(
                Installation.isOwnJar(classPath)
                        ? List.of("-jar", classPath)
                        : List.of("--enable-native-access=ALL-UNNAMED", "-cp", classPath, "io.quorate.cli.Main"));
        command.addAll(arguments);
        return command;
    }
}
