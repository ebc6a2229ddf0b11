package io.quorate.node.check;

import io.quorate.base.AtomicFiles;
import io.quorate.base.OperationException;
import io.quorate.cluster.admin.Json;
import io.quorate.node.storage.DataDirectory;
import io.quorate.platform.Directories;
import io.quorate.store.Store;
import io.quorate.store.payload.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** The marker that keeps a node quarantined across restarts, and the copies of the tables that repairs replaced. */
record QuarantineFiles(Path dataDirectory) {
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_COPY_COUNT = 2;

    /** {@code differenceIndex} is that of {@link RepairArbiter.Request}. */
    record Marker(int formatVersion, long differenceIndex, String reason, long createdAtMillis) {
        /** Divergent tables can give wrong answers, while corrupt ones give errors. */
        boolean isDivergent() {
            return differenceIndex != RepairArbiter.NO_DIFFERENCE;
        }
    }

    @Nullable
    Marker readMarker(long appliedIndex) {
        if (!Files.exists(getMarkerFile())) {
            return null;
        }
        try {
            Marker marker = Json.MAPPER.readValue(getMarkerFile(), Marker.class);
            if (marker.formatVersion() != FORMAT_VERSION) {
                throw OperationException.ofFailure("cannot read %s: format version=%d, supported version=%d"
                        .formatted(getMarkerFile(), marker.formatVersion(), FORMAT_VERSION));
            }
            return marker;
        } catch (JacksonException e) {
            return writeMarker(appliedIndex, "its quarantine marker was unreadable");
        }
    }

    Marker writeMarker(long differenceIndex, String reason) {
        Marker marker = new Marker(FORMAT_VERSION, differenceIndex, reason, System.currentTimeMillis());
        AtomicFiles.writePrivateFile(getMarkerFile(), Json.formatIndented(marker));
        return marker;
    }

    void deleteMarker() {
        Directories.deleteRecursively(getMarkerFile());
        Directories.syncDirectory(dataDirectory);
    }

    /** Hard-links the tables into {@code quarantine/}, once for each marker. */
    void preserveTables(Store store, Marker marker) {
        Path directory = new DataDirectory(dataDirectory).getTablesQuarantineDirectory();
        try {
            Files.createDirectories(directory);
            Path copy = directory.resolve(DataDirectory.REPAIR_COPY_PREFIX + marker.createdAtMillis());
            if (Files.exists(copy)) {
                return;
            }
            Path incompleteCopy = directory.resolve(DataDirectory.INCOMPLETE_COPY_NAME);
            Directories.deleteRecursively(incompleteCopy);
            Files.move(store.createCheckpoint(incompleteCopy).directory(), copy);
            Directories.syncDirectory(directory);
            Directories.syncDirectory(directory.resolve(".."));
            Directories.listChildren(directory).stream()
                    .filter(path ->
                            path.toFile().getName().startsWith(DataDirectory.REPAIR_COPY_PREFIX) && !path.equals(copy))
                    .sorted(Comparator.reverseOrder())
                    .skip(MAX_COPY_COUNT - 1)
                    .forEach(Directories::deleteRecursively);
        } catch (IOException | StoreException e) {
            throw OperationException.ofFailure("cannot copy the tables to " + directory, e);
        }
    }

    private Path getMarkerFile() {
        return new DataDirectory(dataDirectory).getQuarantineMarker();
    }
}
