package io.quorate.node.migration;

import static io.quorate.node.migration.MigratingTable.GROUP;
import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.node.storage.DataDirectory;
import io.quorate.schema.IndexDefinition;
import io.quorate.store.Keyspace;
import io.quorate.store.KeyspaceName;
import io.quorate.store.Store;
import io.quorate.store.StoreOptions;
import io.quorate.testing.ClusterFixture;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rocksdb.SstFileMetaData;

/** Damages a file of a shadow table after its verification. */
class ShadowDamageIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    private static final String CHANGE = "MODIFY price DECIMAL(14,4) NOT NULL, ALGORITHM=COPY";

    @Test
    void neverServesTheDamagedRowsAndRepairsTheNodeAfterTheCutOver() throws Exception {
        MigratingTable table = new MigratingTable(CLUSTER, CHANGE);
        String node = CLUSTER.listReplicas(GROUP).getFirst();
        table.startMigration(CHANGE, "--postpone-cut-over");
        table.waitUntilAllNodesAreReady();
        CLUSTER.getProcess(node).stop();
        corruptFile(findLargestShadowFile(node));
        CLUSTER.startProcess(node);

        table.runControl("complete", "--wait").assertExitCode(0);

        List<List<String>> expected;
        try (Connection connection = table.connectToPrimary()) {
            expected = MigratingTable.queryRows(connection, "SELECT id, code, ROUND(price, 2) FROM expected");
        }
        waitUntil(node + " has replaced its tables", () -> {
            try (Connection connection = CLUSTER.connectToNode(node)) {
                assertThat(MigratingTable.queryRows(
                                connection, "SELECT id, code, ROUND(price, 2) FROM " + table.getId() + ".items"))
                        .isEqualTo(expected);
            } catch (SQLException e) {
                // A storage error, a quarantined node, or a closed connection.
                assertThat(e.getErrorCode()).as("%s", e).isIn(1030, 1290, 0);
            }
            return Files.readString(CLUSTER.getProcess(node).getLogFile()).contains("installed a snapshot");
        });
        CLUSTER.waitUntilHealthy(GROUP);
        table.writeRandomRows();
        table.assertEqualsExpected();
    }

    /** The shadow table's rows have the first keyspace id that the catalog lacks. */
    private static Path findLargestShadowFile(String node) {
        Path directory = new DataDirectory(CLUSTER.getConfig().getNode(node).dataDirectory()).getTablesDirectory();
        try (Store store = Store.open(directory, StoreOptions.SMALL)) {
            long lastKeyspaceId = store.getCatalog().listTables().stream()
                    .flatMap(table -> table.indexes().stream())
                    .mapToLong(IndexDefinition::keyspaceId)
                    .max()
                    .orElseThrow();
            Keyspace rows = store.openKeyspaces(List.of(new KeyspaceName.Index(lastKeyspaceId + 1)))
                    .getFirst();
            SstFileMetaData file = rows.getRocksDb().getColumnFamilyMetaData(rows.getHandle()).levels().stream()
                    .flatMap(level -> level.files().stream())
                    .max(Comparator.comparingLong(SstFileMetaData::size))
                    .orElseThrow();
            return Path.of(file.path(), file.fileName());
        }
    }

    private static void corruptFile(Path path) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(file.length() / 2);
            int value = file.read();
            file.seek(file.length() / 2);
            file.write(value ^ 1);
        }
    }
}
