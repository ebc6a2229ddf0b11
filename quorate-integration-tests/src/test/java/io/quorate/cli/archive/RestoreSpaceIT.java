package io.quorate.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.node.DiskFaultInjector;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.ExpectedFailure;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The work directory has the space that the manual asks for. */
class RestoreSpaceIT {
    private static final String GROUP = ArchiveFixture.GROUP;
    private static final int ROW_COUNT = 400;
    private static final int ROW_BYTES = 200_000;

    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1).withNodesPerGroup(1);

    @Test
    void replaysAChangeOfThePrimaryKeyOrRefusesBeforeTheDownload(@TempDir Path directory) throws Exception {
        loadIncompressibleRows();
        new ArchiveFixture(cluster)
                .runCommand("enable", "--to=" + directory.resolve("archive"), "--wait")
                .assertExitCode(0);
        cluster.executeSql(GROUP, "ALTER TABLE shop.items DROP PRIMARY KEY, ADD PRIMARY KEY (code)");
        Path workDirectory = Files.createDirectory(directory.resolve("work"));
        ProcessBuilder builder = new ProcessBuilder(
                        "../bin/quorate",
                        "archive",
                        "restore",
                        GROUP,
                        "--until=latest",
                        "--table=shop.items",
                        "--as=shop.restored",
                        "--work-directory=" + workDirectory,
                        "--cluster=" + cluster.getConfig().file())
                .redirectErrorStream(true);
        DiskFaultInjector.limitCapacity(builder, workDirectory, directory, (long) (2.3 * ROW_COUNT * ROW_BYTES));

        Process restore = builder.start();
        String output = new String(restore.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        int exitCode = restore.waitFor();

        if (exitCode == 1) {
            assertThat(output).contains("cannot repeat the migration", "No space left on device");
        }
        ExpectedFailure.assertStillFails(
                "bug-replay-exceeds-work-directory",
                () -> assertThat(exitCode).as(output).isIn(0, 3));
    }

    private void loadIncompressibleRows() throws SQLException {
        cluster.executeSql(
                GROUP,
                "CREATE DATABASE shop",
                "CREATE TABLE shop.items (id INT PRIMARY KEY, code BIGINT NOT NULL, content LONGBLOB)");
        Random random = new Random(1);
        byte[] content = new byte[ROW_BYTES];
        try (Connection connection = cluster.connectToPrimary(GROUP);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO shop.items VALUES (?, ?, ?)")) {
            for (int id = 0; id < ROW_COUNT; id++) {
                random.nextBytes(content);
                insert.setInt(1, id);
                insert.setLong(2, random.nextLong());
                insert.setBytes(3, content);
                insert.executeUpdate();
            }
        }
    }
}
