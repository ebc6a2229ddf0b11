package io.quorate.sql.session;

import io.quorate.sql.ResultColumn;
import io.quorate.sql.ResultSink;
import io.quorate.sql.RowSet;
import io.quorate.sql.runtime.ExecutionControl;
import io.quorate.sql.runtime.MemoryAccount;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds a small result set until its statement is certain to finish, and streams a larger one from a worker. */
final class ResultBuffer {
    private static final int MAX_BUFFERED_BYTES = 256 << 10;

    private final ResultSink sink;
    private final ExecutionControl control;
    private final List<@Nullable Object[]> rows = new ArrayList<>();
    private List<ResultColumn> columns = List.of();
    private Supplier<CompletableFuture<?>> barrier = () -> ExecutionControl.COMPLETED;
    private long bufferedBytes;
    private long rowCount;
    private boolean streaming;

    ResultBuffer(ResultSink sink, ExecutionControl control) {
        this.sink = sink;
        this.control = control;
    }

    /** Discards the rows of any earlier attempt. */
    void beginResultSet(List<ResultColumn> resultColumns) {
        columns = resultColumns;
        rows.clear();
        bufferedBytes = 0;
        rowCount = 0;
    }

    /** Sets what must complete before the first row is streamed. */
    void setBarrier(Supplier<CompletableFuture<?>> newBarrier) {
        barrier = newBarrier;
    }

    void addRow(@Nullable Object[] row) {
        rowCount++;
        if (streaming) {
            sink.writeRow(row);
            control.awaitResult(sink.getWritability());
            control.recordWork(1);
            return;
        }
        rows.add(row);
        bufferedBytes += MemoryAccount.estimateRowBytes(row);
        if (bufferedBytes > MAX_BUFFERED_BYTES) {
            if (!control.isOnWorker()) {
                // Many statements may wait for a worker at once, so none keeps its rows meanwhile.
                rows.clear();
            }
            control.requireWorker();
            control.awaitResult(barrier.get());
            flushRows();
            control.awaitResult(sink.getWritability());
        }
    }

    Outcome writeRowSet(RowSet rowSet) {
        beginResultSet(rowSet.columns());
        rowSet.rows().forEach(this::addRow);
        return Outcome.RESULT_SET;
    }

    long getRowCount() {
        return rowCount;
    }

    void flushRows() {
        if (!streaming) {
            streaming = true;
            sink.beginResultSet(columns);
            for (@Nullable Object[] row : rows) {
                sink.writeRow(row);
            }
            rows.clear();
        }
    }
}
