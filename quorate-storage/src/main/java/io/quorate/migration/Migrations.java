package io.quorate.migration;

import io.quorate.schema.TableDefinition;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The migrations of a group at one applied index. Immutable. */
public final class Migrations {

    private final List<Migration> all;
    private final List<Migration> unfinished;

    public Migrations(Collection<Migration> migrations) {
        all = migrations.stream()
                .sorted(Comparator.comparingLong(Migration::attemptIndex))
                .toList();
        unfinished = all.stream().filter(migration -> !migration.isFinished()).toList();
    }

    /** Returns the migrations in submission order. */
    public List<Migration> listAll() {
        return all;
    }

    public List<Migration> listUnfinished() {
        return unfinished;
    }

    /** Returns the unfinished migrations of a table, in the order in which they run. */
    public List<Migration> listQueue(long tableId) {
        return unfinished.stream()
                .filter(migration -> migration.spec().tableId() == tableId)
                .toList();
    }

    /** Returns the layouts that the running migrations build. */
    public List<TableDefinition> listTargets() {
        return listUnfinished().stream()
                .flatMap(migration -> migration.stage() instanceof Stage.Running running
                        ? Stream.of(running.plan().target())
                        : Stream.empty())
                .toList();
    }

    public Optional<Migration> findById(String id) {
        return all.stream().filter(migration -> migration.getId().equals(id)).findFirst();
    }

    /** Returns the migration that the statement with {@code statementId} has started or attached to. */
    public Optional<Migration> findByStatementId(String statementId) {
        return findById(statementId)
                .or(() -> all.stream()
                        .filter(migration -> migration.attachedIds().contains(statementId))
                        .findFirst());
    }

    /** Returns the only migration of the table that may run: the unfinished one that was submitted first. */
    public Optional<Migration> findQueueHead(long tableId) {
        // Every write calls this, and a stream cost 1% of the primary's event loops.
        for (Migration migration : unfinished) {
            if (migration.spec().tableId() == tableId) {
                return Optional.of(migration);
            }
        }
        return Optional.empty();
    }

    public boolean isQueueHead(Migration migration) {
        return findQueueHead(migration.spec().tableId())
                .filter(head -> head.getId().equals(migration.getId()))
                .isPresent();
    }

    Migrations withMigration(Migration migration) {
        return new Migrations(Stream.concat(streamExcept(migration.getId()), Stream.of(migration))
                .toList());
    }

    Migrations withoutMigration(String id) {
        return new Migrations(streamExcept(id).toList());
    }

    private Stream<Migration> streamExcept(String id) {
        return all.stream().filter(migration -> !migration.getId().equals(id));
    }
}
