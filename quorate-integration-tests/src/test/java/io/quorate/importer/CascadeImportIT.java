package io.quorate.importer;

import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ClusterFixture;
import io.quorate.testing.MysqlServer;
import io.quorate.testing.TableComparison;
import io.quorate.workload.Timing;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Imports tables whose foreign keys cascade on the source, which its binary log does not show. */
class CascadeImportIT {
    @RegisterExtension
    @Order(1)
    static final MysqlServer SOURCE = new MysqlServer().withBinaryLog(1);

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withNodesPerGroup(3);

    private static final int ROW_COUNT = 1000;

    /** In name order, every child precedes its parent. The tables {@code sale}, {@code line}, {@code thread} and {@code mark} need a common snapshot. */
    private static final String SCHEMA = """
CREATE TABLE user (id INT PRIMARY KEY, name VARCHAR(12), manager INT, UNIQUE KEY (name), FOREIGN KEY (manager) REFERENCES user (id) ON DELETE SET NULL);
CREATE TABLE sale (id INT PRIMARY KEY, user INT, FOREIGN KEY (user) REFERENCES user (id) ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE line (sale INT, id INT, PRIMARY KEY (sale, id), FOREIGN KEY (sale) REFERENCES sale (id) ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE fee (id INT PRIMARY KEY, sale INT, line INT, FOREIGN KEY (sale, line) REFERENCES line (sale, id) ON DELETE SET NULL ON UPDATE CASCADE);
CREATE TABLE thread (id INT PRIMARY KEY, name VARCHAR(12), parent INT, FOREIGN KEY (name) REFERENCES user (name) ON DELETE CASCADE ON UPDATE CASCADE,
  FOREIGN KEY (parent) REFERENCES thread (id) ON DELETE CASCADE);
CREATE TABLE mark (thread INT, FOREIGN KEY (thread) REFERENCES thread (id) ON DELETE CASCADE);
CREATE TABLE attachment (id INT PRIMARY KEY, thread INT, FOREIGN KEY (thread) REFERENCES thread (id) ON DELETE CASCADE);
CREATE TABLE cart (id INT PRIMARY KEY, user INT, FOREIGN KEY (user) REFERENCES user (id) ON DELETE CASCADE ON UPDATE CASCADE);
            CREATE TABLE article (id INT PRIMARY KEY, cart INT, FOREIGN KEY (cart) REFERENCES cart (id) ON DELETE CASCADE);
            CREATE TABLE audit (id INT PRIMARY KEY, user INT, FOREIGN KEY (user) REFERENCES user (id));
INSERT INTO user WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < %d) SELECT n, n, NULLIF(n DIV 3, 0) FROM numbers;
INSERT INTO sale SELECT id, id FROM user;
INSERT INTO line SELECT id, 1 FROM sale;
INSERT INTO fee SELECT sale, sale, id FROM line;
INSERT INTO thread SELECT id, name, IF(id MOD 4 = 1, NULL, id - 1) FROM user ORDER BY id;
INSERT INTO mark SELECT id FROM thread UNION ALL SELECT id FROM thread;
INSERT INTO attachment SELECT id, id FROM thread;
INSERT INTO cart SELECT id, id FROM user;
            INSERT INTO article SELECT id, id FROM cart;
            INSERT INTO audit VALUES (1, 1)""".formatted(ROW_COUNT);

    /** Each has one or two keys as its arguments. */
    private static final List<String> WRITES = List.of(
            "DELETE FROM user WHERE id = %d",
            "REPLACE INTO user VALUES (%d, %1$d, %d)",
            "UPDATE user SET id = -id, name = CONCAT('-', name) WHERE id = %d",
            "UPDATE sale SET id = -id WHERE ABS(id) = %d",
            "REPLACE INTO sale VALUES (%d, %d)",
            "INSERT INTO line VALUES (%d, %d)",
            "REPLACE INTO fee VALUES (%d, %d, 1)",
            "REPLACE INTO thread VALUES (%d, %1$d, %d)",
            "INSERT INTO mark VALUES (%d)",
            "REPLACE INTO cart VALUES (%d, %d)",
            "REPLACE INTO article VALUES (%d, %d)",
            "REPLACE INTO attachment VALUES (%d, %d)",
            "DELETE /*+ SET_VAR(foreign_key_checks = OFF) */ FROM sale WHERE id = %d");

    private final TestImport shop = new TestImport(CLUSTER, "shop");

    @Test
    void performsCascadesInEveryState() throws Exception {
        TestImport.createAccount(SOURCE);
        try (Connection source = SOURCE.openConnection()) {
            executeSql(source, "CREATE DATABASE shop", "USE shop");
            executeSql(source, SCHEMA.split(";", -1));
            Random random = new Random(1);
            AtomicBoolean isWriting = new AtomicBoolean(true);
            CompletableFuture<Void> writer = CompletableFuture.runAsync(
                    () -> {
                        while (isWriting.get()) {
                            writeRandomRow(source, random);
                            Timing.sleep(Duration.ofMillis(3));
                        }
                    },
                    Thread::startVirtualThread);
            try {
                shop.startImport(SOURCE, "--max-rows-per-second=2000").assertExitCode(0);
                shop.waitForStatus(
                        "a part is copied",
                        status -> status.get("copied_rows").asLong() >= 6 * ROW_COUNT
                                || !status.get("state").asString().equals("copying"));
                String primary = CLUSTER.waitForPrimary("g1");
                CLUSTER.getProcess(primary).kill();
                CLUSTER.waitForPrimary("g1");
                CLUSTER.startProcess(primary);
                shop.waitForStatus(
                        "the import follows",
                        status -> status.get("state").asString().equals("following"));
            } finally {
                isWriting.set(false);
                writer.join();
            }
            for (int count = 0; count < 300; count++) {
                writeRandomRow(source, random);
            }
        }

        shop.completeImport(SOURCE).assertExitCode(0);
        shop.assertSameTables(SOURCE);
        try (Connection source = SOURCE.openConnection();
                Connection target = CLUSTER.connectToPrimary("g1")) {
            TableComparison.assertSameRows(
                    source,
                    target,
                    "SELECT CONSTRAINT_NAME, UNIQUE_CONSTRAINT_NAME, UPDATE_RULE, DELETE_RULE FROM information_schema.REFERENTIAL_CONSTRAINTS WHERE CONSTRAINT_SCHEMA = 'shop'");
            assertSqlError(1451, () -> executeSql(target, "DELETE FROM shop.user WHERE id = 1"));
        }
    }

    private static void writeRandomRow(Connection source, Random random) {
        String sql = WRITES.get(random.nextInt(WRITES.size()))
                .formatted(random.nextInt(1, ROW_COUNT), random.nextInt(1, ROW_COUNT));
        try {
            executeSql(source, sql);
        } catch (SQLException e) {
            assertThat(e.getErrorCode()).as(sql).isIn(1062, 1213, 1451, 1452, 1761, 3008);
        }
    }
}
