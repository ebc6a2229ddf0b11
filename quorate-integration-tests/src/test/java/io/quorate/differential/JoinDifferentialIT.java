package io.quorate.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ClusterFixture;
import io.quorate.testing.MysqlServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs random joins, subqueries and unions on a five-node group and on a real MySQL server. Half of them are prepared. */
class JoinDifferentialIT {
    private static final int QUERY_COUNT = 120;
    private static final int WRITE_COUNT = 20;

    @RegisterExtension
    @Order(1)
    static final MysqlServer MYSQL = new MysqlServer();

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    @Test
    void answersAsMysql() throws SQLException {
        ComparisonReport report = new ComparisonReport();
        try (Connection quorate = CLUSTER.connectToPrimary("g1");
                Connection mysql = MYSQL.openConnection()) {
            for (long seed : Seeds.listSeeds().toArray()) {
                ServerPair servers = new ServerPair(quorate, mysql, "joins" + seed, report);
                // The pair's limit makes MySQL fail where it plans a range for each outer row.
                // A semijoin in the ON clause of an outer join gives other rows than the same subquery does otherwise.
                assertThat(Outcome.executeStatement(
                                mysql, "SET range_optimizer_max_mem_size = DEFAULT, optimizer_switch = 'semijoin=off'"))
                        .isInstanceOf(Outcome.Update.class);
                compareServers(servers, quorate, mysql, seed);
            }
        }
        report.assertAgreement();
    }

    private static void compareServers(ServerPair servers, Connection quorate, Connection mysql, long seed) {
        Random random = Seeds.createRandom(seed);
        JoinGenerator generator = new JoinGenerator(random);
        String context = "seed " + seed;
        for (String sql : generator.generateSetup()) {
            assertThat(Outcome.executeStatement(quorate, sql)).isInstanceOf(Outcome.Update.class);
            // Without secondary indexes, the plans of the reference do not depend on when it gathers statistics.
            assertThat(Outcome.executeStatement(mysql, sql.replaceFirst(", (UNIQUE )?KEY .*", ")")))
                    .isInstanceOf(Outcome.Update.class);
        }
        for (int index = 0; index < QUERY_COUNT; index++) {
            String query = generator.generateQuery();
            assertThat(servers.compareRows(query, random.nextBoolean(), context))
                    .as(query)
                    .isInstanceOf(Outcome.Rows.class);
        }
        for (int index = 0; index < WRITE_COUNT; index++) {
            String table = JoinGenerator.TABLES.get(random.nextInt(JoinGenerator.TABLES.size()));
            compareWrite(servers, generator.generateWrite(table), List.of(table), random, context);
        }
        for (int index = 0; index < WRITE_COUNT; index++) {
            String table = JoinGenerator.TABLES.get(random.nextInt(JoinGenerator.TABLES.size()));
            compareWrite(servers, generator.generateJoinWrite(table), JoinGenerator.TABLES, random, context);
        }
    }

    private static void compareWrite(
            ServerPair servers, String write, List<String> tables, Random random, String context) {
        String isolation = random.nextBoolean() ? "READ COMMITTED" : "REPEATABLE READ";
        List<String> statements =
                new ArrayList<>(List.of("SET TRANSACTION ISOLATION LEVEL " + isolation, "BEGIN", write));
        tables.forEach(table -> statements.add("SELECT * FROM " + table + " ORDER BY id"));
        statements.add("ROLLBACK");
        statements.forEach(sql -> servers.compareStatement(sql, false, context + ": " + write));
    }
}
