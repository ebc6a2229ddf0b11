package io.quorate.cli.recovery;

import static io.quorate.cli.recovery.RecoveryFixture.GROUP;
import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.quorate.base.Deadline;
import io.quorate.cluster.security.Credentials;
import io.quorate.node.backup.BackupCreator;
import io.quorate.node.backup.BackupManifest;
import io.quorate.node.backup.BackupRequest;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.ExpectedFailure;
import io.quorate.testing.Polling;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The source loses a row after a backup's first check, and has it again before the second one compares it. */
class BackupConfirmationIT {
    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1);

    @TempDir
    Path backup;

    private final TableDamage damage = new TableDamage(cluster);
    private RecoveryFixture table;
    private String source;

    /** Differs in both checks, so that each ends with a warning, at which the test acts. */
    private String differingId;

    @BeforeEach
    void createTables() throws SQLException {
        table = new RecoveryFixture(cluster);
        List<String> replicas = cluster.listReplicas(GROUP);
        source = replicas.getFirst();
        differingId = replicas.getLast();
        for (String name : List.of("shop.other", "shop.target")) {
            cluster.executeSql(
                    GROUP,
                    "CREATE TABLE %s (id INT PRIMARY KEY, amount INT)".formatted(name),
                    "INSERT INTO %s VALUES (1, 0)".formatted(name));
        }
    }

    /** Returns the row count of {@code shop.target} in a confirmed backup. {@code healing} follows the checkpoint. */
    private long countRowsInBackup(ThrowingCallable healing) throws SQLException {
        AtomicInteger warningCount = new AtomicInteger();
        BackupRequest request = new BackupRequest(
                Credentials.read(cluster.getConfig()).clusterId(),
                cluster.getConfig().getGroup(GROUP),
                backup,
                source,
                false,
                Deadline.after(Polling.TIMEOUT.multipliedBy(4)),
                message -> {
                    int number = message.contains("table=shop.other") ? warningCount.incrementAndGet() : 0;
                    if (number == 1) {
                        waitUntil(
                                differingId + " is repaired",
                                () -> cluster.runCommand("events", GROUP)
                                        .stdout()
                                        .contains("snapshot replaced the tables"));
                        table.waitForFirstRead(differingId);
                        damage.truncateIndexes(source, "target", 0, 0);
                        damage.truncateIndexes(differingId, "other", 0, 0);
                        // The first attempt of the second check then omits the source.
                        cluster.runJsonCommand("fault", "delay-apply", source, "10m");
                    } else if (number == 2) {
                        assertThatCode(healing).doesNotThrowAnyException();
                    }
                });
        AtomicReference<BackupManifest> manifest = new AtomicReference<>();
        damage.runWithoutBackgroundCheck(() -> {
            damage.truncateIndexes(differingId, "other", 0, 0);
            manifest.set(new BackupCreator(cluster.getCluster().getClient(), request).createBackup());
        });
        assertThat(warningCount).hasValueGreaterThan(1);
        assertThat(manifest.get().confirmed()).isTrue();
        return manifest.get().tables().stream()
                .filter(table -> table.table().equals("shop.target"))
                .findAny()
                .orElseThrow()
                .rows()
                .entryCount();
    }

    private void resumeApply() {
        cluster.runJsonCommand("fault", "delay-apply", source, "0s");
    }

    @Test
    void copiesAgainAfterARepairOfTheSource() throws SQLException {
        long rowCount = countRowsInBackup(() -> {
            resumeApply();
            waitUntil(
                    "both nodes are repaired",
                    () -> cluster.runCommand("group", "check", GROUP).exitCode() == 0);
        });

        assertThat(rowCount).isEqualTo(1);
    }

    @Test
    void copiesRowThatAClientOverwritesBeforeTheSecondCheck() throws SQLException {
        long rowCount = countRowsInBackup(() -> {
            cluster.executeSql(GROUP, "UPDATE shop.target SET amount = 1");
            resumeApply();
        });

        ExpectedFailure.assertStillFails(
                "bug-backup-keeps-overwritten-damage",
                () -> assertThat(rowCount).isEqualTo(1));
    }
}
