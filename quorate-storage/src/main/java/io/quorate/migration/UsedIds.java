package io.quorate.migration;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.Column;
import io.quorate.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The highest AUTO_INCREMENT counters that the columns of one table have had. All values are unsigned.
 *
 * <p>The counter rises through one range of ids between two cut-overs that set it. The maximum of each integer type is one
 * less than a power of two, so only the bit length of a range's start decides which types can store some of its ids.
 *
 * @param currentStart no id below it was generated since the counter was last set
 * @param ranges the earlier ranges, at most one for each column and bit length
 */
record UsedIds(long currentStart, List<Range> ranges) {
    static final UsedIds INITIAL = new UsedIds(1, List.of());

    private static final int FORMAT_VERSION = 1;

    /** {@code counter} is above every id of the range. */
    record Range(int columnId, int startBitLength, long counter) {}

    /** Returns whether the cut-over of {@code plan} sets the counter, or changes which column uses it. */
    static boolean replacesCounter(MigrationPlan plan) {
        return plan.autoIncrement() != 0
                || !findColumn(plan.source())
                        .map(Column::id)
                        .equals(findColumn(plan.target()).map(Column::id));
    }

    /** Returns the state after the cut-over of {@code plan}, before which the table had {@code counter}. */
    UsedIds applyCutOver(MigrationPlan plan, boolean isRevert, long counter) {
        // A node that is left out of the cut-over does not know the largest value, so only the plan's counter is used.
        boolean isReset = plan.hasRule(MigrationPlan.Rule.RESET_AUTO_INCREMENT);
        long start = getMax(isReset ? 1 : counter, plan.autoIncrement());
        // As in MySQL, a statement that resets the counter permits the reuse of the ids above it.
        Optional<Integer> resetColumnId =
                findColumn(plan.target()).map(Column::id).filter(_ -> isReset && !isRevert);
        List<Range> kept = new ArrayList<>();
        for (Range range : listRanges(plan.source(), counter)) {
            if (!resetColumnId.equals(Optional.of(range.columnId()))) {
                kept.add(range);
            } else if (range.startBitLength() <= getBitLength(start)) {
                kept.add(new Range(
                        range.columnId(),
                        range.startBitLength(),
                        isAbove(range.counter(), start) ? start : range.counter()));
            }
        }
        kept.removeIf(range -> plan.target().findColumnById(range.columnId()).isEmpty());
        return new UsedIds(start, List.copyOf(kept));
    }

    /**
     * Returns {@code plan}, which sets no counter, with one that makes its target repeat no id. Only a revert lowers a
     * {@code counter} that its column cannot store.
     *
     * @throws SqlException if a statement widens the column to a type whose highest id may have been used
     */
    MigrationPlan planCounter(MigrationPlan plan, boolean isRevert, long counter) {
        Column column = findColumn(plan.target()).orElse(null);
        if (column == null) {
            return plan;
        }
        int maxBitLength = getMaxBitLength(column);
        long highestCounter = listRanges(plan.source(), counter).stream()
                .filter(range -> range.columnId() == column.id() && range.startBitLength() <= maxBitLength)
                .map(Range::counter)
                .reduce(1L, UsedIds::getMax);
        boolean isExhausted = getBitLength(highestCounter) > maxBitLength;
        if (isRevert && !isExhausted && getBitLength(counter) > maxBitLength) {
            return withCounter(plan, highestCounter).withRule(MigrationPlan.Rule.RESET_AUTO_INCREMENT);
        }
        boolean addsNoIds = findColumn(plan.source())
                .filter(current -> current.id() == column.id() && getMaxBitLength(current) >= maxBitLength)
                .isPresent();
        if (addsNoIds || !isAbove(highestCounter, counter)) {
            return plan;
        }
        if (isExhausted && !isRevert) {
            throw new SqlException(
                    ErrorCode.AUTO_INCREMENT_EXHAUSTED,
                    "Column '%s' had the counter %s before a revert, and type %s could generate its ids again; choose a wider type, or add AUTO_INCREMENT=%s to permit that"
                            .formatted(
                                    column.name(),
                                    Long.toUnsignedString(highestCounter),
                                    column.type().toSql(),
                                    Long.toUnsignedString(counter)));
        }
        return withCounter(plan, highestCounter);
    }

    /** Returns the earlier ranges and the current one, which ends at {@code counter}. */
    private List<Range> listRanges(TableDefinition table, long counter) {
        Column column = findColumn(table).orElse(null);
        if (column == null) {
            return ranges;
        }
        List<Range> merged = new ArrayList<>();
        long highestCounter = counter;
        for (Range range : ranges) {
            if (range.columnId() == column.id() && range.startBitLength() == getBitLength(currentStart)) {
                highestCounter = getMax(highestCounter, range.counter());
            } else {
                merged.add(range);
            }
        }
        merged.add(new Range(column.id(), getBitLength(currentStart), highestCounter));
        return merged;
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);
        writer.writeVarLong(currentStart);
        writer.writeList(ranges, range -> {
            writer.writeVarInt(range.columnId());
            writer.writeByte(range.startBitLength());
            writer.writeVarLong(range.counter());
        });
        return writer.toByteArray();
    }

    static UsedIds decode(byte[] record) {
        ByteReader reader = new ByteReader(record);
        reader.checkFormatVersion("record of used ids", FORMAT_VERSION);
        return new UsedIds(
                reader.readVarLong(),
                reader.readList(() -> new Range(reader.readVarInt(), reader.readByte(), reader.readVarLong())));
    }

    private static MigrationPlan withCounter(MigrationPlan plan, long counter) {
        return new MigrationPlan(plan.layoutVersion(), plan.source(), plan.target(), counter, plan.rules());
    }

    private static Optional<Column> findColumn(TableDefinition table) {
        return table.columns().stream().filter(Column::isAutoIncrement).findFirst();
    }

    private static int getMaxBitLength(Column column) {
        return column.type().getMaxValue().toBigInteger().bitLength();
    }

    private static int getBitLength(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }

    private static boolean isAbove(long first, long second) {
        return Long.compareUnsigned(first, second) > 0;
    }

    private static long getMax(long first, long second) {
        return isAbove(first, second) ? first : second;
    }
}
