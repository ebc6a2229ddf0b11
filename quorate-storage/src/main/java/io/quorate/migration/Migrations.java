package io.quorate.migration;

import io.quorate.schema.TableDefinition;
import java.util.AbstractList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The migrations of a group at one applied index. Immutable. Each finished one has two table definitions and a statement
 * of any size, so only its {@linkplain Migration#summarize summary} stays in memory once its record is written.
 */
public final class Migrations {
    private record Entry(Migration migration, boolean isSummary) {}

    private final List<Entry> entries;
    private final List<Migration> all;
    private final List<Migration> unfinished;
    private final Function<String, Optional<Migration>> recordLoader;

    public Migrations(Collection<Migration> migrations) {
        this(migrations.stream().map(migration -> new Entry(migration, false)), _ -> Optional.empty());
    }

    private Migrations(Stream<Entry> entries, Function<String, Optional<Migration>> recordLoader) {
        this.entries = entries.sorted(
                        Comparator.comparingLong(entry -> entry.migration().attemptIndex()))
                .toList();
        this.recordLoader = recordLoader;
        all = this.entries.stream().map(Entry::migration).toList();
        unfinished = all.stream().filter(migration -> !migration.isFinished()).toList();
    }

    /** The finished ones of {@code migrations} are summaries, whose records {@code recordLoader} reads by id. */
    static Migrations fromSummaries(List<Migration> migrations, Function<String, Optional<Migration>> recordLoader) {
        return new Migrations(
                migrations.stream().map(migration -> new Entry(migration, migration.isFinished())), recordLoader);
    }

    /** Returns the migrations in submission order. The finished ones can be summaries. */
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

    /**
     * Returns {@link #listQueue} and the completed changes that have overtaken its head, in submission order. The latter
     * can be summaries.
     */
    public List<Migration> listQueueWithOvertakingChanges(long tableId) {
        return all.stream()
                .filter(migration -> migration.spec().tableId() == tableId)
                .dropWhile(Migration::isFinished)
                .filter(migration -> !(migration.stage() instanceof Stage.RolledBack))
                .toList();
    }

    /** Returns a view that reads the whole statement of an abbreviated summary at each access, and retains none. */
    public List<MigrationSpec> listSpecs(List<Migration> summaries) {
        return new AbstractList<>() {
            @Override
            public MigrationSpec get(int index) {
                Migration summary = summaries.get(index);
                return summary.hasLongStatement()
                        ? findById(summary.getId()).orElse(summary).spec()
                        : summary.spec();
            }

            @Override
            public int size() {
                return summaries.size();
            }
        };
    }

    /** Returns the layouts that the running migrations build. */
    public List<TableDefinition> listTargets() {
        return listUnfinished().stream()
                .flatMap(migration -> migration.stage() instanceof Stage.Running running
                        ? Stream.of(running.plan().target())
                        : Stream.empty())
                .toList();
    }

    /** Returns the whole migration. That of a summary is read from the store, which can be at a later index. */
    public Optional<Migration> findById(String id) {
        return findEntry(id)
                .flatMap(entry -> entry.isSummary() ? recordLoader.apply(id) : Optional.of(entry.migration()));
    }

    /** Returns the element of {@link #listAll} with {@code id}. */
    public Optional<Migration> findSummary(String id) {
        return findEntry(id).map(Entry::migration);
    }

    private Optional<Entry> findEntry(String id) {
        return entries.stream()
                .filter(entry -> entry.migration().getId().equals(id))
                .findFirst();
    }

    /** Returns the migration that the statement with {@code statementId} has started or attached to. */
    public Optional<Migration> findByStatementId(String statementId) {
        return findById(statementId)
                .or(() -> all.stream()
                        .filter(migration -> migration.attachedIds().contains(statementId))
                        .findFirst()
                        .flatMap(migration -> findById(migration.getId())));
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
        return new Migrations(
                Stream.concat(streamExcept(migration.getId()), Stream.of(new Entry(migration, false))), recordLoader);
    }

    Migrations withoutMigration(String id) {
        return new Migrations(streamExcept(id), recordLoader);
    }

    /** Replaces {@code written} with its summary, if it is finished and has not changed since. */
    @SuppressWarnings("ReferenceEquality")
    Migrations withSummary(Migration written) {
        return new Migrations(
                entries.stream()
                        .map(entry -> entry.migration() == written && written.isFinished()
                                ? new Entry(written.summarize(), true)
                                : entry),
                recordLoader);
    }

    private Stream<Entry> streamExcept(String id) {
        return entries.stream().filter(entry -> !entry.migration().getId().equals(id));
    }
}
