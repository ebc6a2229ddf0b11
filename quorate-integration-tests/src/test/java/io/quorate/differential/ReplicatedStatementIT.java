package io.quorate.differential;

import static io.quorate.testing.SqlAssertions.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.quorate.schema.Collation;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.ddl.CreateTable;
import io.quorate.sql.ddl.DdlParser;
import io.quorate.testing.BinlogPosition;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.MysqlReplica;
import io.quorate.testing.MysqlServer;
import io.quorate.testing.Polling;
import io.quorate.testing.TableComparison;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A MySQL replica must have the definitions and rows of the group after each generated or real schema change. */
class ReplicatedStatementIT {
    @RegisterExtension
    @Order(1)
    static final MysqlServer MYSQL = new MysqlServer().withBinaryLog(1);

    @RegisterExtension
    static final ClusterFixture CLUSTER =
            new ClusterFixture(1).withNodesPerGroup(3).withRouters(1);

    private static final int FIRST_SEED = Integer.getInteger("replicated.firstSeed", 20);
    private static final int SEED_COUNT = Integer.getInteger("replicated.seedCount", 12);
    private static final int ROUND_COUNT = 8;
    private static final int WRITES_PER_ROUND = 5;

    private final MysqlReplica replica = new MysqlReplica(MYSQL, CLUSTER);
    private Connection source;
    private Connection mysql;
    private String database;

    static IntStream listSeeds() {
        return IntStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT);
    }

    private void startReplication(String name) throws SQLException {
        database = name;
        source = CLUSTER.connectToPrimary("g1");
        mysql = MYSQL.openConnection();
        replica.startAfterGtids(
                CLUSTER.getConfig().getRouter(null).writeAddress(),
                BinlogPosition.read(source).gtids());
        executeSql(source, "CREATE DATABASE " + name, "USE " + name);
    }

    @AfterEach
    void dropDatabase() throws SQLException {
        executeSql(source, "DROP DATABASE " + database);
        executeSql(mysql, "STOP REPLICA");
        source.close();
        mysql.close();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void replicatesGeneratedStatements(int seed) throws SQLException {
        startReplication("seed" + seed);
        Random random = Seeds.createRandom(seed);
        DdlGenerator ddl = new DdlGenerator(random);
        executeSql(source, "SET time_zone = '%s'".formatted(random.nextBoolean() ? "+00:00" : "+05:30"));
        Polling.waitUntil("a definition is valid", () -> tryStatement(ddl.generateCreateTable()));
        for (int round = 0; round < ROUND_COUNT; round++) {
            String definition = readDefinition();
            TableDefinition table = ((CreateTable) DdlParser.parseStatement(definition, database))
                    .buildDefinition(Collation.DEFAULT, ZoneOffset.UTC);
            DataStatementGenerator statements = new DataStatementGenerator(table, random);
            for (int count = 0; count < WRITES_PER_ROUND; count++) {
                tryStatement(statements.generateWrite());
            }
            String alter = ddl.generateAlterTable(table);
            tryStatement(alter);
            assertSameState(alter + " on " + definition);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"combinations", "expressions", "keyless", "museum", "orders", "orm", "shop"})
    void replicatesApplicationSchema(String name) throws IOException, SQLException {
        startReplication(name);
        for (String sql : Files.readString(Path.of("src/test/resources/schemas", name + ".sql"))
                .strip()
                .split(";\n", -1)) {
            // The stream would stop at the numbering of several rows without a key, as MysqlReplicaIT shows.
            if (sql.matches("(?s).*ALTER TABLE history ADD.*AUTO_INCREMENT.*")) {
                executeSql(source, "DELETE FROM history");
            }
            tryStatement(sql);
        }
        assertSameState(name);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ADD f FLOAT DEFAULT 1.2345678, ADD g FLOAT DEFAULT 16777215, ADD h FLOAT DEFAULT -3.4028234e38",
                "ADD d DOUBLE DEFAULT -1.2345678901234567e-100",
                "ADD c TIMESTAMP DEFAULT (CURDATE())",
                "ADD c TIMESTAMP DEFAULT ('2024-01-01 00:00:00')",
                "ADD c TIME(6) DEFAULT (NOW(6))",
                "ADD c DATE DEFAULT (CURDATE()), ADD d TIME DEFAULT (UTC_TIMESTAMP())",
                "ADD s CHAR(1) DEFAULT 'a'; ADD g INT AS (s = 'A') STORED; MODIFY s CHAR(1) COLLATE utf8mb4_bin",
                "ADD s CHAR(4) CHARSET latin1 DEFAULT 'a'; MODIFY s BINARY(4)",
                "RENAME INDEX by_a TO renamed; ADD id INT AUTO_INCREMENT PRIMARY KEY",
                "DROP KEY by_a; ADD UNIQUE by_a (a); DROP KEY by_b, ADD UNIQUE by_b (b); ADD id INT AUTO_INCREMENT UNIQUE"
            })
    void reproducesValuesOfAddedColumns(String changes) throws SQLException {
        startReplication("added" + Integer.toUnsignedString(changes.hashCode()));
        executeSql(
                source,
                "SET time_zone = '+05:30'",
                "CREATE TABLE t (a INT NOT NULL, b INT NOT NULL, UNIQUE by_a (a), UNIQUE by_b (b))",
                "INSERT INTO t VALUES (1, 3), (2, 2), (3, 1)");
        for (String clauses : changes.split("; ", -1)) {
            executeSql(source, "ALTER TABLE t " + clauses);
        }
        assertSameState(changes);
    }

    private String readDefinition() throws SQLException {
        try (Statement statement = source.createStatement();
                ResultSet result = statement.executeQuery("SHOW CREATE TABLE t")) {
            assertThat(result.next()).isTrue();
            return result.getString(2);
        }
    }

    private boolean tryStatement(String sql) {
        return catchThrowable(() -> executeSql(source, sql)) == null;
    }

    private void assertSameState(String context) {
        assertThatCode(() -> {
                    replica.waitUntilCurrent(source);
                    try (Connection actual = CLUSTER.connectToPrimary("g1")) {
                        TableComparison.assertSameTables(mysql, actual, database);
                        for (String query : List.of(
                                "SELECT TABLE_NAME, COLUMN_NAME, ORDINAL_POSITION, COLUMN_TYPE, IS_NULLABLE, COLLATION_NAME, COLUMN_COMMENT FROM information_schema.COLUMNS",
                                "SELECT TABLE_NAME, TABLE_COLLATION, TABLE_COMMENT FROM information_schema.TABLES",
                                "SELECT TABLE_NAME, INDEX_NAME, IS_VISIBLE FROM information_schema.STATISTICS",
                                "SELECT TABLE_NAME, CONSTRAINT_NAME, ENFORCED FROM information_schema.TABLE_CONSTRAINTS")) {
                            TableComparison.assertSameRows(
                                    mysql, actual, query + " WHERE TABLE_SCHEMA = '" + database + "'");
                        }
                    }
                })
                .as(context)
                .doesNotThrowAnyException();
    }
}
