package io.quorate.node.binlog;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.node.changes.Change;
import io.quorate.node.changes.ChangeReader;
import io.quorate.node.changes.RowChanges;
import io.quorate.node.changes.SchemaChange;
import io.quorate.schema.RowIdColumn;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.codec.RowCodec;
import io.quorate.store.ReadView;
import io.quorate.store.catalog.CatalogTransition;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a consumer can repeat a migration that adds an AUTO_INCREMENT column. MySQL numbers the rows consecutively
 * in key order, and so did the group unless concurrent writes have disturbed that. The numbers were logged in a hidden
 * column, so the check reads the log from the entry that added it.
 */
final class NumberingVerifier {
    private final TableDefinition table;
    private final RowCodec codec;
    private final KeyCodec keys;
    private long nextNumber;
    private byte @Nullable [] lastKey;
    private boolean isConsecutive = true;

    private NumberingVerifier(TableDefinition table, long firstNumber) {
        this.table = table;
        codec = new RowCodec(table);
        keys = new KeyCodec(table, table.primaryKey());
        nextNumber = firstNumber;
    }

    /** Throws error 1236 if the statement of {@code change} could number the rows differently. Calls {@code progress} regularly. */
    static void verifyCutOver(
            BinlogSource source, LargeEntryGate gate, long index, SchemaChange change, String gtid, Runnable progress) {
        CatalogTransition.CutOver cutOver = change.transition().cutOver();
        if (cutOver == null) {
            return;
        }
        TableDefinition table = change.removedTables().getFirst();
        boolean revealsNumbers = RowNumberColumn.findIn(table)
                .flatMap(column -> change.addedTables().getFirst().findColumnById(column.id()))
                .filter(column -> !column.isHidden())
                .isPresent();
        try {
            if (revealsNumbers
                    && !new NumberingVerifier(table, cutOver.autoIncrement() == 0 ? 1 : cutOver.autoIncrement())
                            .checkLog(
                                    source,
                                    gate,
                                    change.transition().removedTables().stream()
                                            .filter(layout -> layout.tableId() == table.id())
                                            .findFirst()
                                            .orElseThrow(),
                                    index,
                                    progress)) {
                throw new SqlException(
                        ErrorCode.BINLOG_UNREADABLE,
                        "Transaction %s adds an AUTO_INCREMENT column to %s, whose numbers ALTER TABLE may not reproduce; take a new snapshot"
                                .formatted(gtid, table.getQualifiedName()));
            }
        } catch (IOException e) {
            throw BinlogSource.createReadError(e);
        }
    }

    private boolean checkLog(
            BinlogSource source,
            LargeEntryGate gate,
            CatalogTransition.TableLayout layout,
            long cutOverIndex,
            Runnable progress)
            throws IOException {
        OptionalLong creationIndex;
        try (ReadView view = source.store().openReadView()) {
            creationIndex = view.getHistory().findCreationIndex(layout);
        }
        ChangeReader reader = source.openReader(creationIndex.orElse(cutOverIndex));
        while (isConsecutive && reader.getNextIndex() < cutOverIndex) {
            gate.consumeBatch(
                    maxEntryBytes -> {
                        try (ReadView view = source.store().openReadView()) {
                            return reader.readChanges(view, cutOverIndex - 1, maxEntryBytes);
                        }
                    },
                    progress,
                    this::checkChange);
        }
        return isConsecutive && creationIndex.isPresent();
    }

    private void checkChange(Change change) {
        switch (change.effect()) {
            case null -> {}
            case RowChanges rows ->
                rows.visitRows((row, _) -> {
                    if (row.table().definition().id() == table.id()) {
                        checkRow(row);
                    }
                });
            // Rows that an earlier layout has numbered are not in the checked range.
            case SchemaChange schemaChange ->
                isConsecutive &= Stream.concat(
                                schemaChange.removedTables().stream(),
                                schemaChange.dependents().stream().map(TableChange::source))
                        .noneMatch(earlier -> earlier.id() == table.id()
                                && earlier.findColumnById(
                                                table.columns().getLast().id())
                                        .isPresent());
        }
    }

    private void checkRow(RowChanges.Row row) {
        int position = table.columns().size() - 1;
        boolean wasNumbered = row.before() != null && codec.decodeRow(row.before())[position] != null;
        if (row.after() == null) {
            isConsecutive &= !wasNumbered;
            return;
        }
        @Nullable Object[] values = codec.decodeRow(row.after());
        if (wasNumbered) {
            isConsecutive &= Objects.equals(values[position], codec.decodeRow(requireNonNull(row.before()))[position]);
            return;
        }
        byte[] key = keys.encodeKey(values);
        // A replica has an order of its own for the rows of a table without a key.
        isConsecutive &= values[position] instanceof Number number
                && number.longValue() == nextNumber++
                && (lastKey == null || (!RowIdColumn.isIn(table) && Arrays.compareUnsigned(key, lastKey) > 0));
        lastKey = key;
    }
}
