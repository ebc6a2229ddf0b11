package io.quorate.cluster.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.ProcessConfig;
import io.quorate.platform.Directories;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One process of a local cluster. Its only state is the pid file, so any command can control a process that another
 * one started. A pid that the system has reused for an unrelated process is never signalled. Thread-safe.
 */
public final class LocalProcess {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration COMMAND_LINE_TIMEOUT = Duration.ofSeconds(5);
    private static final Path SETSID = Path.of("/usr/bin/setsid");
    private static final int LOG_TAIL_BYTES = 2_000;

    private final ClusterConfig cluster;
    private final ProcessConfig config;
    private final LaunchOptions options;
    private final Path directory;

    LocalProcess(ClusterConfig cluster, ProcessConfig config, LaunchOptions options) {
        this.cluster = cluster;
        this.config = config;
        this.options = options;
        directory = cluster.file().resolveSibling(config.getKind() + "s").resolve(config.id());
    }

    public ProcessConfig getConfig() {
        return config;
    }

    public Path getLogFile() {
        return directory.resolve(config.getKind() + ".log");
    }

    /** Starts the process unless it is running, and returns without waiting for it to serve. */
    public synchronized void start() {
        if (isRunning()) {
            return;
        }
        try {
            Files.createDirectories(directory);
            ProcessBuilder builder = new ProcessBuilder(buildCommand())
                    .directory(directory.toFile())
                    .redirectInput(new File("/dev/null"))
                    .redirectErrorStream(true)
                    .redirectOutput(
                            ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
            if (options.launcher() == null) {
                builder.environment().putAll(JvmOptions.listEnvironment(config, cluster));
            }
            Files.writeString(getPidFile(), builder.start().pid() + "\n");
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot start " + config.id(), e);
        }
    }

    public boolean isRunning() {
        return findHandle().isPresent();
    }

    public synchronized Optional<ProcessHandle> findHandle() {
        try {
            return ProcessHandle.of(
                            Long.parseLong(Files.readString(getPidFile()).strip()))
                    .filter(this::isOwnProcess);
        } catch (NoSuchFileException | NumberFormatException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot read " + getPidFile(), e);
        }
    }

    /** Sends SIGKILL and waits for the exit. */
    public void kill() {
        findHandle().ifPresent(handle -> {
            handle.destroyForcibly();
            if (!waitForExit(handle, EXIT_TIMEOUT)) {
                throw OperationException.ofFailure("%s (pid=%d) is still running %d s after SIGKILL"
                        .formatted(config.id(), handle.pid(), EXIT_TIMEOUT.toSeconds()));
            }
        });
    }

    /** Sends SIGTERM, then SIGKILL if the process does not exit in time, and deletes the pid file. */
    public void stop() {
        findHandle().ifPresent(handle -> {
            handle.destroy();
            if (readProcessStatus(handle).contains("State:\tT") || !waitForExit(handle, STOP_TIMEOUT)) {
                kill();
            }
        });
        Directories.deleteRecursively(getPidFile());
    }

    /** Sends SIGSTOP. */
    public void pause() {
        sendSignal("STOP");
    }

    /** Sends SIGCONT. */
    public void resume() {
        sendSignal("CONT");
    }

    /** Returns the end of the log, for error messages. */
    public String readLogTail() {
        try (InputStream input = Files.newInputStream(getLogFile())) {
            input.skipNBytes(Math.max(0, Files.size(getLogFile()) - LOG_TAIL_BYTES));
            return new String(input.readAllBytes(), UTF_8).strip();
        } catch (IOException e) {
            return "cannot read " + getLogFile();
        }
    }

    /** Uses the shell's built-in, because the JDK can send only SIGTERM and SIGKILL. */
    private void sendSignal(String signal) {
        long pid = findHandle()
                .orElseThrow(() -> OperationException.ofFailure(config.id() + " is not running"))
                .pid();
        String failure = "cannot send SIG%s to %s (pid=%d)".formatted(signal, config.id(), pid);
        try {
            if (new ProcessBuilder("/bin/sh", "-c", "kill -" + signal + " " + pid)
                            .start()
                            .onExit()
                            .join()
                            .exitValue()
                    != 0) {
                throw OperationException.ofFailure(failure);
            }
        } catch (IOException e) {
            throw OperationException.ofFailure(failure, e);
        }
    }

    private Path getPidFile() {
        return directory.resolve("pid");
    }

    private String getIdentifyingOption() {
        return "-Dquorate.process=" + directory;
    }

    /** A launcher passes its arguments on, so they identify the process both before and after its exec of the JVM. */
    private String getIdentifyingText() {
        return options.launcher() == null ? getIdentifyingOption() + " " : " " + String.join(" ", listArguments());
    }

    private List<String> listArguments() {
        List<String> arguments = new ArrayList<>(List.of(
                config.getKind(),
                "run",
                config.id(),
                "--cluster",
                cluster.file().toString()));
        if (options.faultInjection() && config instanceof NodeConfig) {
            arguments.add("--enable-fault-injection");
        }
        return arguments;
    }

    private List<String> buildCommand() {
        Path launcher = options.launcher();
        List<String> command;
        if (launcher == null) {
            List<String> jvmOptions = new ArrayList<>(JvmOptions.listOptions(config, cluster));
            jvmOptions.addFirst(getIdentifyingOption());
            command = options.buildCommand(jvmOptions, listArguments());
        } else {
            command = listArguments();
            command.addFirst(launcher.toAbsolutePath().toString());
        }
        if (options.detached() && Files.isExecutable(SETSID)) {
            command.addFirst(SETSID.toString());
        }
        return command;
    }

    private boolean isOwnProcess(ProcessHandle handle) {
        // The command line is unreadable during exec and during exit, when the process still holds its ports and locks.
        Deadline deadline = Deadline.after(COMMAND_LINE_TIMEOUT);
        while (!hasExited(handle) && !deadline.isExpired()) {
            Optional<String> commandLine = handle.info().commandLine().filter(line -> !line.isEmpty());
            if (commandLine.isPresent()) {
                return commandLine.get().contains(getIdentifyingText());
            }
            deadline.sleepAtMost(POLL_INTERVAL);
        }
        return false;
    }

    private static boolean waitForExit(ProcessHandle handle, Duration timeout) {
        return Deadline.after(timeout).waitUntil(() -> hasExited(handle), POLL_INTERVAL);
    }

    /**
     * An orphan stays a zombie in a container without an init process. It holds no resources once its last thread has
     * ended.
     */
    private static boolean hasExited(ProcessHandle handle) {
        String status = readProcessStatus(handle);
        return !handle.isAlive() || (status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
    }

    private static String readProcessStatus(ProcessHandle handle) {
        try {
            return Files.readString(Path.of("/proc", Long.toString(handle.pid()), "status"));
        } catch (IOException e) {
            return "";
        }
    }
}
