package io.quorate.importer;

import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryColumn;

import io.quorate.cluster.Address;
import io.quorate.schema.SqlQuoting;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.MysqlReplica;
import io.quorate.testing.MysqlServer;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** After an import of every type, the former source replicates from the group. So does a server that sees the import itself. */
class ReverseReplicationIT {
    @RegisterExtension
    @Order(1)
    static final MysqlServer SOURCE = new MysqlServer().withBinaryLog(1);

    @RegisterExtension
    @Order(2)
    static final MysqlServer OBSERVER = new MysqlServer().withBinaryLog(2);

    @RegisterExtension
    static final ClusterFixture CLUSTER =
            new ClusterFixture(1).withNodesPerGroup(3).withRouters(1);

    @Test
    void replicatesToTheFormerSource() throws Exception {
        Address address = CLUSTER.getConfig().getRouter(null).writeAddress();
        TestImport shop = new TestImport(CLUSTER, "shop");
        MysqlReplica observer = new MysqlReplica(OBSERVER, CLUSTER);
        MysqlReplica formerSource = new MysqlReplica(SOURCE, CLUSTER);
        TestImport.createAccount(SOURCE);
        List<String> tables;
        try (Connection source = SOURCE.openConnection()) {
            SourceDatabase.createTables(source);
            tables = queryColumn(source, "SHOW TABLES FROM shop");
        }
        observer.startAfterGtids(address, "");
        try (SourceWriters writers = new SourceWriters(SOURCE)) {
            shop.startImport(SOURCE, "--json-as-text", "--wait").assertExitCode(0);
            writers.waitForCommits(100);
        }
        TestImport.executeOn(SOURCE, "SET PERSIST super_read_only = ON");
        shop.runCommand("complete", "--wait").assertExitCode(0);
        observer.assertSameTables("shop");

        try (Connection target = CLUSTER.connectToPrimary("g1")) {
            executeSql(target, "USE shop", "UPDATE orders SET revision = revision + 1 WHERE id < 1000");
            for (String table : tables) {
                // The former source has these JSON documents with other types, and so does not find the rows.
                if (!table.equals("keyless_types")) {
                    executeSql(target, "DELETE FROM %s LIMIT 100".formatted(SqlQuoting.quoteIdentifier(table)));
                }
            }
            formerSource.startAfterGtids(
                    address, shop.readStatus().get("completion_gtids").asString());
            executeSql(
                    target,
                    "ALTER TABLE orders MODIFY amount DECIMAL(14,4) NOT NULL, ADD priority SMALLINT NOT NULL DEFAULT 0, ALGORITHM=COPY",
                    "INSERT INTO orders VALUES (NULL, 1, 1, 1, 1, NOW(), 'first', NULL, 3)",
                    "UPDATE all_types SET c0 = c0 + 5000");
        }
        observer.assertSameTables("shop");
        formerSource.assertSameTables("shop");
    }
}
