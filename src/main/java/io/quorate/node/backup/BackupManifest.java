package io.quorate.node.backup;

import io.quorate.cluster.AtomicFiles;
import io.quorate.cluster.OperationException;
import io.quorate.cluster.admin.Json;
import io.quorate.platform.Directories;
import io.quorate.store.StoreCheckpoint;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;

/**
 * The file {@code backup.json}, which is written last and so marks a complete backup.
 *
 * @param logIndex the backup holds exactly the entries up to this index
 */
public record BackupManifest(
        int formatVersion,
        String group,
        String node,
        long epoch,
        long logIndex,
        Instant createdAt,
        List<TableFile> files) {
    static final int FORMAT_VERSION = 1;

    private static final String FILE_NAME = "backup.json";

    /** One file in {@link #getTablesDirectory}. */
    public record TableFile(String name, long byteCount, String sha256) {}

    static Path getTablesDirectory(Path backupDirectory) {
        return backupDirectory.resolve("tables");
    }

    static BackupManifest read(Path backupDirectory) throws IOException {
        Path file = backupDirectory.resolve(FILE_NAME);
        if (!Files.isRegularFile(file)) {
            throw OperationException.ofFailure(
                    "%s is not a complete backup: %s is missing".formatted(backupDirectory, FILE_NAME));
        }
        try {
            String text = Files.readString(file);
            int version = Json.MAPPER.readTree(text).path("format_version").asInt(0);
            if (version != FORMAT_VERSION) {
                throw OperationException.ofFailure(
                        "cannot read %s: format version=%d, supported version=%d; use the release that wrote it, or a newer one"
                                .formatted(file, version, FORMAT_VERSION));
            }
            return Json.MAPPER
                    .readerFor(BackupManifest.class)
                    .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
                    .readValue(text);
        } catch (JacksonException e) {
            throw new OperationException(
                    OperationException.Kind.FAILED, "the backup is damaged: " + file + " is not a valid manifest", e);
        }
    }

    void write(Path backupDirectory) {
        AtomicFiles.writePrivateFile(backupDirectory.resolve(FILE_NAME), Json.formatIndented(this));
    }

    public long getByteCount() {
        return files.stream().mapToLong(TableFile::byteCount).sum();
    }

    /** Throws unless {@code tablesDirectory} holds exactly the listed files, at the stated log index. */
    void verifyTables(Path tablesDirectory) throws IOException {
        List<TableFile> actualFiles = describeFiles(tablesDirectory);
        List<String> differingNames = Stream.concat(files.stream(), actualFiles.stream())
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
                .entrySet()
                .stream()
                .filter(entry -> entry.getValue() != 2)
                .map(entry -> entry.getKey().name())
                .distinct()
                .sorted()
                .toList();
        if (!actualFiles.equals(files)) {
            throw OperationException.ofFailure(
                    "the backup is damaged: these files are changed, missing or unlisted: " + differingNames);
        }
        long actualIndex = new StoreCheckpoint(tablesDirectory).readAppliedIndex();
        if (actualIndex != logIndex) {
            throw OperationException.ofFailure("the backup is damaged: its tables are at log_index=%d, expected %d"
                    .formatted(actualIndex, logIndex));
        }
    }

    static List<TableFile> describeFiles(Path directory) throws IOException {
        return Directories.listChildren(directory).parallelStream()
                .map(BackupManifest::describeFile)
                .toList();
    }

    private static TableFile describeFile(Path file) {
        try (DigestInputStream input =
                new DigestInputStream(Files.newInputStream(file), MessageDigest.getInstance("SHA-256"))) {
            long byteCount = input.transferTo(OutputStream.nullOutputStream());
            return new TableFile(
                    file.toFile().getName(),
                    byteCount,
                    HexFormat.of().formatHex(input.getMessageDigest().digest()));
        } catch (IOException | NoSuchAlgorithmException e) {
            throw OperationException.ofFailure("cannot compute the SHA-256 of " + file, e);
        }
    }
}
