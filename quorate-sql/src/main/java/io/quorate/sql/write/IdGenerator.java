package io.quorate.sql.write;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.transaction.AutoIncrementCounter;
import io.quorate.transaction.AutoIncrementSequence;
import io.quorate.transaction.RetainedIds;
import io.quorate.transaction.StatementReads;
import io.quorate.transaction.TableLayout;
import io.quorate.transaction.TableWrites;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Generates the AUTO_INCREMENT values of one INSERT, as unsigned numbers. */
final class IdGenerator {
    private static final int MAX_QUERY_RESERVATION_SIZE = 65_535;

    private final TableWrites writes;
    private final AutoIncrementSequence sequence;
    private final boolean hasQuery;
    private final int rowCount;
    private final @Nullable RetainedIds retainedIds;
    private final List<AutoIncrementCounter.Reservation> reservations = new ArrayList<>(0);
    /** The values from {@link #nextId} to {@link #endId} that ON DUPLICATE KEY UPDATE has assigned. */
    private final Set<Long> assignedIds = new HashSet<>();

    /** The reserved values that are still unused; the end is exclusive. */
    private long nextId;

    private long endId;
    /** The size of the last reservation, less the insertions attempted since. */
    private int remainingAttemptCount;

    private boolean hasTakenId;

    IdGenerator(TableWrites writes, AutoIncrementSequence sequence, boolean hasQuery, int rowCount) {
        this.writes = writes;
        this.sequence = sequence;
        this.hasQuery = hasQuery;
        this.rowCount = rowCount;
        // The rows of a query, and with them the explicit ids, can differ in the next attempt.
        StatementReads reads =
                hasQuery ? null : writes.getLocker().getTransaction().getStatementReads();
        retainedIds = reads == null ? null : reads.getRetainedIds();
    }

    /** Like MySQL, reserves consecutive values for all rows of VALUES, and 1, 2, 4 and so on for those of a query. */
    long generateId(int rowIndex) {
        AutoIncrementCounter counter = writes.getAutoIncrementCounter();
        while (!assignedIds.isEmpty() && assignedIds.remove(nextId)) {
            nextId = sequence.getValueAfter(nextId);
        }
        if (!counter.isUsable(nextId)) {
            // The counter stops at the column's maximum, so another reservation would repeat an id of this statement.
            throw createExhaustionError();
        }
        if (Long.compareUnsigned(nextId, endId) >= 0) {
            assignedIds.clear();
            if (remainingAttemptCount == 0) {
                remainingAttemptCount = reservations.isEmpty() && !hasQuery
                        ? rowCount
                        : (int) Math.min(Math.pow(2, reservations.size()), MAX_QUERY_RESERVATION_SIZE);
            }
            reservations.add(
                    retainedIds == null
                            ? counter.reserveValues(remainingAttemptCount, sequence)
                            : retainedIds.reserveValues(writes, remainingAttemptCount, sequence, nextId));
            nextId = reservations.getLast().firstValue();
            endId = sequence.skipValues(nextId, remainingAttemptCount);
            if (!counter.isUsable(nextId)) {
                throw counter.isUsable(reservations.getLast().previousValue())
                        ? createRangeError(rowIndex)
                        : createExhaustionError();
            }
        }
        return nextId;
    }

    /** InnoDB counts each attempt to insert a row, and a further reservation covers only the remaining ones. */
    void recordAttempt() {
        remainingAttemptCount = Math.max(0, remainingAttemptCount - 1);
    }

    /** Records that a row with {@code id}, which is positive, was inserted. */
    void recordId(Number id, boolean generated) {
        if (Long.compareUnsigned(id.longValue(), nextId) >= 0) {
            nextId = reservations.isEmpty() ? 0 : sequence.getValueAfter(id.longValue());
        }
        if (!generated) {
            writes.getAutoIncrementCounter().advancePast(id);
        }
    }

    /**
     * Records that ON DUPLICATE KEY UPDATE assigns {@code id}, so that no later row gets it. Throws error 1869 if the
     * value is reserved for another row.
     *
     * @param generatedId the value generated for the current row, or 0
     */
    void recordUpdatedId(long id, long generatedId) {
        if (reservations.isEmpty() || !isInRange(id, reservations.getLast().firstValue(), endId)) {
            return;
        }
        if (generatedId != 0 && id != generatedId) {
            throw new SqlException(
                    ErrorCode.AUTO_INCREMENT_CONFLICT,
                    "Auto-increment value in UPDATE conflicts with internally generated values");
        }
        if (isInRange(id, nextId, endId)) {
            assignedIds.add(id);
        }
    }

    private static boolean isInRange(long id, long start, long end) {
        return Long.compareUnsigned(id, start) >= 0 && Long.compareUnsigned(id, end) < 0;
    }

    /** Makes the next attempt generate values above {@code takenId}, which another row has. */
    void discardReservations(@Nullable Object takenId) {
        writes.getAutoIncrementCounter().advancePast(takenId);
        hasTakenId = true;
    }

    /** Lets the next attempt of the statement generate the same values, so that a wait leaves no gap. */
    void abandonAttempt() {
        if (retainedIds != null) {
            retainedIds.retainReservations(reservations.size());
            if (hasTakenId) {
                retainedIds.cancelUnusedReservations();
            }
            return;
        }
        reservations
                .reversed()
                .forEach(reservation -> writes.getAutoIncrementCounter().cancelReservation(reservation));
    }

    private SqlException createRangeError(int rowIndex) {
        TableLayout table = writes.getTable();
        String columnName = table.getColumn(table.getAutoIncrementPosition()).name();
        return new SqlException(
                ErrorCode.OUT_OF_RANGE,
                "Out of range value for column '%s' at row %d".formatted(columnName, rowIndex + 1));
    }

    private static SqlException createExhaustionError() {
        return new SqlException(
                ErrorCode.AUTO_INCREMENT_EXHAUSTED, "Failed to read auto-increment value from storage engine");
    }
}
