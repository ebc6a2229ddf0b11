package io.quorate.binlog;

import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.Collation;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.ddl.CreateTable;
import io.quorate.sql.ddl.DdlParser;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * Runs the statements of one seed in a database of its own. {@code -Dderived.firstSeed} and {@code -Dderived.seedCount} select
 * other seeds than those of CI.
 */
public final class SchemaChangeSequence {
    public static final String NAMED_ZONE = "Europe/Berlin";

    private static final int CHANGE_COUNT = 30;
    private static final int INITIAL_TABLE_COUNT = 3;
    private static final int INTERNAL_ERROR = 1815;

    /** Checks the consumers after a change and the writes that follow it. */
    public interface Check {
        /** {@code insertedTables} have got a row since the change. */
        void verifyConsumers(List<TableDefinition> insertedTables) throws SQLException;
    }

    private final String database;
    private final Random random;
    private final SchemaChangeGenerator generator;
    private final String keyType;

    /** What a failure prints: the accepted DDL, and the settings that it had. */
    private final List<String> history = new ArrayList<>();

    public SchemaChangeSequence(long seed) {
        database = "seed" + seed;
        random = Random.from(new SplittableRandom(seed));
        generator = new SchemaChangeGenerator(random);
        keyType = generator.chooseKeyType();
    }

    public static LongStream listSeeds(long defaultFirstSeed, long defaultCount) {
        long firstSeed = Long.getLong("derived.firstSeed", defaultFirstSeed);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("derived.seedCount", defaultCount));
    }

    public String getDatabase() {
        return database;
    }

    /** {@code connection} is to the group or to the source of an import. */
    public void createTables(Connection connection) throws SQLException {
        executeSql(connection, "CREATE DATABASE " + database, "USE " + database);
        List<String> names = new ArrayList<>();
        while (names.size() < INITIAL_TABLE_COUNT) {
            String name = SchemaChangeGenerator.TABLE_NAMES.get(names.size());
            String sql = generator.generateCreateTable(name, keyType, names);
            if (tryStatement(connection, sql) >= 0) {
                history.add(sql);
                names.add(name);
            }
        }
        writeRows(connection);
    }

    public void runChanges(Connection group, Check check) throws SQLException {
        executeSql(group, "USE " + database);
        for (int count = 0; count < CHANGE_COUNT; count++) {
            List<TableDefinition> tables = readTables(group);
            String settings = "SET time_zone = '%s', foreign_key_checks = %d"
                    .formatted(random.nextBoolean() ? NAMED_ZONE : "+05:30", random.nextInt(4) == 0 ? 0 : 1);
            executeSql(group, settings);
            String sql;
            do {
                sql = generator.generateSchemaChange(tables, keyType);
            } while (tryStatement(group, sql) < 0);
            history.add(settings + "; " + sql);
            executeSql(group, "SET time_zone = '+00:00', foreign_key_checks = 1");
            try {
                check.verifyConsumers(writeRows(group));
            } catch (AssertionError | SQLException e) {
                throw new AssertionError(
                        "database=%s: %s\n%s".formatted(database, e.getMessage(), String.join(";\n", history)), e);
            }
        }
    }

    private List<TableDefinition> writeRows(Connection connection) throws SQLException {
        List<TableDefinition> insertedTables = new ArrayList<>();
        for (TableDefinition table : readTables(connection)) {
            tryStatement(connection, generator.generateUpdateOrDelete(table));
            if (tryStatement(connection, generator.generateInsert(table)) > 0) {
                insertedTables.add(table);
            }
        }
        return insertedTables;
    }

    private List<TableDefinition> readTables(Connection connection) throws SQLException {
        List<TableDefinition> tables = new ArrayList<>();
        for (String name : queryColumn(connection, "SHOW TABLES")) {
            try (Statement statement = connection.createStatement();
                    ResultSet result = statement.executeQuery("SHOW CREATE TABLE " + name)) {
                assertThat(result.next()).isTrue();
                tables.add(((CreateTable) DdlParser.parseStatement(result.getString(2), database))
                        .buildDefinition(Collation.DEFAULT, ZoneOffset.UTC));
            }
        }
        return tables;
    }

    /** Returns the number of affected rows, or -1 if the server refuses {@code sql}. */
    private int tryStatement(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return statement.executeUpdate(sql);
        } catch (SQLException e) {
            if (e.getErrorCode() == INTERNAL_ERROR || connection.isClosed()) {
                throw new SQLException(String.join(";\n", history) + ";\n" + sql, e);
            }
            return -1;
        }
    }
}
