package io.quorate.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.quorate.cluster.local.LocalProcess;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;

/** Restarts a node with a preloaded library that makes its system calls on the data directory fail or stall. */
public final class DiskFaultInjector {
    private static final Path COMPILER = Path.of("/usr/bin/cc");

    public enum Fault {
        FAILED_FSYNC,
        STALLED_FSYNC,
        STALLED_READ,
        SLOW_READ,
        FAILED_READ,
        INTERMITTENT_READ,
        SLOW_REDO_FILE,
        FULL_DISK
    }

    interface Shutdown {
        void endProcess() throws IOException;
    }

    private final Path directory;

    public DiskFaultInjector(LocalProcess process, Path dataDirectory, Path directory) throws Exception {
        this(process, dataDirectory, directory, process::kill);
    }

    /** {@code shutdown} must end the process, and can then prepare faults for its files. */
    DiskFaultInjector(LocalProcess process, Path dataDirectory, Path directory, Shutdown shutdown) throws Exception {
        this.directory = directory;
        long pid = process.findHandle().orElseThrow().pid();
        ProcessBuilder builder = new ProcessBuilder(
                        Files.readString(Path.of("/proc/" + pid + "/cmdline")).split("\0"))
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(process.getLogFile().toFile()));
        preloadLibrary(builder, dataDirectory, directory);
        shutdown.endProcess();
        Files.writeString(
                process.getLogFile().resolveSibling("pid"),
                Long.toString(builder.start().pid()));
    }

    /** Makes {@code dataDirectory} behave as a file system of {@code byteCount} bytes for the process of {@code builder}. */
    public static void limitCapacity(ProcessBuilder builder, Path dataDirectory, Path directory, long byteCount)
            throws Exception {
        preloadLibrary(builder, dataDirectory, directory);
        setCapacity(directory, byteCount);
    }

    private static void preloadLibrary(ProcessBuilder builder, Path dataDirectory, Path directory) throws Exception {
        assumeTrue(Files.isExecutable(COMPILER), COMPILER + " is not installed");
        builder.environment().put("LD_PRELOAD", compileLibrary(directory).toString());
        builder.environment().put("QUORATE_FAULT_DIRECTORY", directory.toString());
        builder.environment()
                .put("QUORATE_FAULT_PREFIX", dataDirectory.toRealPath().toString());
    }

    private static Path compileLibrary(Path directory) throws Exception {
        Path source =
                Path.of(DiskFaultInjector.class.getResource("disk-faults.c").toURI());
        Path library = directory.resolve("disk-faults.so");
        Process compiler = new ProcessBuilder(
                        COMPILER.toString(), "-shared", "-fPIC", "-o", library.toString(), source.toString())
                .start();
        String errors = new String(compiler.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(compiler.waitFor()).as(errors).isZero();
        return library;
    }

    public void startFault(Fault fault) throws IOException {
        Files.createFile(directory.resolve(fault.name()));
    }

    /** Makes the data directory behave as a file system of this size. */
    void setCapacity(long byteCount) throws IOException {
        setCapacity(directory, byteCount);
    }

    /** Also takes effect for an injector that is created in {@code directory} later, from the start of its node. */
    static void setCapacity(Path directory, long byteCount) throws IOException {
        try (RandomAccessFile file =
                new RandomAccessFile(directory.resolve("CAPACITY").toFile(), "rw")) {
            file.setLength(byteCount);
        }
    }

    /** Makes reads of the middle of {@code file} fail with EIO. */
    void addUnreadableSector(Path file) throws IOException {
        addUnreadableSector(directory, file);
    }

    /** Also takes effect for a node whose injector in {@code directory} has yet to start it. */
    static void addUnreadableSector(Path directory, Path file) throws IOException {
        Files.createSymbolicLink(directory.resolve("UNREADABLE_FILE"), file.toAbsolutePath());
    }

    /** Returns a complete table file that contains {@code text} uncompressed. */
    static Optional<Path> findTableFile(Path dataDirectory, String text) throws IOException {
        for (File file :
                AbsenceIT.listFiles(dataDirectory.resolve("tables").toFile()).toList()) {
            try {
                String content = file.getName().endsWith(".sst")
                        ? Files.readString(file.toPath(), StandardCharsets.ISO_8859_1)
                        : "";
                if (content.contains(text) && content.contains("rocksdb.properties")) {
                    return Optional.of(file.toPath());
                }
            } catch (NoSuchFileException _) {
                // A compaction has deleted the file.
            }
        }
        return Optional.empty();
    }

    void removeUnreadableSector() throws IOException {
        Files.delete(directory.resolve("UNREADABLE_FILE"));
    }

    public void endFault(Fault fault) throws IOException {
        Files.delete(directory.resolve(fault.name()));
    }
}
