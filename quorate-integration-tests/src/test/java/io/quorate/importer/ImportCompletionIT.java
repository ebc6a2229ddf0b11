package io.quorate.importer;

import static io.quorate.importer.TestImport.executeOn;
import static io.quorate.testing.SqlAssertions.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.quorate.base.OperationException;
import io.quorate.cluster.Address;
import io.quorate.cluster.admin.importer.SourceOptions;
import io.quorate.importer.source.SourceConnection;
import io.quorate.importer.source.WriteFence;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import io.quorate.testing.ExpectedFailure;
import io.quorate.testing.MysqlServer;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An import completes only if its rows are those of the source, and nothing can still commit there. */
class ImportCompletionIT {
    @RegisterExtension
    @Order(1)
    static final MysqlServer SOURCE = new MysqlServer().withBinaryLog(1);

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withNodesPerGroup(1);

    private final TestImport app = new TestImport(CLUSTER, "app");

    @BeforeAll
    static void createAccount() throws SQLException {
        TestImport.createAccount(SOURCE);
    }

    @BeforeEach
    void createSourceTable() throws SQLException {
        executeOn(
                SOURCE,
                "DROP DATABASE IF EXISTS app",
                "CREATE DATABASE app",
                "CREATE TABLE app.items (id INT PRIMARY KEY, n INT)",
                "INSERT INTO app.items VALUES (1, 1), (2, 2)");
    }

    @AfterEach
    void removeImport() throws SQLException {
        TestImport.makeWritable(SOURCE);
        app.runCommand("cancel");
        CLUSTER.executeSql("g1", "DROP DATABASE IF EXISTS app");
    }

    @Test
    void refusesPreparedTransactionThatOutlivedRestart() throws Exception {
        executeOn(SOURCE, "XA START 'p'", "UPDATE app.items SET n = 9", "XA END 'p'", "XA PREPARE 'p'");
        SOURCE.killAndRestart();
        try {
            startAndFollow();
            assertRefused(app.completeImport(SOURCE, "--trust-binlog"), "XA RECOVER");
        } finally {
            executeOn(SOURCE, "XA ROLLBACK 'p'");
        }
    }

    /** MySQL lets it prepare and commit under {@code super_read_only}. */
    @Test
    void refusesXaTransactionThatIsNotYetPrepared() throws Exception {
        startAndFollow();
        try (Connection writer = SOURCE.openConnection()) {
            executeSql(writer, "XA START 'a'", "INSERT INTO app.items VALUES (3, 3)", "XA END 'a'");
            assertRefused(app.completeImport(SOURCE), "has not ended");
        }

        app.completeImport(SOURCE, "--wait").assertExitCode(0);
        app.assertSameTables(SOURCE);
    }

    @Test
    void refusesReadOnlySettingThatEndsAtRestart() throws Exception {
        startAndFollow();
        for (String persisted : List.of("super_read_only = OFF", "super_read_only = ON, read_only = OFF")) {
            executeOn(SOURCE, "SET PERSIST " + persisted, "SET GLOBAL super_read_only = ON");
            assertRefused(app.runCommand("complete"), "SET PERSIST");
        }
        executeOn(SOURCE, "RESET PERSIST");
        assertRefused(app.runCommand("complete"), "SET PERSIST");

        app.runCommand("complete", "--allow-unpersisted-read-only").assertExitCode(0);
    }

    /** {@link MysqlServer} runs with {@code --no-defaults}, and so ignores persisted values. */
    @Test
    void keepsSourceWithoutOptionFilesReadOnly() throws Exception {
        startAndFollow();
        assertThat(app.readStatus().get("warnings").toString()).contains("--no-defaults");
        executeOn(SOURCE, "SET PERSIST super_read_only = ON");
        boolean isCompleted = app.runCommand("complete", "--wait").exitCode() == 0;
        SOURCE.killAndRestart();
        boolean isWritable = catchThrowable(() -> executeOn(SOURCE, "INSERT INTO app.items VALUES (3, 3)")) == null;

        ExpectedFailure.assertStillFails(
                "bug-no-defaults-source-is-writable",
                () -> assertThat(isCompleted && isWritable).isFalse());
    }

    @Test
    void findsUnloggedWriteAfterVerification() throws Exception {
        startAndFollow();
        executeOn(SOURCE, "SET sql_log_bin = 0", "UPDATE app.items SET n = 9 WHERE id = 2");

        assertThat(app.completeImport(SOURCE).assertExitCode(1).stdout()).contains("(id=2) of table app.items differs");
    }

    /** A restart hides a restored disk, a crash that lost transactions, and a change while the server was offline. */
    @Test
    void verifiesAgainAfterRestartOfSource() throws Exception {
        startAndFollow();
        executeOn(SOURCE, "SET sql_log_bin = 0", "DELETE FROM app.items WHERE id = 2");
        SOURCE.killAndRestart();

        assertThat(app.completeImport(SOURCE, "--trust-binlog")
                        .assertExitCode(1)
                        .stdout())
                .contains("(id=2) of table app.items is not on the source");
    }

    @Test
    void verifiesAgainAfterSourceReusedGtids() throws Exception {
        executeOn(SOURCE, "RESET BINARY LOGS AND GTIDS");
        startAndFollow();
        executeOn(SOURCE, "INSERT INTO app.items VALUES (3, 3)");
        app.runCommand("verify").assertExitCode(0);
        TestImport.runWhileDisconnected(
                SOURCE, () -> executeOn(SOURCE, "RESET BINARY LOGS AND GTIDS", "INSERT INTO app.items VALUES (4, 4)"));

        assertThat(app.completeImport(SOURCE, "--trust-binlog")
                        .assertExitCode(1)
                        .stdout())
                .contains("(id=4) of table app.items is only on the source");
    }

    @Test
    void detectsWritablePeriodDuringComparison() throws Exception {
        SourceOptions options = new SourceOptions(
                Address.ofLoopback(SOURCE.getPort()),
                "importer",
                TestImport.PASSWORD,
                Files.readString(SOURCE.getAuthorityFile()),
                false);
        executeOn(SOURCE, "SET PERSIST super_read_only = ON");
        try (SourceConnection connection = new SourceConnection(options, ImportRun.RESPONSE_TIMEOUT)) {
            WriteFence fence = new WriteFence(connection, List.of(), false);
            fence.checkUnchanged();

            executeOn(SOURCE, "SET GLOBAL read_only = OFF", "SET GLOBAL super_read_only = ON");

            assertThatThrownBy(fence::checkUnchanged)
                    .isInstanceOf(OperationException.class)
                    .hasMessageContaining("may have been writable");
        }
    }

    private void startAndFollow() throws IOException {
        app.startImport(SOURCE, "--wait").assertExitCode(0);
    }

    private static void assertRefused(CommandResult result, String expectedReason) {
        assertThat(result.assertExitCode(3).stderr() + result.stdout()).contains(expectedReason);
    }
}
