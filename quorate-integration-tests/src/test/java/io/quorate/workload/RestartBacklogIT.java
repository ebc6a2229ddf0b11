package io.quorate.workload;

import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.NodeStatus;
import io.quorate.testing.SeededDefect;
import io.quorate.testing.SqlAssertions;
import io.quorate.workload.client.SqlEndpoint;
import io.quorate.workload.client.WriteOutcome;
import io.quorate.workload.group.TemporaryGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restarted replica on real processes. {@code ReadGateTest} covers the other cases. */
class RestartBacklogIT {
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(100);
    private static final int APPLY_MILLIS_PER_ENTRY = 250;

    @TempDir
    private Path directory;

    private TemporaryGroup group;

    @Test
    void servesNoReadUntilBacklogBeyondReadBarrierIsApplied() throws IOException {
        Path slowApplyFile = directory.resolve("slow-apply");
        group = TestGroups.startPatchedGroup(directory, List.of(createSlowApplyPatch(slowApplyFile)));
        try (TemporaryGroup _ = group;
                Tasks tasks = new Tasks()) {
            SqlEndpoint primary = group.getEndpoints().getNode(group.getAdmin().waitForPrimary());
            SqlEndpoint replica = group.getEndpoints().nodes().stream()
                    .filter(node -> !node.equals(primary))
                    .findFirst()
                    .orElseThrow();
            primary.executeStatements(
                    "CREATE DATABASE shop", "CREATE TABLE shop.items (id INT AUTO_INCREMENT PRIMARY KEY)");
            group.getFaultInjector().killNode(replica.getName());
            Files.createFile(slowApplyFile);
            tasks.start("writer", () -> {
                while (tasks.isRunning()) {
                    primary.executeStatements("INSERT INTO shop.items VALUES (NULL)");
                    Timing.sleep(WRITE_INTERVAL);
                }
            });

            group.getFaultInjector().startNode(replica.getName());
            // The replica gets its read barrier within a heartbeat of its first commit index.
            long initialIndex = readAppliedIndex(primary);
            waitUntil("the replica applies entries", () -> readAppliedIndex(replica) > initialIndex);
            long maxBarrierIndex = readAppliedIndex(primary);
            waitUntil("the replica has passed its read barrier", () -> readAppliedIndex(replica) > maxBarrierIndex);

            assertThat(servesReads(replica)).as("reads with a backlog").isFalse();

            Files.delete(slowApplyFile);
            waitUntil("the replica serves reads", () -> servesReads(replica));
            tasks.stop(CATCH_UP_TIMEOUT);
        }
    }

    /** Slows the apply thread of each process that starts while {@code file} exists, until the file is deleted. */
    private static SeededDefect createSlowApplyPatch(Path file) {
        String signature = "public ApplyResult apply(long index, byte[] payload) {";
        return new SeededDefect(
                "io.quorate.store.Applier", signature, """
                private final java.io.File slowApplyFile = new java.io.File("%s");
                private final boolean startedSlow = slowApplyFile.exists();
                %s
                    if (startedSlow && slowApplyFile.exists() && Thread.currentThread().getName().equals("apply")) {
                        try { Thread.sleep(%d); } catch (InterruptedException e) { throw new AssertionError(e); }
                    }
                """.formatted(file, signature, APPLY_MILLIS_PER_ENTRY));
    }

    /** Returns 0 if the node is unreachable. */
    private long readAppliedIndex(SqlEndpoint node) {
        NodeStatus status = group.getAdmin()
                .readGroup()
                .findNode(node.getName())
                .orElseThrow()
                .status();
        return status == null ? 0 : status.appliedIndex();
    }

    private static boolean servesReads(SqlEndpoint node) {
        try (Connection connection = node.openConnection()) {
            return SqlAssertions.queryLong(connection, "SELECT COUNT(*) FROM shop.items") > 0;
        } catch (SQLException e) {
            assertThat(e.getErrorCode()).as(e.getMessage()).isEqualTo(WriteOutcome.NOT_PRIMARY_ERROR);
            return false;
        }
    }
}
