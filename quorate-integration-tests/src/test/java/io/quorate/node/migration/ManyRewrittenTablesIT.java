package io.quorate.node.migration;

import static io.quorate.testing.Polling.waitUntil;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.security.Credentials;
import io.quorate.node.storage.DataDirectory;
import io.quorate.platform.Directories;
import io.quorate.store.NativeLibrary;
import io.quorate.testing.ClusterFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class ManyRewrittenTablesIT {
    private static final String GROUP = "g1";
    private static final int TABLE_COUNT = 10;
    private static final int INDEX_COUNT = 14;

    /** Those of 96 indexes, the shared one and that of the metadata. */
    private static final int EXPECTED_COLUMN_FAMILY_COUNT = 98;

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withRouters(1);

    @Test
    void keepsABoundedNumberOfColumnFamilies() throws Exception {
        try (Connection connection = DriverManager.getConnection(
                "jdbc:mysql://" + CLUSTER.getConfig().getRouter(null).writeAddress() + "/",
                Credentials.ADMIN_USER,
                CLUSTER.getCluster().getCredentials().adminPassword())) {
            executeSql(connection, "CREATE DATABASE shop", "USE shop");
            String indexes = IntStream.rangeClosed(1, INDEX_COUNT)
                    .mapToObj(", KEY (label(%d))"::formatted)
                    .collect(Collectors.joining());
            executeForEachTable(connection, "CREATE TABLE %s (id INT PRIMARY KEY, label VARCHAR(36)" + indexes + ")");
            for (int round = 0; round < 2; round++) {
                executeForEachTable(connection, "INSERT INTO %s VALUES (" + round + ", UUID())");
                executeForEachTable(
                        connection,
                        "ALTER TABLE %s MODIFY id " + (round == 0 ? "BIGINT" : "CHAR(8)") + ", ALGORITHM=COPY");
                executeForEachTable(connection, "UPDATE %s SET label = UUID()");
            }

            for (NodeConfig node : CLUSTER.getConfig().listNodes()) {
                waitUntil(
                        node.id() + " has moved its keyspaces",
                        () -> countColumnFamilies(node) == EXPECTED_COLUMN_FAMILY_COUNT);
            }
            for (int number = 0; number < TABLE_COUNT; number++) {
                assertThat(queryLong(connection, "SELECT COUNT(*) FROM t" + number))
                        .isEqualTo(2);
            }
        }
        assertThat(CLUSTER.runJsonCommand("group", "check", GROUP)
                        .get("entry_count")
                        .asLong())
                .isEqualTo(2 * TABLE_COUNT * (INDEX_COUNT + 1));
    }

    private static void executeForEachTable(Connection connection, String template) throws SQLException {
        for (int number = 0; number < TABLE_COUNT; number++) {
            executeSql(connection, template.replace("%s", "t" + number));
        }
    }

    private static int countColumnFamilies(NodeConfig node) throws IOException {
        NativeLibrary.loadLibrary();
        Path generation = Directories.listChildren(new DataDirectory(node.dataDirectory()).getTablesDirectory())
                .getFirst();
        try (Options options = new Options()) {
            return RocksDB.listColumnFamilies(options, generation.toString()).size();
        } catch (RocksDBException _) {
            // The node is appending to its manifest, or replacing its tables.
            return Integer.MAX_VALUE;
        }
    }
}
