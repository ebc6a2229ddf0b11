package io.quorate.node.migration;

import io.quorate.base.ErrorCode;
import io.quorate.base.Futures;
import io.quorate.base.SqlException;
import io.quorate.commit.CommitTag;
import io.quorate.migration.Controls;
import io.quorate.migration.ConversionNoteScan;
import io.quorate.migration.Migration;
import io.quorate.migration.MigrationEntry;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.Migrations;
import io.quorate.migration.Stage;
import io.quorate.schema.ForeignKeyMode;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.api.DdlService;
import io.quorate.sql.api.StatementContext;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the ALTER TABLE statements of SQL sessions as migrations. Thread-safe. */
final class AlterStatements {
    private final Supplier<Migrations> migrations;
    private final EntryCommitter committer;
    private final MigrationSubmitter submitter;
    private final MigrationWaiters waiters;
    /** By statement id. An entry outlives the connection of its statement, and a repetition must not append another. */
    private final Map<String, CompletableFuture<@Nullable Void>> unappliedEntries = new ConcurrentHashMap<>();

    AlterStatements(
            Supplier<Migrations> migrations,
            EntryCommitter committer,
            MigrationSubmitter submitter,
            MigrationWaiters waiters) {
        this.migrations = migrations;
        this.committer = committer;
        this.submitter = submitter;
        this.waiters = waiters;
    }

    /** Implements {@link DdlService#alterTable}. */
    DdlService.Alteration runStatement(
            long epoch, Supplier<TableDefinition> tableResolver, String statement, StatementContext context) {
        String statementId = createId(context.getCommitTag());
        Optional.ofNullable(unappliedEntries.get(statementId)).ifPresent(context::awaitCommit);
        Optional<Migration> earlier = migrations.get().findByStatementId(statementId);
        Execution execution = new Execution(statementId, epoch, context);
        if (earlier.isPresent()) {
            return execution.awaitMigration(earlier.get().getId(), () -> Futures.COMPLETED);
        }
        TableDefinition table = tableResolver.get();
        String defaultDatabase = Objects.requireNonNullElse(context.getDatabase(), table.database());
        MigrationSpec plainSpec = new MigrationSpec(
                statementId,
                table.id(),
                table.database(),
                table.name(),
                statement.strip(),
                defaultDatabase,
                context.getTimeZone(),
                null,
                false);
        MigrationSpec spec = submitter.selectForeignKeyMode(plainSpec, context.getForeignKeyMode());
        return findIdenticalMigration(spec, table)
                .map(Migration::getId)
                .map(id -> execution.awaitMigration(id, () -> execution.recordAttachment(id)))
                .orElseGet(() -> execution.awaitMigration(
                        statementId,
                        () -> submitter
                                .withAccount(context.getOptions().user())
                                .submitMigration(epoch, spec, Controls.DEFAULT)));
    }

    /** Throws error 3572 if the text has another meaning, because running it afterwards would not undo that result. */
    private Optional<Migration> findIdenticalMigration(MigrationSpec spec, TableDefinition table) {
        Migrations current = migrations.get();
        List<Migration> candidates = current.listUnfinished().stream()
                .filter(migration -> migration.spec().hasSameChange(spec))
                // A statement that validates its foreign keys must not attach to one that does not.
                .filter(migration -> spec.foreignKeyMode() == ForeignKeyMode.UNCHECKED
                        || migration.spec().foreignKeyMode() != ForeignKeyMode.UNCHECKED)
                .toList();
        List<Migration> identical = candidates.stream()
                .filter(migration -> StatementEquivalence.haveSameEffect(
                        migration.spec(), spec, current.isQueueHead(migration) ? table : null))
                .toList();
        if (identical.isEmpty() && !candidates.isEmpty()) {
            MigrationSpec other = candidates.getFirst().spec();
            throw new SqlException(
                    ErrorCode.LOCK_NOWAIT,
                    "The unfinished migration %s has the same text, but time_zone=%s and database=%s; use those to attach to it, or run 'quorate migration cancel %1$s'"
                            .formatted(
                                    other.id(),
                                    other.zone().getId().equals("Z") ? "+00:00" : other.zone(),
                                    other.defaultDatabase()));
        }
        if (identical.isEmpty()) {
            return Optional.empty();
        }
        List<Migration> queue = current.listQueueWithOvertakingChanges(table.id());
        // An overtaking change amends the source of the running plan, so only the first one's plan has the original.
        TableDefinition layout = queue.stream()
                .filter(Migration::isFinished)
                .flatMap(summary -> current.findById(summary.getId()).stream())
                .findFirst()
                .or(() -> queue.stream().findFirst())
                .flatMap(Migration::findPlan)
                .map(MigrationPlan::source)
                .orElse(table);
        List<MigrationSpec> specs = current.listSpecs(queue);
        return identical.stream()
                .filter(migration -> !StatementEquivalence.isUndoneLater(layout, specs, queue.indexOf(migration)))
                .findFirst();
    }

