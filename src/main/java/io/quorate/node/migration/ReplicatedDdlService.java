package io.quorate.node.migration;

import io.quorate.migration.Controls;
import io.quorate.migration.Migration;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.Migrations;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.CommitTag;
import io.quorate.sql.DdlService;
import io.quorate.sql.RowSet;
import io.quorate.sql.StatementContext;
import io.quorate.store.Store;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.payload.CatalogEntry;
import io.quorate.store.payload.SessionResult;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the DDL statements of SQL sessions through the log. */
final class ReplicatedDdlService implements DdlService {
    private final Store store;
    private final Supplier<Migrations> migrations;
    private final EntryCommitter committer;
    private final MigrationSubmitter submitter;
    private final MigrationWaiters waiters;
    private final MigrationDescriber describer;

    /** By migration id. A submission continues after its statement is cancelled, and a retry must not plan it again. */
    private final Map<String, CompletableFuture<@Nullable Void>> unappliedSubmissions = new ConcurrentHashMap<>();

    ReplicatedDdlService(
            Store store,
            Supplier<Migrations> migrations,
            EntryCommitter committer,
            MigrationSubmitter submitter,
            MigrationWaiters waiters,
            MigrationDescriber describer) {
        this.store = store;
        this.migrations = migrations;
        this.committer = committer;
        this.submitter = submitter;
        this.waiters = waiters;
        this.describer = describer;
    }

    @Override
    public CompletableFuture<@Nullable Void> changeCatalog(
            long epoch, List<CatalogChange> changes, @Nullable SessionResult sessionResult) {
        Catalog catalog = store.getCatalog();
        store.createSpareKeyspaces(changes.stream()
                .mapToInt(change -> change.countNewKeyspaces(catalog))
                .sum());
        List<Long> tableIds = changes.stream()
                .flatMap(change -> change.listAffectedTableIds(catalog).stream())
                .distinct()
                .toList();
        byte[] payload = new CatalogEntry(changes, tableIds, sessionResult).encode();
        return committer.runWithWritesHeld(tableIds, () -> committer.commitPayload(epoch, payload));
    }

    @Override
    public CompletableFuture<@Nullable Void> alterTable(
            long epoch, Supplier<TableDefinition> tableResolver, String statement, StatementContext context) {
        String id = createId(context.getCommitTag());
        CompletableFuture<@Nullable Void> earlierSubmission = unappliedSubmissions.get(id);
        if (earlierSubmission != null) {
            return earlierSubmission.thenCompose(_ -> awaitEnd(id, epoch));
        }
        if (migrations.get().findById(id).isPresent()) {
            return awaitEnd(id, epoch);
        }
        TableDefinition table = tableResolver.get();
        String defaultDatabase = Objects.requireNonNullElse(context.getDatabase(), table.database());
        MigrationSpec spec = new MigrationSpec(
                id,
                table.id(),
                table.database(),
                table.name(),
                statement.strip(),
                defaultDatabase,
                context.getTimeZone(),
                null,
                false);
        Optional<Migration> existing = migrations.get().listUnfinished().stream()
                .filter(migration -> migration.spec().hasSameChange(spec))
                .findFirst();
        if (existing.isPresent()) {
            return awaitEnd(existing.get().getId(), epoch);
        }
        CompletableFuture<@Nullable Void> submission = submitter.submitMigration(epoch, spec, Controls.DEFAULT);
        unappliedSubmissions.put(id, submission);
        return submission
                .whenComplete((_, _) -> unappliedSubmissions.remove(id, submission))
                .thenCompose(_ -> awaitEnd(id, epoch));
    }

    /** A statement that a router repeats after a failover has the same tag, and so finds its migration. */
    private static String createId(@Nullable CommitTag tag) {
        return tag == null
                ? "m" + Long.toHexString(ThreadLocalRandom.current().nextLong())
                : "s" + Long.toHexString(tag.sessionId()) + "-" + tag.sequence();
    }

    private CompletableFuture<@Nullable Void> awaitEnd(String id, long epoch) {
        CompletableFuture<@Nullable Void> end = waiters.addWaiter(id, epoch);
        migrations.get().findById(id).ifPresent(waiters::reportChange);
        return end;
    }

    @Override
    public RowSet listMigrations() {
        return MigrationRows.createRowSet(describer.describeAll());
    }
}
