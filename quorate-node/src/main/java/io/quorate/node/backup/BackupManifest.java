package io.quorate.node.backup;

import io.quorate.base.AtomicFiles;
import io.quorate.base.OperationException;
import io.quorate.cluster.admin.Json;
import io.quorate.platform.Directories;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import io.quorate.store.StoreCheckpoint;
import io.quorate.store.StoreOptions;
import io.quorate.store.check.TableContent;
import io.quorate.store.payload.StoreException;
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
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The file {@code backup.json}, which is written last and so marks a complete backup.
 *
 * @param clusterId null in a backup of release 0.2.0 or earlier, as is {@code groupId}
 * @param logIndex the backup holds exactly the entries up to this index
 * @param createdAt the time of the data: the commit time of its last entry or, below group version 4, the start of the
 *     command. Release 0.2.0 and earlier ones recorded the end of the command.
 * @param confirmed whether a consistency check found the source's data equal to a majority's before the copy
 * @param tables empty in format version 1
 */
public record BackupManifest(
        int formatVersion,
        @Nullable UUID clusterId,
        String group,
        @Nullable String groupId,
        String node,
        long epoch,
        long logIndex,
        Instant createdAt,
        List<TableFile> files,
        boolean confirmed,
        List<TableContent> tables) {
    static final int FORMAT_VERSION = 2;

    static final String FILE_NAME = "backup.json";
    private static final List<String> OPTIONAL_PROPERTIES = List.of("cluster_id", "group_id");

    public BackupManifest {
        Stream.of(group, node, createdAt, files, tables).forEach(Objects::requireNonNull);
        if (groupId != null && !groupId.matches("[0-9a-f]{16}")) {
            throw new IllegalArgumentException("group_id=" + groupId + ", expected 16 hexadecimal digits");
        }
    }

    /** One file in {@link #getTablesDirectory}. */
    public record TableFile(String name, long byteCount, String sha256) {}

    /** The node whose data a backup holds. */
    public record Origin(
            UUID clusterId, String group, @Nullable String groupId, String node, long epoch) {}

    /**
     * Verifies {@code checkpoint}, moves it into {@code backupDirectory} in place of an earlier backup, and returns its
     * manifest, unwritten. {@code defaultTime} is the time of data below group version 4.
     */
    static BackupManifest adoptCheckpoint(
            Path checkpoint, Path backupDirectory, Origin origin, Instant defaultTime, boolean confirmed)
            throws IOException {
        long logIndex = Store.prepareSnapshot(checkpoint, StoreOptions.SMALL).getAppliedIndex();
        List<TableContent> tables = new StoreCheckpoint(checkpoint).readTables(TableContent::readTables);
        Instant commitTime = new StoreCheckpoint(checkpoint).<@Nullable Instant>readTables(ReadView::findCommitTime);
        Path tablesDirectory = getTablesDirectory(backupDirectory);
        Files.deleteIfExists(backupDirectory.resolve(FILE_NAME));
        Directories.deleteRecursively(tablesDirectory);
        Files.move(checkpoint, tablesDirectory);
        return new BackupManifest(
                FORMAT_VERSION,
                origin.clusterId(),
                origin.group(),
                origin.groupId(),
                origin.node(),
                origin.epoch(),
                logIndex,
                Objects.requireNonNullElse(commitTime, defaultTime),
                describeFiles(tablesDirectory),
                confirmed,
                tables);
    }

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
            JsonNode content = Json.MAPPER.readTree(Files.readAllBytes(file));
            int version = content.path("format_version").asInt(0);
            if (version == 1 && content instanceof ObjectNode properties) {
                properties.put("confirmed", false).putArray("tables");
            } else if (version != FORMAT_VERSION) {
                throw OperationException.ofFailure(
                        "cannot read %s: format version=%d, supported version=%d; use the release that wrote it, or a newer one"
                                .formatted(file, version, FORMAT_VERSION));
            }
            if (content instanceof ObjectNode properties) {
                OPTIONAL_PROPERTIES.stream()
                        .filter(name -> !properties.has(name))
                        .forEach(properties::putNull);
            }
            return Json.MAPPER
                    .readerFor(BackupManifest.class)
                    .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
                    .readValue(content);
        } catch (JacksonException e) {
            throw new OperationException(
                    OperationException.Kind.FAILED, "the backup is damaged: " + file + " is not a valid manifest", e);
        }
    }

    void write(Path backupDirectory) {
        AtomicFiles.writePrivateFile(backupDirectory.resolve(FILE_NAME), Json.formatIndented(this));
    }

    /** Returns null if the manifest does not list the tables. */
    public @Nullable Long findRowCount() {
        return formatVersion == 1 && tables.isEmpty()
                ? null
                : tables.stream().mapToLong(table -> table.rows().entryCount()).sum();
    }

    public long getByteCount() {
        return files.stream().mapToLong(TableFile::byteCount).sum();
    }

    /** Throws unless {@code tablesDirectory} holds exactly the listed files, at the stated log index. */
    void verifyTables(Path tablesDirectory) throws IOException {
        List<TableFile> actualFiles = describeFiles(tablesDirectory);
        if (!actualFiles.equals(files)) {
            throw OperationException.ofFailure("the backup is damaged: these files are changed, missing or unlisted: "
                    + listDifferences(files, actualFiles, TableFile::name));
        }
        long actualIndex = new StoreCheckpoint(tablesDirectory).readAppliedIndex();
        if (actualIndex != logIndex) {
            throw OperationException.ofFailure("the backup is damaged: its tables are at log_index=%d, expected %d"
                    .formatted(actualIndex, logIndex));
        }
    }

    /** Throws unless the rows have the listed digests and agree with their indexes. The result lists them in any version. */
    BackupManifest verifyContent(Path tablesDirectory) {
        List<TableContent> actualTables;
        try {
            actualTables = new StoreCheckpoint(tablesDirectory).readTables(TableContent::readTables);
        } catch (StoreException e) {
            throw OperationException.ofFailure("cannot read the tables of the backup", e);
        }
        describeMismatches(actualTables).ifPresent(mismatches -> {
            throw OperationException.ofFailure("the backup is damaged: " + mismatches);
        });
        if (formatVersion > 1 && !actualTables.equals(tables)) {
            throw OperationException.ofFailure(
                    "the backup is damaged: the rows of these tables differ from the manifest: "
                            + listDifferences(tables, actualTables, TableContent::table));
        }
        return new BackupManifest(
                formatVersion,
                clusterId,
                group,
                groupId,
                node,
                epoch,
                logIndex,
                createdAt,
                files,
                confirmed,
                actualTables);
    }

    static Optional<String> describeMismatches(List<TableContent> tables) {
        return tables.stream()
                .filter(table -> !table.mismatchedIndexes().isEmpty())
                .map(table -> "table=%s indexes=%s".formatted(table.table(), table.mismatchedIndexes()))
                .reduce((first, second) -> first + ", " + second)
                .map(list -> "rows and index entries disagree: " + list);
    }

    private static <T> List<String> listDifferences(List<T> expected, List<T> actual, Function<T, String> getName) {
        return Stream.concat(expected.stream(), actual.stream())
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
                .entrySet()
                .stream()
                .filter(entry -> entry.getValue() != 2)
                .map(entry -> getName.apply(entry.getKey()))
                .distinct()
                .sorted()
                .toList();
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