    /** Implements {@link DdlService#hasMigration}. */
    boolean hasMigration(CommitTag tag) {
        return migrations.get().findByStatementId(createId(tag)).isPresent();
    }

    boolean isMigrating(long tableId) {
        return migrations.get().findQueueHead(tableId).isPresent();
    }

    /** Implements {@link DdlService#listMigrationTargets}. */
    List<TableDefinition> listMigrationTargets() {
        return migrations.get().listTargets();
    }

    /** A statement that a router repeats after a failover has the same tag, and so finds its migration. */
    private static String createId(@Nullable CommitTag tag) {
        return tag == null
                ? "m" + Long.toHexString(ThreadLocalRandom.current().nextLong())
                : "s" + Long.toHexString(tag.sessionId()) + "-" + tag.sequence();
    }

    /** One statement on its worker thread. A migration has the id of the statement that started it. */
    private final class Execution {
        private final String statementId;
        private final long epoch;
        private final StatementContext context;

        Execution(String statementId, long epoch, StatementContext context) {
            this.statementId = statementId;
            this.epoch = epoch;
            this.context = context;
        }

        CompletableFuture<@Nullable Void> recordAttachment(String id) {
            if (context.getCommitTag() == null) {
                return Futures.COMPLETED;
            }
            return committer.commitPayload(epoch, new MigrationEntry.Attach(id, statementId).encode());
        }

        /** {@code submission} commits the entry, if any, that links the statement to migration {@code id}. */
        DdlService.Alteration awaitMigration(String id, Supplier<CompletableFuture<@Nullable Void>> submission) {
            try (MigrationWaiters.Waiter waiter = waiters.addWaiter(id, epoch)) {
                awaitEntry(submission.get());
                Migration migration = migrations.get().findById(id).orElseThrow();
                waiters.startNoteScans(migration);
                waiters.reportChange(migration);
                if (!awaitUnlessInterrupted(waiter.getEnd())) {
                    cancelOrDetach(migration, waiter);
                }
                context.awaitCommit(CompletableFuture.allOf(waiter.getEnd()));
                Stage.Completed completed = waiter.getEnd().join();
                // The change is committed, so an interruption only omits the notes.
                if (awaitUnlessInterrupted(waiter.getNotes())
                        && !waiter.getNotes().isCompletedExceptionally()) {
                    ConversionNoteScan.Notes notes = waiter.getNotes().join();
                    notes.first().forEach(context::addNote);
                    context.countOmittedConditions(notes.count() - notes.first().size());
                }
                MigrationPlan plan = migrations
                        .get()
                        .findById(id)
                        .flatMap(Migration::findPlan)
                        .orElseThrow();
                return new DdlService.Alteration(
                        new TableChange(plan.source(), plan.target()), completed.copiedRowCount());
            }
        }

        private void awaitEntry(CompletableFuture<@Nullable Void> entry) {
            unappliedEntries.put(statementId, entry);
            try {
                context.awaitCommit(entry);
            } finally {
                unappliedEntries.remove(statementId, entry);
                context.getSchemaLock().release();
            }
        }

        private boolean awaitUnlessInterrupted(CompletableFuture<?> future) {
            try {
                return context.awaitResult(future.handle((_, _) -> true));
            } catch (SqlException _) {
                return false;
            }
        }

        /** Returns only if the migration has ended, by the rollback or by a cut-over that precedes it in the log. */
        private void cancelOrDetach(Migration migration, MigrationWaiters.Waiter waiter) {
            String id = migration.getId();
            if (context.isKilled() && id.equals(statementId)) {
                MigrationEntry rollback = new MigrationEntry.Rollback(
                        id,
                        migration.attempt(),
                        Instant.now(),
                        ErrorCode.QUERY_INTERRUPTED,
                        "Query execution was interrupted, and migration " + id + " was cancelled");
                context.awaitCommit(
                        committer.commitPayload(epoch, rollback.encode()).exceptionally(_ -> null));
            }
            if (migrations.get().findById(id).filter(Migration::isFinished).isEmpty()) {
                // The cause distinguishes a KILL from a step-down, after which a router repeats the statement.
                throw waiter.createDetachedError(
                        "The statement was interrupted",
                        context.isKilled()
                                ? new SqlException(ErrorCode.QUERY_INTERRUPTED, "The statement was killed")
                                : null);
            }
        }
    }
}
