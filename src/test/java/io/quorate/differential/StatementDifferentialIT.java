package io.quorate.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.ErrorCode;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.MysqlServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs random schemas, writes, queries and ALTERs on a five-node group and on a real MySQL server. */
class StatementDifferentialIT {
    /** Error 1235 is an accepted answer, so its frequency is bounded for the comparison to mean something. */
    private static final double MAX_UNSUPPORTED_FRACTION = 0.05;

    private static final double MAX_VERSION_CHANGE_FRACTION = 0.005;
    private static final double MAX_UNCHECKED_PARAMETER_FRACTION = 0.0003;

    private static final int CONCURRENT_SEED_COUNT =
            Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 6);

    @RegisterExtension
    @Order(1)
    static final MysqlServer MYSQL = new MysqlServer();

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    @Test
    void answersAsMysqlOrRefuses() {
        List<ServerPair.Result> results = Seeds.listSeeds()
                .boxed()
                .gather(Gatherers.mapConcurrent(CONCURRENT_SEED_COUNT, StatementDifferentialIT::runSeed))
                .toList();
        List<String> differences = results.stream()
                .flatMap(result -> result.differences().stream())
                .toList();
        int comparedCount =
                results.stream().mapToInt(ServerPair.Result::comparedCount).sum();
        int unsupportedCount =
                results.stream().mapToInt(ServerPair.Result::unsupportedCount).sum();
        int versionChangeCount =
                results.stream().mapToInt(ServerPair.Result::versionChangeCount).sum();
        int uncheckedParameterCount = results.stream()
                .mapToInt(ServerPair.Result::uncheckedParameterCount)
                .sum();
        long incompleteCount =
                results.stream().filter(ServerPair.Result::lostReference).count();
        System.out.printf(
                "compared=%d unsupported=%d version_changes=%d unchecked_parameters=%d differences=%d incomplete_seeds=%d%n",
                comparedCount,
                unsupportedCount,
                versionChangeCount,
                uncheckedParameterCount,
                differences.size(),
                incompleteCount);

        assertThat(differences)
                .withFailMessage(() -> String.join("\n", differences))
                .isEmpty();
        assertThat((double) unsupportedCount / comparedCount).isLessThan(MAX_UNSUPPORTED_FRACTION);
        assertThat((double) versionChangeCount / comparedCount).isLessThan(MAX_VERSION_CHANGE_FRACTION);
        assertThat((double) uncheckedParameterCount / comparedCount).isLessThan(MAX_UNCHECKED_PARAMETER_FRACTION);
        assertThat(incompleteCount).isLessThanOrEqualTo(results.size() / 10);
    }

    /** The scripts have DDL as applications and frameworks write it, so error 1235 is not accepted. */
    @ParameterizedTest
    @ValueSource(strings = {"blog", "orm", "shop"})
    void evolvesApplicationSchemaAsMysql(String name) throws IOException, SQLException {
        try (Connection quorate = CLUSTER.connectToPrimary("g1");
                Connection mysql = MYSQL.openConnection()) {
            ServerPair servers = new ServerPair(quorate, mysql, name);
            for (String sql : Files.readString(Path.of("src/test/resources/schemas", name + ".sql"))
                    .strip()
                    .split(";\n", -1)) {
                Outcome outcome = servers.compareStatement(sql, false, name);
                assertThat(outcome.hasErrorCode(ErrorCode.NOT_SUPPORTED.getNumber()))
                        .as("%s: %s", sql, outcome)
                        .isFalse();
            }
            for (ResultSet tables = mysql.getMetaData().getTables(name, null, "%", null); tables.next(); ) {
                String table = tables.getString("TABLE_NAME");
                ServerPair.listMetadataQueries(table).forEach(query -> servers.compareStatement(query, false, name));
                servers.compareStatement("SELECT * FROM " + table, false, name);
            }

            List<String> differences = servers.getResult().differences();
            assertThat(differences)
                    .withFailMessage(() -> String.join("\n", differences))
                    .isEmpty();
        }
    }

    private static ServerPair.Result runSeed(long seed) {
        try (Connection quorate = CLUSTER.connectToPrimary("g1");
                Connection mysql = MYSQL.openConnection()) {
            ServerPair.Result result = new DifferentialRun(quorate, mysql, seed).compareServers();
            if (result.lostReference()) {
                MYSQL.restartAfterCrash();
            }
            return result;
        } catch (SQLException | IOException | InterruptedException | AssertionError e) {
            throw new AssertionError("seed " + seed, e);
        }
    }
}
