package io.quorate.binlog;

import static io.quorate.testing.SqlAssertions.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.Address;
import io.quorate.schema.Column;
import io.quorate.schema.TableDefinition;
import io.quorate.testing.BinlogPosition;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.MysqlReplica;
import io.quorate.testing.MysqlServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** After each change of a {@link SchemaChangeSequence}, a MySQL replica has the group's tables, and Debezium has their columns. */
class GeneratedSchemaChangeIT {
    @RegisterExtension
    @Order(1)
    static final MysqlServer MYSQL = new MysqlServer().withBinaryLog(1);

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withNodesPerGroup(1);

    private final MysqlReplica replica = new MysqlReplica(MYSQL, CLUSTER);
    private int markerCount;

    @BeforeAll
    static void loadTimeZone() throws SQLException {
        MYSQL.loadTimeZone(SchemaChangeSequence.NAMED_ZONE);
    }

    static LongStream listSeeds() {
        return SchemaChangeSequence.listSeeds(1, 5);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void followsGeneratedChanges(long seed, @TempDir Path directory) throws Exception {
        SchemaChangeSequence sequence = new SchemaChangeSequence(seed);
        String database = sequence.getDatabase();
        Address address =
                CLUSTER.getConfig().getNode(CLUSTER.waitForPrimary("g1")).sqlAddress();
        try (Connection group = CLUSTER.connectToPrimary("g1")) {
            replica.startAfterGtids(address, BinlogPosition.read(group).gtids());
            executeSql(group, "CREATE DATABASE shop", "CREATE TABLE shop.markers (id INT PRIMARY KEY)");
            addMarker(group);
            try (DebeziumConsumer debezium = new DebeziumConsumer(
                    address,
                    "admin",
                    CLUSTER.getCluster().getCredentials().adminPassword(),
                    directory,
                    Map.of("database.include.list", "shop," + database, "poll.interval.ms", "10"))) {
                debezium.waitForRows("markers", markerCount);
                sequence.createTables(group);
                sequence.runChanges(group, tables -> {
                    addMarker(group);
                    replica.assertSameDatabase(database);
                    assertSameColumns(debezium, tables);
                });
            } finally {
                replica.stopAndDropDatabases(database, "shop");
            }
        }
    }

    private void addMarker(Connection group) throws SQLException {
        markerCount++;
        executeSql(group, "INSERT INTO shop.markers VALUES (%d)".formatted(markerCount));
    }

    private void assertSameColumns(DebeziumConsumer debezium, List<TableDefinition> tables) {
        debezium.waitForRows("markers", markerCount);
        for (TableDefinition table : tables) {
            assertThat(debezium.listLastColumnNames(table.name()))
                    .as("Debezium's columns of " + table.name())
                    .isEqualTo(
                            table.declaredColumns().stream().map(Column::name).toList());
            if (table.primaryKey().isDeclaredPrimary()) {
                assertThat(debezium.listLastKeyNames(table.name()))
                        .as("Debezium's key of " + table.name())
                        .isEqualTo(table.getIndexColumns(table.primaryKey()).stream()
                                .map(Column::name)
                                .toList());
            }
        }
    }
}
