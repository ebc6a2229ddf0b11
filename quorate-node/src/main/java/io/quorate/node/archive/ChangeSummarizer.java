package io.quorate.node.archive;

import io.quorate.base.ByteReader;
import io.quorate.migration.MigrationEntry;
import io.quorate.migration.MigrationSpec;
import io.quorate.node.archive.format.ChangeSummary;
import io.quorate.node.archive.format.CommitTimes;
import io.quorate.node.changes.Change;
import io.quorate.node.changes.ChangeReader;
import io.quorate.node.changes.RowChanges;
import io.quorate.node.changes.SchemaChange;
import io.quorate.replication.EntryKind;
import io.quorate.replication.LogEntry;
import io.quorate.schema.TableDefinition;
import io.quorate.store.LogHistory;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.payload.PayloadHeader;
import io.quorate.store.payload.PayloadKind;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** Describes the large writes and the DDL among applied entries, for {@code quorate archive changes}. Not thread-safe. */
final class ChangeSummarizer {
    private static final int MAX_STATEMENT_LENGTH = 200;

    /** The changes of one transaction to one table. */
    private static final class RowCounts {
        long insertCount;
        long updateCount;
        long deleteCount;

        void addRow(RowChanges.Row row) {
            if (row.before() == null) {
                insertCount++;
            } else if (row.after() == null) {
                deleteCount++;
            } else {
                updateCount++;
            }
        }
    }

    private final ChangeReader decoder;
    private final LogHistory history;

    ChangeSummarizer(ChangeReader decoder, LogHistory history) {
        this.decoder = decoder;
        this.history = history;
    }

    /** {@code entry} must be covered by the history, and not rejected. */
    List<ChangeSummary> summarizeEntry(LogEntry entry) {
        if (entry.kind() != EntryKind.DATA) {
            return List.of();
        }
        ByteReader body = new ByteReader(entry.payload());
        PayloadHeader header = PayloadHeader.read(body);
        // Only a large write has an account, so the others need no decoding.
        if (header.kind() == PayloadKind.WRITE && header.account() == null) {
            return List.of();
        }
        Instant time = CommitTimes.toInstant(header.commitTimeMicros());
        List<ChangeSummary> summaries = new ArrayList<>();
        BiConsumer<String, String> ddlListener = (table, description) ->
                summaries.add(new ChangeSummary(entry.index(), time, table, header.account(), null, description));
        if (header.kind() == PayloadKind.MIGRATION) {
            describeMigration(MigrationEntry.decode(body), ddlListener);
        }
        Change.Effect effect = decoder.decodeEntry(entry, history).effect();
        if (effect instanceof SchemaChange change) {
            describeSchemaChange(change, ddlListener);
        } else if (effect instanceof RowChanges rows && header.account() != null) {
            Map<String, RowCounts> countsByTable = new TreeMap<>();
            rows.visitRows((row, _) -> countsByTable
                    .computeIfAbsent(row.table().definition().getQualifiedName(), _ -> new RowCounts())
                    .addRow(row));
            countsByTable.forEach((table, counts) -> summaries.add(new ChangeSummary(
                    entry.index(),
                    time,
                    table,
                    header.account(),
                    counts.insertCount + counts.updateCount + counts.deleteCount,
                    "inserted=%d updated=%d deleted=%d"
                            .formatted(counts.insertCount, counts.updateCount, counts.deleteCount))));
        }
        return summaries;
    }

    private static void describeMigration(MigrationEntry entry, BiConsumer<String, String> listener) {
        if (entry instanceof MigrationEntry.Fenced(String _, long _, MigrationEntry fenced)) {
            describeMigration(fenced, listener);
        } else if (entry instanceof MigrationEntry.Overtake overtake) {
            describeMigration(overtake.submission(), listener);
        } else if (entry instanceof MigrationEntry.Submit submit) {
            MigrationSpec spec = submit.spec();
            String statement = spec.statement();
            listener.accept(
                    spec.database() + "." + spec.table(),
                    "start of migration %s: %s"
                            .formatted(
                                    spec.id(),
                                    statement.codePointCount(0, statement.length()) <= MAX_STATEMENT_LENGTH
                                            ? statement
                                            : statement.substring(
                                                            0, statement.offsetByCodePoints(0, MAX_STATEMENT_LENGTH))
                                                    + "..."));
        }
    }

    private static void describeSchemaChange(SchemaChange change, BiConsumer<String, String> listener) {
        List<TableDefinition> created = new ArrayList<>(change.addedTables());
        for (TableDefinition removed : change.removedTables()) {
            String name = removed.getQualifiedName();
            TableDefinition successor = created.stream()
                    .filter(table -> table.id() == removed.id())
                    .findFirst()
                    .orElse(null);
            if (change.steps().contains(new CatalogChange.TruncateTable(removed.id()))) {
                created.removeIf(table -> table.hasName(removed.database(), removed.name()));
                listener.accept(name, "TRUNCATE TABLE");
            } else if (successor == null) {
                listener.accept(
                        name, change.transition().removedDatabases().isEmpty() ? "DROP TABLE" : "DROP DATABASE");
            } else {
                created.remove(successor);
                if (change.transition().cutOver() != null) {
                    listener.accept(name, "cut-over");
                }
                if (!successor.hasName(removed.database(), removed.name())) {
                    listener.accept(name, "RENAME TO " + successor.getQualifiedName());
                    listener.accept(successor.getQualifiedName(), "RENAME FROM " + name);
                }
            }
        }
        created.forEach(table -> listener.accept(table.getQualifiedName(), "CREATE TABLE"));
    }
}
