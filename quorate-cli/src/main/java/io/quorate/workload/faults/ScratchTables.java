package io.quorate.workload.faults;

import io.quorate.base.OperationException;
import io.quorate.workload.Timing;
import io.quorate.workload.client.GroupEndpoints;
import io.quorate.workload.client.PrimaryLocator;
import io.quorate.workload.client.SqlSession;
import io.quorate.workload.table.TableLayout;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Tables that are dropped, created and filled during a fault. Every statement may be repeated after a failover. */
final class ScratchTables implements AutoCloseable {
    /** Needs more keyspaces than a node creates in advance. */
    private static final int TABLE_COUNT = 8;

    /** In the small profile, about 26 MiB of unflushed rows make RocksDB delay further flushes. */
    private static final int MIN_UNFLUSHED_MIB = 20;

    private static final int MAX_UNFLUSHED_MIB = 30;
    private static final Duration FLUSH_START_DELAY = Duration.ofMillis(400);

    private final GroupEndpoints endpoints;
    private final SqlSession session = new SqlSession(ListClient.RESPONSE_TIMEOUT);

    ScratchTables(GroupEndpoints endpoints) {
        this.endpoints = endpoints;
    }

    /** Fills memtables, and drops their table, which requests one more flush. */
    void queueFlushes(RandomGenerator random) {
        String table = getTableName(TABLE_COUNT);
        executeOnPrimary("CREATE TABLE IF NOT EXISTS %s (id INT PRIMARY KEY, content LONGBLOB)".formatted(table));
        for (int id = random.nextInt(MIN_UNFLUSHED_MIB, MAX_UNFLUSHED_MIB); id > 0; id--) {
            executeOnPrimary("REPLACE INTO %s VALUES (%d, REPEAT('x', 1048576))".formatted(table, id));
        }
        executeOnPrimary("DROP TABLE IF EXISTS " + table);
        Timing.sleep(FLUSH_START_DELAY);
    }

    void createTables() {
        for (int index = 0; index < TABLE_COUNT; index++) {
            executeOnPrimary("CREATE TABLE IF NOT EXISTS %s (id INT PRIMARY KEY, code INT, KEY by_code (code))"
                    .formatted(getTableName(index)));
            executeOnPrimary("REPLACE INTO %s VALUES (1, 1)".formatted(getTableName(index)));
        }
    }

    /** Throws unless the node, which has restarted since {@link #createTables}, has each row in both indexes. */
    void checkAndDropTables(String nodeId) {
        for (int index = 0; index < TABLE_COUNT; index++) {
            for (String key : List.of("PRIMARY", "by_code")) {
                String query =
                        "SELECT COUNT(*) FROM %s FORCE INDEX (%s) WHERE code = 1".formatted(getTableName(index), key);
                long rowCount = Polling.waitForSuccess(
                        "node %s answers %s".formatted(nodeId, query),
                        () -> session.execute(endpoints.getNode(nodeId), () -> session.queryLong(query)));
                if (rowCount != 1) {
                    throw OperationException.ofFailure("node %s lost an acknowledged row: %s returned %d, expected 1"
                            .formatted(nodeId, query, rowCount));
                }
            }
            executeOnPrimary("DROP TABLE IF EXISTS " + getTableName(index));
        }
    }

    private static String getTableName(int index) {
        return TableLayout.DATABASE + ".scratch_" + index;
    }

    private void executeOnPrimary(String statement) {
        Polling.waitForSuccess(
                "the primary acknowledges " + statement,
                () -> session.execute(
                        PrimaryLocator.findPrimary(endpoints.nodes()),
                        () -> session.prepareStatement(statement).execute()));
    }

    @Override
    public void close() {
        session.close();
    }
}
