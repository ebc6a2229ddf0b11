package io.quorate.cli.recovery;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.quorate.cluster.admin.NodeStatus;
import io.quorate.node.storage.DataDirectory;
import io.quorate.platform.Directories;
import io.quorate.store.Cursor;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import io.quorate.store.StoreOptions;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Comparator;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Damages the tables of nodes without log entries. */
record TableDamage(ClusterFixture cluster) {
    /** Restarts {@code nodeId} without the entries from position {@code keptCount} on, in the given indexes. */
    void truncateIndexes(String nodeId, String table, int keptCount, int... indexNumbers) {
        stopAfterApply(nodeId);
        try (Store store = Store.open(getTablesDirectory(nodeId), StoreOptions.SMALL);
                ReadView view = store.openReadView()) {
            for (int indexNumber : indexNumbers) {
                long keyspaceId = view.getCatalog()
                        .getTable("shop", table)
                        .indexes()
                        .get(indexNumber)
                        .keyspaceId();
                try (Cursor cursor = view.openCursor(keyspaceId, null, null, false)) {
                    for (int position = 0; cursor.next(); position++) {
                        if (position >= keptCount) {
                            store.getApplier().getBatch().delete(view.getKeyspace(keyspaceId), cursor.getKey());
                        }
                    }
                }
            }
            store.getApplier().writeBatch();
            store.flush();
        }
        cluster.startProcess(nodeId);
        cluster.waitUntilHealthy(RecoveryFixture.GROUP);
    }

    /** Restarts {@code nodeId} without the last metadata record whose key starts with {@code prefix}. */
    void deleteMetadata(String nodeId, String prefix) {
        stopAfterApply(nodeId);
        try (Store store = Store.open(getTablesDirectory(nodeId), StoreOptions.SMALL)) {
            store.getApplier()
                    .getBatch()
                    .deleteMetadata(prefix + store.listMetadata(prefix).lastKey());
            store.getApplier().writeBatch();
            store.flush();
        }
        cluster.startProcess(nodeId);
    }

    /** Restarts {@code nodeId}, which flushes its tables. */
    void restartNode(String nodeId) {
        stopAfterApply(nodeId);
        cluster.startProcess(nodeId);
        cluster.waitUntilHealthy(RecoveryFixture.GROUP);
    }

    void corruptLargestFile(String nodeId) throws IOException {
        File largest = Directories.listRecursively(getTablesDirectory(nodeId)).stream()
                .map(Path::toFile)
                .filter(file -> file.getName().endsWith(".sst"))
                .max(Comparator.comparingLong(File::length))
                .orElseThrow();
        try (RandomAccessFile file = new RandomAccessFile(largest, "rw")) {
            file.seek(file.length() / 2);
            file.writeLong(0);
        }
    }

    /** Runs {@code action} during a slow migration, for which the background check pauses for 5 minutes. */
    void runWithoutBackgroundCheck(ThrowingCallable action) throws SQLException {
        cluster.executeSql(
                RecoveryFixture.GROUP,
                "CREATE TABLE shop.slow (id INT PRIMARY KEY)",
                "INSERT INTO shop.slow SELECT id FROM shop.items");
        String id = cluster.runJsonCommand(
                        "migration",
                        "start",
                        "ALTER TABLE slow MODIFY id BIGINT, ALGORITHM=COPY",
                        "--database=shop",
                        "--max-rows-per-second=1")
                .get("id")
                .asString();
        try {
            assertThatCode(action).doesNotThrowAnyException();
        } finally {
            cluster.waitForPrimary(RecoveryFixture.GROUP);
            cluster.runCommand("migration", "cancel", id).assertExitCode(0);
            dropTable("slow");
        }
    }

    /** Repeats the statement, because the check can depose the primary meanwhile. */
    void dropTable(String tableName) {
        Polling.waitUntil("the table is dropped", () -> {
            try {
                cluster.executeSql(RecoveryFixture.GROUP, "DROP TABLE IF EXISTS shop." + tableName);
                return true;
            } catch (SQLException e) {
                // A deposed primary refuses the statement, reports an unknown outcome or closes the connection.
                if (e.getErrorCode() != 1290 && !String.valueOf(e.getSQLState()).startsWith("08")) {
                    throw e;
                }
                return false;
            }
        });
    }

    private void stopAfterApply(String nodeId) {
        long commitIndex = cluster.readGroup(RecoveryFixture.GROUP).listStatuses().stream()
                .mapToLong(NodeStatus::commitIndex)
                .max()
                .orElseThrow();
        Polling.waitUntil(
                nodeId + " has applied every write",
                () -> cluster.readGroup(RecoveryFixture.GROUP).listStatuses().stream()
                        .anyMatch(status -> status.id().equals(nodeId) && status.appliedIndex() >= commitIndex));
        cluster.getProcess(nodeId).stop();
    }

    private Path getTablesDirectory(String nodeId) {
        return new DataDirectory(cluster.getConfig().getNode(nodeId).dataDirectory()).getTablesDirectory();
    }
}
