package io.quorate.sql.plan;

import io.quorate.schema.value.Binary;
import io.quorate.sql.access.AccessPath;
import io.quorate.transaction.LockedRow;
import io.quorate.transaction.RowLocker;
import io.quorate.transaction.TableLayout;
import io.quorate.transaction.WriteWatch;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows that other transactions write after a {@link HashLookup} has begun a locking scan at READ COMMITTED. That
 * scan locks no absent key, and each probe must still find the rows that were committed before its outer row was locked.
 */
final class HashTableChanges {
    private final TableScan scan;
    private final TableLayout table;
    private final ExecutionContext context;
    private final Function<@Nullable Object[], @Nullable Object> keyFunction;
    private final RowLocker locker;
    private final WriteWatch watch;
    private final Map<Object, Set<Binary>> primaryKeysByKey = new HashMap<>();

    /** Must precede the run of {@code scan}. {@code keyFunction} returns the hash table's key of a row, or null. */
    HashTableChanges(
            TableScan scan, ExecutionContext context, Function<@Nullable Object[], @Nullable Object> keyFunction) {
        this.scan = scan;
        this.context = context;
        this.keyFunction = keyFunction;
        table = scan.table().table();
        locker = context.getWrites(scan.table()).getLocker();
        watch = locker.watchWrites();
    }

    /** The changes can take as much memory as the hash table, which also amortizes the cost of building it again. */
    void recordTableGrowth(long bytes) {
        watch.addCapacity(bytes);
    }

    /** Precedes each probe. Returns false if there are too many changes, so that the hash table must be built again. */
    boolean tryCollectChanges() {
        List<byte[]> images = watch.drainImages();
        if (images == null) {
            return false;
        }
        for (byte[] image : images) {
            context.recordWork(1);
            @Nullable Object[] row = table.getRowCodec().decodeRow(image);
            Object key = keyFunction.apply(row);
            if (key != null) {
                primaryKeysByKey
                        .computeIfAbsent(key, _ -> new LinkedHashSet<>())
                        .add(encodePrimaryKey(row));
            }
        }
        return true;
    }

    boolean isEmpty() {
        return primaryKeysByKey.isEmpty();
    }

    /** Like {@link RowHashTable#visitRows}, with the newest versions of the changed rows, for whose writers it waits. */
    boolean visitRows(RowHashTable rows, Object key, Predicate<@Nullable Object[]> consumer) {
        Set<Binary> primaryKeys = primaryKeysByKey.get(key);
        if (primaryKeys == null) {
            return rows.visitRows(key, context, consumer);
        }
        return rows.visitRows(key, context, row -> primaryKeys.contains(encodePrimaryKey(row)) || consumer.test(row))
                && primaryKeys.stream().allMatch(primaryKey -> visitChangedRow(primaryKey, key, consumer));
    }

    void close() {
        watch.close();
    }

    private boolean visitChangedRow(Binary primaryKey, Object key, Predicate<@Nullable Object[]> consumer) {
        context.recordWork(RowLocker.LOOKUP_WORK);
        locker.recordScan();
        RowLocker.Mark mark = locker.createMark();
        LockedRow row = locker.lockRow(primaryKey.bytes(), scan.read().mode());
        AccessPath path = scan.read().path();
        if (row != null
                && path.getFilter().isTrue(row.getValues(), context)
                && key.equals(keyFunction.apply(row.getValues()))) {
            return consumer.test(row.getValues());
        }
        locker.releaseOtherRows(mark, List.of());
        return true;
    }

    private Binary encodePrimaryKey(@Nullable Object[] row) {
        return new Binary(table.getKeyCodec(TableLayout.PRIMARY).encodeKey(row));
    }
}
