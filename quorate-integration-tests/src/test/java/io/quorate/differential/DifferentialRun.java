package io.quorate.differential;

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
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Generates the statements of one seed, and compares them on Quorate and MySQL. Half of them are prepared. */
final class DifferentialRun {
    private static final int ROUND_COUNT = 8;
    private static final int WRITES_PER_ROUND = 10;
    private static final int QUERIES_PER_ROUND = Integer.getInteger("differential.queriesPerRound", 30);
    private static final int QUERIES_PER_MIXED_QUERY = 4;

    private final Connection quorate;
    private final ServerPair servers;
    private final ComparisonReport report;
    private final long seed;
    private final Random random;
    private String tableStatement = "";
    private String lastChange = "";
    private boolean hasDiverged;

    DifferentialRun(Connection quorate, Connection mysql, long seed, ComparisonReport report) {
        this.report = report;
        this.quorate = quorate;
        this.seed = seed;
        servers = new ServerPair(quorate, mysql, "seed" + seed, report);
        random = Seeds.createRandom(seed);
    }

    /** Returns false if MySQL dropped its connection or crashed, as a few statements make it do. */
    boolean compareServers() throws SQLException {
        try {
            runRounds();
            return true;
        } catch (ServerPair.ReferenceLostException e) {
            System.err.println("seed " + seed + ": " + e.getMessage());
            report.addExemption(Exemption.REFERENCE_LOST);
            return false;
        }
    }

    private void runRounds() throws SQLException {
        DdlGenerator ddl = new DdlGenerator(random);
        compareChange("SET time_zone = '%s'".formatted(random.nextBoolean() ? "+00:00" : "+05:30"), false);
        if (compareChange(ddl.generateCreateTable(), false) instanceof Outcome.Update) {
            for (int round = 0; round < ROUND_COUNT && !hasDiverged; round++) {
                TableDefinition table = readTable();
                runDataStatements(table);
                compareChange(ddl.generateAlterTable(table), false);
                ServerPair.listMetadataQueries("t").forEach(query -> compareChange(query, false));
                compareChange(new DataStatementGenerator(readTable(), random).getFullScan(), false);
            }
        }
        servers.compareStatement("DROP DATABASE seed" + seed, false, describeContext());
    }

    private void runDataStatements(TableDefinition table) {
        DataStatementGenerator statements = new DataStatementGenerator(table, random);
        for (int i = 0; i < WRITES_PER_ROUND; i++) {
            compareChange(statements.generateWrite(), random.nextBoolean());
            compareChange(statements.getFullScan(), random.nextBoolean());
        }
        for (int i = 0; i < QUERIES_PER_ROUND && !hasDiverged; i++) {
            String query = statements.generateQuery();
            servers.compareStatement(query, random.nextBoolean(), describeContext());
            if (i % QUERIES_PER_MIXED_QUERY == 0) {
                // MySQL converts a parameter to the type of the column, unlike its literal.
                servers.compareStatement(statements.generateMixedQuery(), false, describeContext());
            }
        }
    }

    private TableDefinition readTable() throws SQLException {
        try (Statement statement = quorate.createStatement();
                ResultSet result = statement.executeQuery("SHOW CREATE TABLE t")) {
            assertThat(result.next()).isTrue();
            tableStatement = result.getString(2);
            return ((CreateTable) DdlParser.parseStatement(tableStatement, "test"))
                    .buildDefinition(Collation.DEFAULT, ZoneOffset.UTC);
        }
    }

    /** Compares a statement that changes or reads the whole state; after a difference in one, the rest are skipped. */
    private @Nullable Outcome compareChange(String sql, boolean prepared) {
        if (hasDiverged) {
            return null;
        }
        int differenceCount = servers.getDifferenceCount();
        Outcome outcome = servers.compareStatement(sql, prepared, describeContext());
        hasDiverged = servers.getDifferenceCount() > differenceCount;
        if (!(outcome instanceof Outcome.Rows)) {
            lastChange = (prepared ? "(prepared) " : "") + sql;
        }
        return outcome;
    }

    private String describeContext() {
        return "last change: %s%n  table of seed %d: %s"
                .formatted(lastChange.replace("\n", " "), seed, tableStatement.replace("\n ", ""));
    }
}
