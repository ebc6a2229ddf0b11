package io.quorate.workload;

import static io.quorate.testing.Polling.waitUntil;

import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationRequest;
import io.quorate.testing.SeededDefect;
import io.quorate.workload.client.SqlEndpoint;
import io.quorate.workload.group.GroupAdmin;
import io.quorate.workload.group.TemporaryGroup;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StalledCutOverIT {
    @Test
    void answersHeldWritesAndCompletesAlthoughApplyStallsInTheReadinessCheck(@TempDir Path directory) throws Exception {
        Path marker = Files.createFile(directory.resolve("stall-once"));
        SeededDefect stall = new SeededDefect(
                "io.quorate.migration.LocalBuilds", ".filter(LocalBuild::confirmReady)", """
                .filter(build -> new java.io.File("%s").delete()
                        ? new CompletableFuture<Boolean>().join()
                        : build.confirmReady())""".formatted(marker));
        try (TemporaryGroup group = TestGroups.startPatchedGroup(directory, List.of(stall))) {
            GroupAdmin admin = group.getAdmin();
            SqlEndpoint primary = group.getEndpoints().getNode(admin.waitForPrimary());
            primary.executeStatements("CREATE DATABASE shop", "CREATE TABLE shop.items (id INT PRIMARY KEY)");
            admin.startMigration(new MigrationRequest(
                    "copy", "shop", "ALTER TABLE items FORCE", false, 0, MigrationRequest.OnConflict.ROLLBACK));
            waitUntil("apply has stalled", () -> Files.notExists(marker));

            CompletableFuture<Void> write = CompletableFuture.runAsync(
                    () -> primary.executeStatements("INSERT INTO shop.items VALUES (1)"), Thread::startVirtualThread);

            waitUntil("the write has a reply", write::isDone);
            waitUntil(
                    "another primary completes the migration",
                    () -> admin.findLatestMigration()
                            .filter(migration -> migration.state() == GroupMigration.State.COMPLETED)
                            .isPresent());
        }
    }
}
