package io.quorate.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ClusterFixture;
import io.quorate.testing.MysqlServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs random schemas, writes, queries and ALTERs on a five-node group and on a real MySQL server. */
class StatementDifferentialIT {
    /** Error 1235 is an accepted answer, so its frequency is bounded for the comparison to mean something. */
    private static final double MAX_UNSUPPORTED_FRACTION = 0.05;

    private static final int CONCURRENT_SEED_COUNT = 2;

    @RegisterExtension
    @Order(1)
    static final MysqlServer MYSQL = MysqlServer.ofReferenceVersion();

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    @Test
    void answersAsMysqlOrRefuses() {
        List<DifferentialRun.Result> results = Seeds.listSeeds()
                .boxed()
                .gather(Gatherers.mapConcurrent(CONCURRENT_SEED_COUNT, StatementDifferentialIT::runSeed))
                .toList();
        List<String> differences = results.stream()
                .flatMap(result -> result.differences().stream())
                .toList();
        int comparedCount =
                results.stream().mapToInt(DifferentialRun.Result::comparedCount).sum();
        int unsupportedCount = results.stream()
                .mapToInt(DifferentialRun.Result::unsupportedCount)
                .sum();
        System.out.printf(
                "compared=%d unsupported=%d differences=%d%n", comparedCount, unsupportedCount, differences.size());

        assertThat(differences)
                .withFailMessage(() -> String.join("\n", differences))
                .isEmpty();
        assertThat((double) unsupportedCount / comparedCount).isLessThan(MAX_UNSUPPORTED_FRACTION);
    }

    private static DifferentialRun.Result runSeed(long seed) {
        try (Connection quorate = CLUSTER.connectToPrimary("g1");
                Connection mysql = MYSQL.openConnection()) {
            return new DifferentialRun(quorate, mysql, seed).compareServers();
        } catch (SQLException e) {
            throw new AssertionError("seed " + seed, e);
        }
    }
}
