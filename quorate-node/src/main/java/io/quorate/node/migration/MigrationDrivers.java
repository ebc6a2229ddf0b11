package io.quorate.node.migration;

import io.quorate.commit.CommitService;
import io.quorate.migration.Migration;
import io.quorate.migration.Migrations;
import io.quorate.migration.Stage;
import io.quorate.migration.cutover.CutOverGuard;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Keeps one driver for the first migration in each table's queue while this node is the primary. */
final class MigrationDrivers {
    private final MigrationDriver.Services services;
    private final AtomicLong lastRoundNumber = new AtomicLong();
    private final Map<Long, MigrationDriver> driversByAttempt = new ConcurrentHashMap<>();
    private final CutOverGuard cutOverGuard;
    private long epoch = CommitService.NO_EPOCH;

    MigrationDrivers(MigrationDriver.Services services) {
        this.services = services;
        cutOverGuard =
                new CutOverGuard(() -> services.migrations().getMigrations().listAll());
    }

    /** Thread-safe. */
    Optional<MigrationDriver> findDriver(Migration migration) {
        return Optional.ofNullable(driversByAttempt.get(migration.attemptIndex()));
    }

    /** Returns the builds of {@code migrations} that wait for those of the replicas. Runs on the migration thread. */
    Set<Long> listDeferredBuildIds(Migrations migrations) {
        return migrations.listUnfinished().stream()
                .filter(migration -> findDriver(migration)
                        .filter(MigrationDriver::isBuildDeferred)
                        .isPresent())
                .flatMap(migration -> migration.stage() instanceof Stage.Running running
                        ? Stream.of(running.buildId())
                        : Stream.empty())
                .collect(Collectors.toSet());
    }

    /** Runs on the migration thread. {@code migrations} must have been read after {@code writableEpoch}. */
    void advanceMigrations(long writableEpoch, Migrations migrations) {
        if (writableEpoch != epoch) {
            driversByAttempt.values().forEach(MigrationDriver::handleStepDown);
            driversByAttempt.clear();
            epoch = writableEpoch;
        }
        if (epoch == CommitService.NO_EPOCH) {
            return;
        }
        List<Migration> heads = migrations.listUnfinished().stream()
                .filter(migrations::isQueueHead)
                .toList();
        driversByAttempt
                .keySet()
                .retainAll(heads.stream().map(Migration::attemptIndex).toList());
        for (Migration migration : heads) {
            driversByAttempt
                    .computeIfAbsent(
                            migration.attemptIndex(),
                            _ -> new MigrationDriver(services, epoch, lastRoundNumber::incrementAndGet, cutOverGuard))
                    .advanceMigration(migration);
        }
    }
}
