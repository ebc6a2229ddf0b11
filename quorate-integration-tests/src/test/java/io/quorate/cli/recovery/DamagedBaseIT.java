package io.quorate.cli.recovery;

import static io.quorate.cli.recovery.RecoveryFixture.GROUP;
import static io.quorate.testing.Polling.waitUntil;
import static io.quorate.testing.SqlAssertions.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Restores from an archive whose base backup was written by a node that silently lacked rows. */
class DamagedBaseIT {
    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1).withNodesPerGroup(3);

    @Test
    void replacesTheBaseOnceTheNodeIsFoundToDiffer() throws Exception {
        RecoveryFixture table = new RecoveryFixture(cluster);
        TableDamage damage = new TableDamage(cluster);
        Path archive = cluster.getCluster().getDirectory().resolve("archive");
        Instant[] timeBeforeFinding = new Instant[1];
        damage.runWithoutBackgroundCheck(() -> {
            // The replica with the last name writes the first base backup.
            damage.truncateIndexes(Collections.max(cluster.listReplicas(GROUP)), "items", 100, 0, 1);
            cluster.runJsonCommand("archive", "enable", GROUP, "--to=" + archive, "--wait");
            timeBeforeFinding[0] = Instant.now();
        });
        waitUntil(
                "the node is repaired",
                () -> cluster.runCommand("group", "check", GROUP).exitCode() == 0);
        table.assertCompleteOnEveryMember();

        waitUntil(
                "a new base backup is the first point of the archive",
                () -> cluster.runCommand("archive", "status", "--format=json")
                        .parseJson()
                        .at("/groups/0/windows/0/from")
                        .asStringOpt()
                        .filter(from -> Instant.parse(from).isAfter(timeBeforeFinding[0]))
                        .isPresent());

        restoreTable("latest", "--until=latest").assertExitCode(0);
        assertThat(countRows("latest")).containsExactly("5000");
        assertThat(restoreTable("earlier", "--until=" + timeBeforeFinding[0])
                        .assertExitCode(3)
                        .stderr())
                .contains("later found to differ");
        restoreTable("earlier", "--until=" + timeBeforeFinding[0], "--allow-unconfirmed")
                .assertExitCode(0);
        assertThat(countRows("earlier")).containsExactly("100");
    }

    private CommandResult restoreTable(String name, String... options) {
        return cluster.runCommand(Stream.concat(
                        Stream.of("archive", "restore", GROUP, "--table=shop.items", "--as=shop." + name),
                        Stream.of(options))
                .toArray(String[]::new));
    }

    private List<String> countRows(String name) throws SQLException {
        try (Connection connection = cluster.connectToPrimary(GROUP)) {
            return queryColumn(connection, "SELECT COUNT(*) FROM shop." + name);
        }
    }
}
