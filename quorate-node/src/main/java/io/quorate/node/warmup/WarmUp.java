package io.quorate.node.warmup;

import io.quorate.base.SqlException;
import io.quorate.base.WriteTrace;
import io.quorate.language.runtime.Role;
import io.quorate.language.runtime.SessionOptions;
import io.quorate.node.metrics.SystemClocks;
import io.quorate.node.metrics.WriteTracer;
import io.quorate.platform.Directories;
import io.quorate.schema.value.Text;
import io.quorate.sql.api.PreparedStatement;
import io.quorate.sql.api.ResultColumn;
import io.quorate.sql.api.ResultSink;
import io.quorate.sql.api.Session;
import io.quorate.sql.api.UpdateResult;
import io.quorate.sql.session.SqlEngine;
import io.quorate.store.Store;
import io.quorate.store.StoreOptions;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs typical writes and migrations on a scratch store, so that their code is compiled before it is needed. A new
 * primary would otherwise interpret it while it owes its clients the backlog of the failover, and a first migration
 * while it holds their writes (journal/commit-path.md).
 *
 * <p>The calling thread is the sessions' event loop and the scratch store's apply thread.
 */
final class WarmUp {
    /** The number of executions, which decides the compiler that a method on the path reaches. */
    enum Extent {
        /** For a process without the optimizing compiler, which compiles a method after about 200 calls. */
        FIRST_TIER(1, 300, 250),
        OPTIMIZED(10, 8_000, 2_000);

        final int promotionRoundCount;
        private final int writeRoundCount;
        private final int sessionCount;

        Extent(int promotionRoundCount, int writeRoundCount, int sessionCount) {
            this.promotionRoundCount = promotionRoundCount;
            this.writeRoundCount = writeRoundCount;
            this.sessionCount = sessionCount;
        }
    }

    private static final String DRIVER_SETTINGS =
            "SET sql_mode = CONCAT(@@sql_mode, ',STRICT_TRANS_TABLES'), autocommit = 1, NAMES utf8mb4";

    private static final List<String> MIGRATIONS = List.of(
            "ALTER TABLE items MODIFY price DECIMAL(15,3) NOT NULL, ADD KEY (kind, price), ALGORITHM=COPY",
            "ALTER TABLE items ADD COLUMN flags INT NOT NULL DEFAULT 0, ADD KEY (changed_at, code), ALGORITHM=COPY",
            "ALTER TABLE items MODIFY price DECIMAL(18,5) NOT NULL, ALGORITHM=COPY");

    /** Enough writes during a build to need catch-up rounds. */
    private static final int ROUNDS_PER_MIGRATION = 1_500;

    // At full speed, the warm-up and its compilations would take over two cores from a busy node.
    private static final int ROUNDS_PER_PAUSE = 4;
    private static final Duration BUSY_PAUSE = Duration.ofMillis(8);

    private static final Duration BUILD_POLL_INTERVAL = Duration.ofMillis(10);

    private static final String CREATE_TABLE = """
            CREATE TABLE scratch.items (
              id BIGINT NOT NULL AUTO_INCREMENT PRIMARY KEY, owner_id INT NOT NULL, kind TINYINT NOT NULL,
              price DECIMAL(12,2) NOT NULL, version INT NOT NULL, changed_at DATETIME(3) NOT NULL,
              code VARCHAR(32) NOT NULL UNIQUE, content VARCHAR(255), KEY (owner_id, changed_at))""";

    private record Client(Session session, PreparedStatement statement, LongFunction<Object[]> parameters) {}

    private final SqlEngine engine;
    private final ScratchReader reader;
    private final BlockingQueue<Runnable> tasks;
    private final BooleanSupplier isBusy;
    private final ResultSink sink = new CountingSink();
    private long lastRound;
    private int runningCount;
    private long lastConnectionId;

    private WarmUp(SqlEngine engine, ScratchReader reader, BlockingQueue<Runnable> tasks, BooleanSupplier isBusy) {
        this.isBusy = isBusy;
        this.engine = engine;
        this.reader = reader;
        this.tasks = tasks;
    }

    /** Keeps the scratch store in {@code directory}, which it deletes before and afterwards. */
    static void runWarmUp(Path directory, Extent extent, boolean includesMigrations, BooleanSupplier isBusy)
            throws InterruptedException {
        BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
        Directories.deleteRecursively(directory);
        try (Store store = Store.open(directory.resolve("tables"), StoreOptions.SMALL)) {
            ScratchLog log = new ScratchLog(store, tasks::add);
            ScratchReader reader = new ScratchReader(tasks::add);
            try (SqlEngine engine = new SqlEngine(store, reader, log, log);
                    ScratchMigration migration = new ScratchMigration(store, log, directory.resolve("migrations"))) {
                WarmUp warmUp = new WarmUp(engine, reader, tasks, isBusy);
                List<Client> clients = warmUp.createTableAndClients();
                warmUp.runRounds(clients, extent.writeRoundCount);
                warmUp.runShortSessions(extent.sessionCount);
                for (String statement : includesMigrations ? MIGRATIONS : List.<String>of()) {
                    warmUp.runMigration(migration, statement, clients);
                }
            }
        } finally {
            Directories.deleteRecursively(directory);
        }
    }

