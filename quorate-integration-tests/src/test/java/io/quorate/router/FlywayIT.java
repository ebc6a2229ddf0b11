package io.quorate.router;

import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.cluster.Address;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.security.Credentials;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import io.quorate.workload.group.GroupAdmin;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.flywaydb.core.Flyway;
import org.flywaydb.core.api.FlywayException;
import org.flywaydb.core.api.output.MigrateResult;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Flyway baselines an existing schema and runs a rewriting migration, during whose backfill the primary is killed. */
class FlywayIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withRouters(1);

    private static final String GROUP = RouterClient.GROUP;
    private static final int ROW_COUNT = 50_000;
    private static final int THROTTLED_ROWS_PER_SECOND = 500;

    private final RouterClient router = new RouterClient(CLUSTER);
    private final GroupAdmin admin = CLUSTER.createAdmin(GROUP);

    @AutoClose("shutdownNow")
    private final ExecutorService executor = Executors.newCachedThreadPool();

    @TempDir
    private Path scriptDirectory;

    @BeforeEach
    void createTableAndScript() throws Exception {
        router.resetDatabase();
        CLUSTER.executeSql(
                GROUP,
                IntStream.range(0, ROW_COUNT)
                        .mapToObj(id -> "(" + id + ")")
                        .collect(Collectors.joining(",", "REPLACE INTO shop.counters (id) VALUES ", "")));
        Files.writeString(scriptDirectory.resolve("V2__rewrite.sql"), """
                ALTER TABLE counters MODIFY value BIGINT NOT NULL, ADD priority INT NOT NULL DEFAULT 1, ALGORITHM=COPY;
                UPDATE counters SET priority = priority + 1;
                """);
    }

    @Test
    void completesMigrationThroughRouter() throws Exception {
        Future<MigrateResult> result =
                killPrimaryDuringBackfill(CLUSTER.getConfig().getRouter(null).writeAddress());

        completeMigration(result);
    }

    @Test
    void attachesToRunningMigrationWhenRepeatedWithoutRouter() throws Exception {
        Future<MigrateResult> interrupted = killPrimaryDuringBackfill(getPrimaryAddress());
        assertThatThrownBy(interrupted::get).hasCauseInstanceOf(FlywayException.class);

        completeMigration(startFlyway(getPrimaryAddress()));
    }

    private Future<MigrateResult> killPrimaryDuringBackfill(Address address) {
        // Flyway's migration queues behind a postponed one, so that it can be throttled before it copies a row.
        String earlierId = UUID.randomUUID().toString();
        CLUSTER.runCommand(
                        "migration",
                        "start",
                        "ALTER TABLE counters ADD KEY (value)",
                        "--database=shop",
                        "--id=" + earlierId,
                        "--postpone-cut-over")
                .assertExitCode(0);
        Future<MigrateResult> result = startFlyway(address);
        Polling.waitUntil(
                "Flyway's migration is queued", () -> !readMigration().id().equals(earlierId));
        throttleMigration(THROTTLED_ROWS_PER_SECOND);
        CLUSTER.runCommand("migration", "cancel", earlierId).assertExitCode(0);
        Polling.waitUntil("the primary has copied some rows", this::isPrimaryInBackfill);

        router.replacePrimary(RouterClient.Promotion.KILL);

        Polling.waitUntil("the new primary continues the backfill", this::isPrimaryInBackfill);
        return result;
    }

    private void completeMigration(Future<MigrateResult> result) throws Exception {
        assertThat(result).isNotDone();
        String migrationId = readMigration().id();
        throttleMigration(0);

        assertThat(result.get().migrationsExecuted).isEqualTo(1);
        assertThat(readMigration().id()).isEqualTo(migrationId);
        assertThat(createFlyway(getPrimaryAddress()).migrate().migrationsExecuted)
                .isZero();
        try (Connection connection = router.connectForWrites()) {
            assertThat(queryLong(connection, "SELECT SUM(priority) FROM counters"))
                    .isEqualTo(2L * ROW_COUNT);
        }
    }

    private Future<MigrateResult> startFlyway(Address address) {
        Future<MigrateResult> result = executor.submit(createFlyway(address)::migrate);
        router.waitForStatement("ALTER TABLE", result);
        return result;
    }

    private Flyway createFlyway(Address address) {
        return Flyway.configure()
                .dataSource(
                        "jdbc:mysql://" + address + "/shop",
                        Credentials.ADMIN_USER,
                        CLUSTER.getCluster().getCredentials().adminPassword())
                .locations("filesystem:" + scriptDirectory)
                .baselineOnMigrate(true)
                .load();
    }

    private boolean isPrimaryInBackfill() {
        String primary = CLUSTER.waitForPrimary(GROUP);
        return readMigration().nodes().stream()
                .anyMatch(node -> node.id().equals(primary) && node.phase().equals("backfill") && node.rows() > 0);
    }

    private void throttleMigration(int rowsPerSecond) {
        CLUSTER.runCommand("migration", "throttle", readMigration().id(), "--max-rows-per-second=" + rowsPerSecond)
                .assertExitCode(0);
    }

    private GroupMigration readMigration() {
        return admin.findLatestMigration().orElseThrow();
    }

    private static Address getPrimaryAddress() {
        return CLUSTER.getConfig().getNode(CLUSTER.waitForPrimary(GROUP)).sqlAddress();
    }
}
