package io.quorate.sql.session;

import io.quorate.base.Futures;
import io.quorate.language.runtime.ExecutionControl;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.runtime.StatementMemory;
import io.quorate.sql.api.ResultColumn;
import io.quorate.sql.api.ResultSink;
import io.quorate.sql.api.RowSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds a small result set until its statement is certain to finish, and streams a larger one from a worker. */
final class ResultBuffer {
    private static final int MAX_BUFFERED_BYTES = 256 << 10;

    /** The packet of a row, and the conversion of its values to the character set of the results. */
    private static final int ENCODING_FACTOR = 2;

    /** How long a client may stop reading while other statements wait for the memory of its statement. */
    private static final long CONTENDED_READ_TIMEOUT_SECONDS = 5;

    private final ResultSink sink;
    private final Runnable closeConnection;
    private final ExecutionControl control;
    private final StatementMemory memory;
    private final List<@Nullable Object[]> rows = new ArrayList<>();
    private List<ResultColumn> columns = List.of();
    private Supplier<CompletableFuture<?>> barrier = () -> Futures.COMPLETED;
    private long bufferedBytes;

    /** The part of {@link #bufferedBytes} that counts as memory of the statement. */
    private long chargedBytes;

    private long rowCount;
    private boolean streaming;

    ResultBuffer(ResultSink sink, ExecutionControl control, StatementMemory memory, Runnable closeConnection) {
        this.closeConnection = closeConnection;
        this.memory = memory;
        this.sink = sink;
        this.control = control;
    }

    /** Discards the rows of any earlier attempt. */
    void beginResultSet(List<ResultColumn> resultColumns) {
        columns = resultColumns;
        discardRows();
    }

    /** Many statements may be suspended at once, so none keeps its rows meanwhile. */
    void discardRows() {
        rows.clear();
        bufferedBytes = 0;
        chargedBytes = 0;
        rowCount = 0;
    }

    /** Sets what must complete before the first row is streamed. */
    void setBarrier(Supplier<CompletableFuture<?>> newBarrier) {
        barrier = newBarrier;
    }

    /** An event loop holds the rows of one statement at a time, so they need no memory that others could exhaust. */
    void addRow(@Nullable Object[] row) {
        addRow(row, control.isOnWorker());
    }

    private void addRow(@Nullable Object[] row, boolean isCharged) {
        rowCount++;
        long rowBytes = MemoryAccount.estimateRowBytes(row);
        if (streaming) {
            memory.reserveWorkingBytes(ENCODING_FACTOR * rowBytes);
            sink.writeRow(row);
            awaitWritability();
            return;
        }
        bufferedBytes += rowBytes;
        if (bufferedBytes <= MAX_BUFFERED_BYTES) {
            if (isCharged) {
                memory.addAttemptBytes(rowBytes);
                chargedBytes += rowBytes;
            }
            rows.add(row);
            return;
        }
        control.requireWorker();
        memory.reserveWorkingBytes(ENCODING_FACTOR * rowBytes);
        rows.add(row);
        control.awaitResult(barrier.get());
        flushRows();
        // From here on, the listener accounts for the part that is being sent.
        memory.releaseAttemptBytes(chargedBytes);
        awaitWritability();
    }

    /** No error can interrupt a partly sent row, and its memory stays reserved until it has been sent. */
    private void awaitWritability() {
        CompletableFuture<?> writability = sink.getWritability();
        while (!writability.isDone()) {
            long progress = sink.getSendProgress();
            control.awaitUninterruptibly(writability
                    .thenApply(_ -> true)
                    .completeOnTimeout(false, CONTENDED_READ_TIMEOUT_SECONDS, TimeUnit.SECONDS));
            if (!writability.isDone() && progress == sink.getSendProgress() && memory.isDelayingOthers()) {
                closeConnection.run();
            }
        }
        Futures.joinFuture(writability);
        control.recordWork(1);
    }

    Outcome writeRowSet(RowSet rowSet) {
        beginResultSet(rowSet.columns());
        rowSet.rows().forEach(row -> addRow(row, false));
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
