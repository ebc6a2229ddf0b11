package io.quorate.clients;

import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.clients.LargeStatementGenerator.Kind;
import io.quorate.cluster.local.LocalProcess;
import io.quorate.testing.ClusterFixture;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Runs generated large statements through a router during migrations. The system properties {@code large.seed},
 * {@code large.rounds}, {@code large.kinds} (a regular expression) and {@code large.clients} select other and longer runs.
 */
class LargeStatementIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withRouters(1);

    private static final long SEED = Long.getLong("large.seed", 1);
    private static final int ROUND_COUNT = Integer.getInteger("large.rounds", 3);
    private static final int CLIENT_COUNT = Integer.getInteger("large.clients", 4);

    /** The errors of the limits in docs/reference/limits.md, of conflicts with other sessions, and of unsupported operands. */
    private static final Set<Integer> EXPECTED_ERRORS =
            Set.of(1038, 1041, 1118, 1197, 1205, 1213, 1235, 1301, 1436, 1690, 3024, 3699);

    private static final int SUCCESS = 0;

    private final Map<Kind, Map<Integer, Integer>> countsByOutcome = new EnumMap<>(Kind.class);

    @Test
    void endsNoProcessAndCausesNoPromotion() throws Exception {
        ClientTarget.resetDatabase(CLUSTER);
        int migrationCount = 0;
        try (Connection admin = connectToRouter();
                ExecutorService executor = Executors.newCachedThreadPool()) {
            executeSql(admin, LargeStatementGenerator.listSetupStatements().toArray(String[]::new));
            long initialEpoch = queryLong(admin, "SELECT @@quorate_epoch");
            List<Future<?>> clients = new Random(SEED)
                    .longs(CLIENT_COUNT)
                    .<Future<?>>mapToObj(seed -> executor.submit(() -> {
                        runClient(seed);
                        return null;
                    }))
                    .toList();
            while (!clients.stream().allMatch(Future::isDone)) {
                String change = migrationCount++ % 2 == 0
                        ? "ADD COLUMN padding VARCHAR(2000) NOT NULL DEFAULT '" + "p".repeat(2_000) + "'"
                        : "DROP COLUMN padding";
                executeSql(admin, "ALTER TABLE indexed " + change + ", ALGORITHM=COPY");
            }
            for (Future<?> client : clients) {
                client.get();
            }

            assertThat(CLUSTER.getCluster().listProcesses()).allMatch(LocalProcess::isRunning);
            assertThat(queryLong(admin, "SELECT @@quorate_epoch")).isEqualTo(initialEpoch);
            assertThat(countsByOutcome)
                    .allSatisfy(
                            (kind, counts) -> assertThat(counts).as("%s", kind).containsKey(SUCCESS));
            assertThat(countsByOutcome.values()).anyMatch(counts -> counts.containsKey(1041));
        } finally {
            System.out.printf("large.seed=%d migration_count=%d outcomes=%s%n", SEED, migrationCount, countsByOutcome);
        }
    }

    private static Connection connectToRouter() throws SQLException {
        return ClientTarget.ROUTER.connectAsAdmin(
                CLUSTER, "sslMode=disable&useServerPrepStmts=true&cachePrepStmts=false&maxAllowedPacket=1000000000");
    }

    private void runClient(long seed) throws SQLException {
        Random random = new Random(seed);
        LargeStatementGenerator generator = new LargeStatementGenerator(random.nextLong());
        List<Kind> kinds = new ArrayList<>(List.of(Kind.values()));
        kinds.removeIf(kind -> !kind.name().matches(System.getProperty("large.kinds", ".*")));
        try (Connection connection = connectToRouter()) {
            executeSql(connection, "SET max_execution_time = 3000, group_concat_max_len = 16000000");
            for (int round = 0; round < ROUND_COUNT; round++) {
                Collections.shuffle(kinds, random);
                for (Kind kind : kinds) {
                    recordOutcome(
                            kind,
                            executeStatement(connection, generator.generateStatement(kind), random.nextInt(4) == 0));
                }
            }
        }
    }

    /** Returns the error code, or {@link #SUCCESS}. */
    private static int executeStatement(Connection connection, String sql, boolean prepared) {
        try {
            if (prepared) {
                try (PreparedStatement statement = connection.prepareStatement(sql)) {
                    statement.execute();
                }
            } else {
                executeSql(connection, sql);
            }
            return SUCCESS;
        } catch (SQLException e) {
            assertThat(e.getErrorCode()).as("%.300s from %.500s", e, sql).isIn(EXPECTED_ERRORS);
            return e.getErrorCode();
        }
    }

    private synchronized void recordOutcome(Kind kind, int outcome) {
        countsByOutcome.computeIfAbsent(kind, _ -> new TreeMap<>()).merge(outcome, 1, Integer::sum);
    }
}
