package io.quorate.migration.shadow;

import io.quorate.schema.Column;
import io.quorate.schema.RowIdColumn;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import io.quorate.store.payload.WriteEntryBuilder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Writes random changes that are valid in the current layout to a log, and keeps the resulting rows. */
final class RandomWriter {
    private final Random random;
    private final LongSupplier layoutVersion;
    private final Consumer<byte[]> committer;
    private final List<Map<Integer, String>> rows = new ArrayList<>();
    private final Set<List<String>> uniqueKeys = new HashSet<>();
    private final Predicate<Map<Integer, String>> rowFilter;
    /** By their complete encoding, the rows that are stored without the columns of {@link #addColumns}. */
    private final Map<ByteBuffer, byte[]> shortRows = new HashMap<>();

    private Map<Integer, String> lastDeletedRow;
    private ModelTable table;
    private WriteEntryBuilder transaction;
    private long lastHiddenNumber;
    private boolean movesKeys;

    RandomWriter(
            Random random,
            TableDefinition definition,
            LongSupplier layoutVersion,
            Consumer<byte[]> committer,
            Predicate<Map<Integer, String>> rowFilter) {
        this.random = random;
        this.layoutVersion = layoutVersion;
        this.committer = committer;
        this.rowFilter = rowFilter;
        table = new ModelTable(definition);
    }

    /** Lets a third of the later transactions shift, swap or replace the primary keys of several rows. */
    void enableKeyMoves() {
        movesKeys = true;
    }

    List<Map<Integer, String>> findConflictingRows(TableDefinition target) {
        return new ModelTable(target).findConflictingRows(table, rows);
    }

    /** Continues in the layout {@code definition}, which every row must fit. */
    void convertRows(TableDefinition definition) {
        ModelTable source = table;
        table = new ModelTable(definition);
        rows.replaceAll(row -> table.convertRow(source, row).orElseThrow());
        uniqueKeys.clear();
        rows.forEach(row -> uniqueKeys.addAll(table.listUniqueKeys(row)));
        lastDeletedRow = null;
        shortRows.clear();
    }

    /** Like {@link #convertRows}, but as on a primary, the first change of each row has its stored form as its before-image. */
    void addColumns(TableDefinition definition) {
        List<byte[]> storedRows = rows.stream()
                .map(table::encodeRow)
                .map(row -> shortRows.getOrDefault(ByteBuffer.wrap(row), row))
                .toList();
        convertRows(definition);
        for (int index = 0; index < rows.size(); index++) {
            shortRows.put(ByteBuffer.wrap(table.encodeRow(rows.get(index))), storedRows.get(index));
        }
    }

    List<Map<Integer, String>> getRows() {
        return List.copyOf(rows);
    }

    void insertRows(int attemptCount) {
        for (int i = 0; i < attemptCount; i++) {
            changeRow(null, generateRow());
        }
        commitChanges();
    }

    void deleteRows(List<Map<Integer, String>> deletedRows) {
        deletedRows.forEach(row -> changeRow(row, null));
        commitChanges();
    }

