package io.quorate.workload.faults;

import io.quorate.base.OperationException;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.workload.Check;
import io.quorate.workload.Findings;
import io.quorate.workload.Tasks;
import io.quorate.workload.Timing;
import io.quorate.workload.client.PrimaryLocator;
import io.quorate.workload.client.SqlEndpoint;
import io.quorate.workload.client.SqlSession;
import io.quorate.workload.group.GroupAdmin;
import io.quorate.workload.group.TargetGroup;
import io.quorate.workload.table.TableLayout;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;

/** Writes and migrates three tables with foreign keys beside the {@link ListWorkload}, and looks for orphans in snapshots of every node. */
final class ReferenceWorkload implements AutoCloseable {
    private static final String PARENTS = TableLayout.DATABASE + ".parents";
    private static final String CHILDREN = TableLayout.DATABASE + ".children";
    private static final String NOTES = TableLayout.DATABASE + ".notes";
    private static final String CHILD_KEY = "CONSTRAINT parent_%d FOREIGN KEY (parent) REFERENCES " + PARENTS
            + " (id) ON DELETE CASCADE ON UPDATE CASCADE";

    /** Few keys make most writes compete for the same parents. */
    private static final int KEY_COUNT = 12;

    /** The keys move on, or a later write would soon repair every orphan before an audit. */
    private static final int WRITES_PER_KEY = 8;

    /** The tables grow, so the delay after an audit is this multiple of its duration. */
    private static final int AUDIT_DELAY_FACTOR = 10;

    private static final int WRITERS_PER_NODE = 4;
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(4);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration MAX_AUDIT_DELAY = Duration.ofSeconds(5);
    private static final Set<Integer> CONSTRAINT_ERRORS = Set.of(1062, 1451, 1452);

    private static final List<String> WRITES = List.of(
            "INSERT IGNORE INTO " + PARENTS + " VALUES (?), (?)",
            "DELETE FROM " + PARENTS + " WHERE id = ?",
            "UPDATE " + PARENTS + " SET id = ? WHERE id = ?",
            "INSERT INTO " + CHILDREN + " VALUES (?, ?) ON DUPLICATE KEY UPDATE parent = VALUES(parent)",
            "REPLACE INTO " + CHILDREN + " VALUES (?, ?)",
            "REPLACE INTO " + NOTES + " VALUES (?, ?, NULL)",
            "REPLACE INTO " + NOTES + " VALUES (? MOD 2, NULL, ?)");

    private static final String ORPHAN_COUNT = """
SELECT (SELECT COUNT(*) FROM %2$s WHERE parent NOT IN (SELECT id FROM %1$s)) + (SELECT COUNT(*) FROM %3$s \
WHERE (child IS NOT NULL AND child NOT IN (SELECT id FROM %2$s)) OR (parent IS NOT NULL AND parent NOT IN (SELECT id FROM %1$s)))""".formatted(PARENTS, CHILDREN, NOTES);

    private final GroupAdmin admin;
    private final Tasks tasks = new Tasks();
    private final Findings orphans = new Findings();
    private final Findings migrationFailures = new Findings();
    private final LongAdder writeCount = new LongAdder();
    private final LongAdder auditCount = new LongAdder();
    private final LongAdder migrationCount = new LongAdder();

    /** The database must exist. */
    ReferenceWorkload(TargetGroup group, long seed) {
        admin = group.getAdmin();
        List<SqlEndpoint> nodes = group.getEndpoints().nodes();
        PrimaryLocator.findPrimary(nodes)
                .executeStatements(
                        "DROP TABLE IF EXISTS %s, %s, %s".formatted(NOTES, CHILDREN, PARENTS),
                        "CREATE TABLE " + PARENTS + " (id INT PRIMARY KEY)",
                        "CREATE TABLE %s (id INT PRIMARY KEY, parent INT NOT NULL, %s)"
                                .formatted(CHILDREN, CHILD_KEY.formatted(0)),
                        "CREATE TABLE %s (id INT PRIMARY KEY, child INT, parent INT, FOREIGN KEY (child) REFERENCES %s (id) ON DELETE SET NULL, FOREIGN KEY (parent) REFERENCES %s (id))"
                                .formatted(NOTES, CHILDREN, PARENTS));
        SplittableRandom random = new SplittableRandom(seed);
        for (SqlEndpoint node : nodes) {
            tasks.start("orphan-audit-" + node, () -> auditPeriodically(node));
            for (int index = 0; index < WRITERS_PER_NODE; index++) {
                SplittableRandom writerRandom = random.split();
                tasks.start("reference-writer-%s-%d".formatted(node, index), () -> sendWrites(node, writerRandom));
            }
        }
        tasks.start("reference-migrations", this::runMigrations);
    }

