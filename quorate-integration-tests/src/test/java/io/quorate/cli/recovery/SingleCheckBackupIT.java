package io.quorate.cli.recovery;

import static io.quorate.cli.recovery.RecoveryFixture.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.Deadline;
import io.quorate.cluster.security.Credentials;
import io.quorate.node.backup.BackupCreator;
import io.quorate.node.backup.BackupManifest;
import io.quorate.node.backup.BackupRequest;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Backups of a group that is too large for a whole check before the copy. */
class SingleCheckBackupIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    private final TableDamage damage = new TableDamage(CLUSTER);
    private final List<String> messages = new ArrayList<>();

    private BackupManifest createBackup(Path directory, String source, Consumer<String> listener) throws IOException {
        BackupRequest request = new BackupRequest(
                Credentials.read(CLUSTER.getConfig()).clusterId(),
                CLUSTER.getConfig().getGroup(GROUP),
                directory,
                source,
                false,
                Deadline.after(Polling.TIMEOUT.multipliedBy(2)),
                listener.andThen(messages::add));
        return new BackupCreator(CLUSTER.getCluster().getClient(), request, 0).createBackup();
    }

    @Test
    void confirmsOnlyCopyOfTheTablesThatTheCheckHasCompared(@TempDir Path directory) throws Exception {
        RecoveryFixture table = new RecoveryFixture(CLUSTER);
        String source = CLUSTER.listReplicas(GROUP).getFirst();
        String otherNode = CLUSTER.listReplicas(GROUP).getLast();
        assertThat(createBackup(directory.resolve("intact"), source, _ -> {}).confirmed())
                .isTrue();

        damage.runWithoutBackgroundCheck(() -> {
            damage.truncateIndexes(otherNode, "items", 0, 0, 1);
            messages.clear();
            // The warning about the other node follows the copy and the check.
            Consumer<String> listener = message -> {
                if (isDifference(message) && messages.stream().noneMatch(SingleCheckBackupIT::isDifference)) {
                    damage.renumberGeneration(source);
                }
            };
            assertThat(createBackup(directory.resolve("replaced"), source, listener)
                            .confirmed())
                    .isTrue();
            assertThat(messages)
                    .anyMatch(message -> message.contains("replaced the tables of node " + source))
                    .anyMatch(message -> message.contains("cannot back up node " + source));

            table.assertCompleteOnEveryMember();
            // A file in place of the directory fails every repair, which would let a later attempt succeed.
            Files.createFile(CLUSTER.getConfig().getNode(source).dataDirectory().resolve("quarantine"));
            damage.truncateIndexes(source, "items", 0, 0, 1);
            messages.clear();
            assertThatThrownBy(() -> createBackup(directory.resolve("damaged"), source, _ -> {}))
                    .hasMessageContaining("did not confirm the data of " + source);
            assertThat(messages).anyMatch(message -> message.contains("after the copy has found a fault"));
        });
    }

    private static boolean isDifference(String message) {
        return message.contains("differs from the majority");
    }
}