    void writeTransaction() {
        if (movesKeys && !rows.isEmpty() && !RowIdColumn.isIn(table.definition()) && random.nextInt(3) == 0) {
            moveKeys();
        }
        for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
            switch (rows.isEmpty() ? 0 : random.nextInt(8)) {
                case 0 -> changeRow(null, generateRow());
                case 1 -> {
                    lastDeletedRow = selectRow();
                    changeRow(lastDeletedRow, null);
                }
                case 2 -> changeRow(null, lastDeletedRow == null ? null : assignHiddenValues(lastDeletedRow));
                case 3 -> swapValues(selectRow(), selectRow(), selectColumn());
                case 4 -> insertSimilarRow(selectRow(), selectColumn());
                default -> {
                    Map<Integer, String> row = selectRow();
                    Column column = selectColumn();
                    changeRow(row, replaceValue(row, column, generateValue(column)));
                }
            }
        }
        commitChanges();
    }

    /** Each selected row takes the key of the next. The last one takes that of the first or a new key, or is deleted. */
    private void moveKeys() {
        List<Map<Integer, String>> oldRows = Stream.generate(this::selectRow)
                .limit(1 + random.nextInt(5))
                .distinct()
                .toList();
        List<Map<Integer, String>> newRows = new ArrayList<>();
        for (int index = 0; index + 1 < oldRows.size(); index++) {
            newRows.add(replaceKey(oldRows.get(index), oldRows.get(index + 1)));
        }
        int choice = random.nextInt(3);
        if (choice > 0) {
            newRows.add(replaceKey(oldRows.getLast(), choice == 1 ? oldRows.getFirst() : generateRow()));
        }
        List<List<String>> oldKeys = listUniqueKeys(oldRows);
        List<List<String>> newKeys = listUniqueKeys(newRows);
        if (newRows.stream().allMatch(rowFilter)
                && Set.copyOf(newKeys).size() == newKeys.size()
                && newKeys.stream().noneMatch(key -> uniqueKeys.contains(key) && !oldKeys.contains(key))) {
            oldKeys.forEach(uniqueKeys::remove);
            uniqueKeys.addAll(newKeys);
            rows.removeAll(oldRows);
            rows.addAll(newRows);
            addNetChanges(oldRows, newRows);
        }
    }

    /** As a transaction does, adds one change for each primary key. Their order is random. */
    private void addNetChanges(List<Map<Integer, String>> oldRows, List<Map<Integer, String>> newRows) {
        Map<List<String>, Map<Integer, String>> before = new HashMap<>();
        Map<List<String>, Map<Integer, String>> after = new HashMap<>();
        oldRows.forEach(row -> before.put(table.listUniqueKeys(row).getFirst(), row));
        newRows.forEach(row -> after.put(table.listUniqueKeys(row).getFirst(), row));
        List<List<String>> keys = new ArrayList<>(Stream.concat(before.keySet().stream(), after.keySet().stream())
                .distinct()
                .toList());
        Collections.shuffle(keys, random);
        keys.forEach(key -> addChange(table.encodeRow(before.get(key)), table.encodeRow(after.get(key))));
    }

    private List<List<String>> listUniqueKeys(List<Map<Integer, String>> selectedRows) {
        return selectedRows.stream()
                .flatMap(row -> table.listUniqueKeys(row).stream())
                .toList();
    }

    private Map<Integer, String> replaceKey(Map<Integer, String> row, Map<Integer, String> keySource) {
        Map<Integer, String> changed = new HashMap<>(row);
        table.definition().primaryKey().columnIds().forEach(id -> changed.put(id, keySource.get(id)));
        return changed;
    }

    /** An inserted row gets a new row id and a new row number. */
    private Map<Integer, String> assignHiddenValues(Map<Integer, String> row) {
        Map<Integer, String> assigned = new HashMap<>(row);
        boolean numbersRowIds = RowNumberColumn.isForRowIds(table.definition());
        for (Column column : table.definition().columns()) {
            if (column.name().equals(RowIdColumn.NAME)) {
                // Half of the ids that a numbering may replace look like former keys.
                String prefix = numbersRowIds && random.nextBoolean() ? "00" : "";
                assigned.put(
                        column.id(),
                        prefix
                                + HexFormat.of()
                                        .formatHex(RowIdColumn.encodeNumber(++lastHiddenNumber)
                                                .bytes()));
            } else if (column.isHidden() && numbersRowIds) {
                long epoch = 1L + random.nextInt(300);
                assigned.put(
                        column.id(),
                        HexFormat.of()
                                .formatHex(RowNumberColumn.encodeRowIdNumber(epoch, ++lastHiddenNumber)
                                        .bytes()));
            } else if (column.isHidden()) {
                assigned.put(column.id(), String.valueOf(++lastHiddenNumber));
            }
        }
        return assigned;
    }

    private void swapValues(Map<Integer, String> first, Map<Integer, String> second, Column column) {
        if (!first.equals(second)) {
            changeRow(first, null);
            changeRow(second, replaceValue(second, column, first.get(column.id())));
            changeRow(null, replaceValue(first, column, second.get(column.id())));
        }
    }

    /** Inserts a row that can collide with {@code original} in the target, and sometimes ends the collision at once. */
    private void insertSimilarRow(Map<Integer, String> original, Column column) {
        String value = original.get(column.id());
        boolean keepsCase =
                value == null || random.nextBoolean() || column.type().kind() == TypeKind.ENUM;
        Map<Integer, String> similar =
                replaceValue(generateRow(), column, keepsCase ? value : value.toUpperCase(Locale.ROOT));
        if (changeRow(null, similar) && random.nextBoolean()) {
            changeRow(random.nextBoolean() ? similar : original, null);
        }
    }

    /** Returns false, and changes nothing, if the source or the filter rejects {@code after}. */
    private boolean changeRow(Map<Integer, String> before, Map<Integer, String> after) {
        List<List<String>> oldKeys = before == null ? List.of() : table.listUniqueKeys(before);
        List<List<String>> newKeys = after == null ? List.of() : table.listUniqueKeys(after);
        if ((after == null ? before == null : !rowFilter.test(after))
                || newKeys.stream().anyMatch(key -> uniqueKeys.contains(key) && !oldKeys.contains(key))) {
            return false;
        }
        oldKeys.forEach(uniqueKeys::remove);
        uniqueKeys.addAll(newKeys);
        if (before != null) {
            rows.remove(before);
        }
        if (after != null) {
            rows.add(after);
        }
        addChange(table.encodeRow(before), table.encodeRow(after));
        return true;
    }

    /** Adds a change of encoded rows to the open transaction, but not to {@link #getRows}. */
    void addChange(byte[] before, byte[] after) {
        if (transaction == null) {
            transaction = new WriteEntryBuilder();
            transaction.startTable(table.definition().id(), layoutVersion.getAsLong(), 0);
        }
        byte[] shortRow = before == null ? null : shortRows.remove(ByteBuffer.wrap(before));
        transaction.addRowChange(shortRow == null ? before : shortRow, after);
    }

    void commitChanges() {
        if (transaction != null) {
            committer.accept(transaction.build(null));
            transaction = null;
        }
    }

    private static Map<Integer, String> replaceValue(Map<Integer, String> row, Column column, String value) {
        Map<Integer, String> changed = new HashMap<>(row);
        changed.compute(column.id(), (_, _) -> value);
        return changed;
    }

    private Map<Integer, String> generateRow() {
        Map<Integer, String> row = Map.of();
        for (Column column : table.definition().declaredColumns()) {
            row = replaceValue(row, column, generateValue(column));
        }
        return assignHiddenValues(row);
    }

    private String generateValue(Column column) {
        String value = switch (random.nextInt(16)) {
            case 0 -> null;
            case 1 -> String.valueOf(random.nextInt());
            case 2 -> "a-long-shared-key-prefix-" + random.nextInt(1000);
            case 3, 4 -> "k" + random.nextInt(1000);
            default -> String.valueOf(random.nextInt(-999, 9999));
        };
        return ModelTable.acceptsValue(column, value) ? value : generateValue(column);
    }

    private Map<Integer, String> selectRow() {
        return rows.get(random.nextInt(rows.size()));
    }

    private Column selectColumn() {
        List<Column> columns = table.definition().declaredColumns();
        return columns.get(random.nextInt(columns.size()));
    }
}