    private void sendWrites(SqlEndpoint node, RandomGenerator random) {
        try (SqlSession session = new SqlSession(ListClient.RESPONSE_TIMEOUT)) {
            while (tasks.isRunning()) {
                SqlSession.Request<Boolean> write = () -> executeRandomWrite(session, random);
                try {
                    session.execute(
                            node,
                            random.nextBoolean()
                                    ? write
                                    : () -> session.runTransaction(() -> {
                                        write.execute();
                                        return write.execute();
                                    }));
                    writeCount.increment();
                    Timing.sleep(WRITE_INTERVAL);
                } catch (SQLException e) {
                    Timing.sleep(CONSTRAINT_ERRORS.contains(e.getErrorCode()) ? WRITE_INTERVAL : POLL_INTERVAL);
                }
            }
        }
    }

    private boolean executeRandomWrite(SqlSession session, RandomGenerator random) throws SQLException {
        String sql = WRITES.get(random.nextInt(WRITES.size()));
        PreparedStatement statement = session.prepareStatement(sql);
        long firstKey = writeCount.sum() / WRITES_PER_KEY;
        for (int index = (int) sql.chars().filter(character -> character == '?').count(); index > 0; index--) {
            statement.setLong(index, firstKey + random.nextInt(KEY_COUNT));
        }
        return statement.execute();
    }

    private void auditPeriodically(SqlEndpoint node) {
        try (SqlSession session = new SqlSession(ListClient.RESPONSE_TIMEOUT)) {
            while (tasks.isRunning()) {
                long startNanos = Timing.getNanos();
                try {
                    long orphanCount = session.execute(node, () -> session.queryLong(ORPHAN_COUNT));
                    auditCount.increment();
                    if (orphanCount > 0) {
                        orphans.add("node %s shows rows without a parent: row_count=%d".formatted(node, orphanCount));
                    }
                } catch (SQLException _) {
                    // A fault can fail a read, and the list workload checks which reads may fail.
                }
                Timing.sleep(POLL_INTERVAL.plusNanos(
                        Math.min(AUDIT_DELAY_FACTOR * (Timing.getNanos() - startNanos), MAX_AUDIT_DELAY.toNanos())));
            }
        }
    }

    /** Each cycle widens the key and narrows it again, and replaces a foreign key with an equal one, whose validation must succeed. */
    private void runMigrations() {
        for (int cycle = 0; tasks.isRunning(); cycle++) {
            List<String> changes = List.of(
                    CHILDREN + " MODIFY parent BIGINT NOT NULL, FORCE",
                    NOTES + " MODIFY parent BIGINT",
                    PARENTS + " MODIFY id BIGINT, FORCE",
                    CHILDREN
                            + " DROP FOREIGN KEY parent_%d, ADD %s, FORCE"
                                    .formatted(cycle, CHILD_KEY.formatted(cycle + 1)),
                    PARENTS + " MODIFY id INT",
                    NOTES + " MODIFY parent INT",
                    CHILDREN + " MODIFY parent INT NOT NULL");
            for (String change : changes) {
                if (!tasks.isRunning() || !runMigration("ALTER TABLE " + change)) {
                    return;
                }
            }
        }
    }

    /** Returns whether the migration has completed. */
    private boolean runMigration(String statement) {
        String id = "references-" + Long.toHexString(ThreadLocalRandom.current().nextLong());
        try {
            Polling.waitForSuccess(
                    "migration " + id + " starts", () -> admin.startPostponedMigration(id, statement, 0));
            GroupMigration ended = Polling.waitForResult(
                    "migration " + id + " ends",
                    () -> allowCutOver(id),
                    migration -> migration.state().isFinished());
            if (ended.state() != GroupMigration.State.COMPLETED) {
                throw OperationException.ofFailure("it rolled back: " + ended.error());
            }
            migrationCount.increment();
            return true;
        } catch (OperationException e) {
            migrationFailures.add(statement + ": " + e.getMessage());
            return false;
        }
    }

    private GroupMigration allowCutOver(String id) {
        GroupMigration migration = admin.readMigration(id);
        return migration.state() == GroupMigration.State.READY
                ? admin.controlMigration(id, MigrationApi.Action.COMPLETE)
                : migration;
    }

    /** Stops the clients. No fault may be in force. */
    List<Check> finishChecks() {
        tasks.stop(Polling.RECOVERY_TIMEOUT);
        return List.of(
                Check.requireNone("orphans", orphans.summarize()),
                Check.requireNone("foreign_key_migration_failures", migrationFailures.summarize()),
                Check.requireAtLeast("foreign_key_migrations", migrationCount.doubleValue(), 1),
                Check.requireAtLeast("foreign_key_writes", writeCount.doubleValue(), 1),
                Check.requireAtLeast("orphan_audits", auditCount.doubleValue(), 1));
    }

    @Override
    public void close() {
        tasks.close();
    }
}