    private List<Client> createTableAndClients() throws InterruptedException {
        for (String sql : List.of("CREATE DATABASE scratch", CREATE_TABLE)) {
            runRounds(List.of(openClient(sql, _ -> new Object[0])), 1);
        }
        return List.of(
                openClient(
                        "INSERT INTO scratch.items (owner_id, kind, price, version, changed_at, code, content) VALUES (?, ?, ?, 0, ?, ?, ?)",
                        round -> new Object[] {
                            round * round,
                            round % 5,
                            createPrice(round),
                            createTime(round),
                            Text.of("Code-" + round),
                            createContent(round)
                        }),
                openClient(
                        "UPDATE scratch.items SET price = ?, content = ?, version = version + 1 WHERE id = ?",
                        round -> new Object[] {createPrice(round), createContent(round), selectId(round)}),
                openClient(
                        "UPDATE scratch.items SET owner_id = ?, changed_at = ?, code = ?, version = version + 1 WHERE id = ?",
                        round -> new Object[] {round, createTime(-round), Text.of("New-" + round), selectId(round)}),
                openClient("SELECT * FROM scratch.items WHERE id = ?", round -> new Object[] {selectId(round)}),
                openClient("DELETE FROM scratch.items WHERE id = ?", round -> new Object[] {round / 2}));
    }

    /** Runs what a driver sends on each new connection. After a failover, thousands arrive within a second. */
    private void runShortSessions(int sessionCount) throws InterruptedException {
        for (int index = 0; index < sessionCount; index++) {
            Client client = openClient(DRIVER_SETTINGS, _ -> new Object[0]);
            runRounds(List.of(client), 1);
            client.statement().close();
            client.session().close();
        }
    }

    private void runMigration(ScratchMigration migration, String statement, List<Client> clients)
            throws InterruptedException {
        migration.startMigration("scratch", statement);
        runRounds(clients, ROUNDS_PER_MIGRATION);
        while (migration.isBuilding()) {
            Thread.sleep(BUILD_POLL_INTERVAL);
            runRounds(clients, 1);
        }
        migration.cutOver();
    }

    /** Picks among few rows, so that some statements find the pending image of another. */
    private static long selectId(long round) {
        return round - ThreadLocalRandom.current().nextInt(8);
    }

    private static BigDecimal createPrice(long round) {
        return BigDecimal.valueOf(round * 997, 2);
    }

    private static LocalDateTime createTime(long round) {
        return LocalDateTime.of(2025, 1, 1, 0, 0).plus(Duration.ofMillis(round * 7_654_321));
    }

    private static Text createContent(long round) {
        return Text.of(Long.toHexString(round).repeat((int) (round % 50)));
    }

    private Client openClient(String sql, LongFunction<Object[]> parameters) throws InterruptedException {
        Session session = engine.openSession(
                new SessionOptions(++lastConnectionId, "warm-up", "localhost", Role.ADMIN, true, tasks::add, () -> {}));
        byte[] text = sql.getBytes(StandardCharsets.UTF_8);
        CompletableFuture<PreparedStatement> preparation = session.prepare(text);
        while (!preparation.isDone()) {
            tasks.take().run();
        }
        return new Client(session, preparation.join(), parameters);
    }

    private void runRounds(List<Client> clients, int roundCount) throws InterruptedException {
        for (int remaining = roundCount; remaining > 0; remaining--) {
            long round = ++lastRound;
            if (round % ROUNDS_PER_PAUSE == 0 && isBusy.getAsBoolean()) {
                Thread.sleep(BUSY_PAUSE);
            }
            reader.startRound(round);
            runningCount = clients.size();
            clients.forEach(client -> client.session()
                    .execute(client.statement(), client.parameters().apply(round), sink));
            while (runningCount > 0 || !tasks.isEmpty()) {
                tasks.take().run();
            }
        }
    }

    private final class CountingSink implements ResultSink {
        private final WriteTracer tracer = new WriteTracer(new SystemClocks());

        /** Without traces, the first one of a new primary would discard compiled code. */
        @Override
        public WriteTrace getTrace() {
            return tracer.startTrace();
        }

        @Override
        public void beginResultSet(List<ResultColumn> columns) {}

        @Override
        public void writeRow(@Nullable Object[] values) {}

        @Override
        public void endResultSet() {
            runningCount--;
        }

        @Override
        public void completeUpdate(UpdateResult result) {
            runningCount--;
        }

        @Override
        public void failStatement(SqlException error) {
            tasks.add(() -> {
                throw error;
            });
        }
    }
}
