package io.quorate.node.storage;

import io.quorate.platform.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Associates a node's tables with its log through an empty file of the same name in both directories
 * (journal/bugs/bug-foreign-tables-are-served.md). The name holds the owner and a random suffix, so damage to file contents
 * cannot change either.
 */
record StorageIdFiles(DataDirectory directory) {
    private static final Logger LOG = LoggerFactory.getLogger(StorageIdFiles.class);
    private static final String NAME_PREFIX = "storage-id-";

    /** Throws unless both directories belong to {@code owner}. Earlier releases write no id, so a missing one is accepted. */
    void checkOwners(StorageOwner owner) throws IOException {
        List<String> logOwners = listOwners(directory.getLogDirectory());
        List<String> tablesOwners = listOwners(directory.getTablesDirectory());
        if (!logOwners.isEmpty() && !logOwners.containsAll(tablesOwners)) {
            throw new IOException(
                    "%s and %s belong to different nodes (%s and %s); mount this node's own volumes, or move the tables away to rebuild them from the group"
                            .formatted(
                                    directory.getLogDirectory(),
                                    directory.getTablesDirectory(),
                                    String.join(", ", logOwners),
                                    String.join(", ", tablesOwners)));
        }
        requireOwner(directory.getLogDirectory(), owner);
        requireOwner(directory.getTablesDirectory(), owner);
    }

    private static void requireOwner(Path parent, StorageOwner owner) throws IOException {
        String expectedOwner = formatOwner(owner);
        for (String actualOwner : listOwners(parent)) {
            if (!actualOwner.equals(expectedOwner)) {
                throw new IOException(
                        "%s belongs to %s, expected %s (NODE@CLUSTER); mount this node's own volumes, or move the directory away. If it is meant for this node, delete the %s* files in log/ and tables/"
                                .formatted(parent, actualOwner, expectedOwner, NAME_PREFIX));
            }
        }
    }

    private static String formatOwner(StorageOwner owner) {
        return owner.nodeId() + "@" + owner.clusterId();
    }

    /** Returns false if either directory has no id, because earlier releases write none. */
    boolean hasForeignTables() throws IOException {
        List<String> logNames = listNames(directory.getLogDirectory());
        return !logNames.isEmpty() && !logNames.containsAll(listNames(directory.getTablesDirectory()));
    }

    /** Keeps foreign tables under their id, because the quarantine may hold the only copy of the log's own. */
    void quarantineForeignTables() throws IOException {
        Path tables = directory.getTablesDirectory();
        directory.attachMarkers();
        directory.quarantineUnderName(tables, listNames(tables).getFirst());
    }

    /** Returns the id file of the newest quarantined tables that belong to the log, unless the current tables do. */
    Optional<Path> findQuarantinedIdFile() throws IOException {
        List<String> logNames = listNames(directory.getLogDirectory());
        if (logNames.isEmpty() || listNames(directory.getTablesDirectory()).equals(logNames)) {
            return Optional.empty();
        }
        return directory.listTablesWithoutLog().stream()
                .map(copy -> copy.resolve(logNames.getFirst()))
                .filter(Files::isRegularFile)
                .max(Comparator.comparingLong(file -> file.toFile().lastModified()));
    }

    /** Returns whether the quarantine holds tables that the return of their log would bring back. */
    boolean hasTablesWithoutLog() throws IOException {
        for (Path copy : directory.listTablesWithoutLog()) {
            if (!listNames(copy).isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** Gives both directories one id. A failure is only logged, because a node must start on a full disk. */
    void assignId(StorageOwner owner) {
        try {
            List<String> logNames = listNames(directory.getLogDirectory());
            String name = logNames.isEmpty()
                    ? NAME_PREFIX + formatOwner(owner) + "." + UUID.randomUUID()
                    : logNames.getFirst();
            // A new id reaches the log last, so that no crash leaves two different ids.
            replaceFiles(directory.getTablesDirectory(), name);
            replaceFiles(directory.getLogDirectory(), name);
        } catch (IOException | UncheckedIOException e) {
            LOG.warn(
                    "cannot write the storage id in {}, so the next start cannot detect another node's tables: {}",
                    directory.root(),
                    e.getMessage());
        }
    }

    private static void replaceFiles(Path parent, String name) throws IOException {
        List<String> existingNames = listNames(parent);
        if (existingNames.equals(List.of(name))) {
            return;
        }
        for (String existingName : existingNames) {
            Files.delete(parent.resolve(existingName));
        }
        Files.createFile(parent.resolve(name));
        Directories.syncDirectory(parent);
    }

    private static List<String> listOwners(Path parent) throws IOException {
        return listNames(parent).stream()
                .map(name -> name.substring(NAME_PREFIX.length()).replaceFirst("\\.[^.]*$", ""))
                .toList();
    }

    private static List<String> listNames(Path parent) throws IOException {
        if (!Files.exists(parent)) {
            return List.of();
        }
        return Directories.listChildren(parent).stream()
                .filter(path -> !Files.isDirectory(path))
                .map(path -> path.toFile().getName())
                .filter(name -> name.startsWith(NAME_PREFIX))
                .toList();
    }
}
