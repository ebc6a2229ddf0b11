package io.quorate.node.sql;

import io.netty.channel.Channel;
import io.quorate.base.ErrorCode;
import io.quorate.base.Futures;
import io.quorate.base.SqlException;
import io.quorate.base.WriteTrace;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.mysql.PacketWriter;
import io.quorate.mysql.Responses;
import io.quorate.mysql.ServerStatus;
import io.quorate.mysql.statement.ColumnDefinition;
import io.quorate.mysql.statement.ResultSetEncoder;
import io.quorate.node.binlog.DumpTarget;
import io.quorate.sql.api.PreparedStatement;
import io.quorate.sql.api.ResultColumn;
import io.quorate.sql.api.ResultSink;
import io.quorate.sql.api.Session;
import io.quorate.sql.api.UpdateResult;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the responses of one session. A small response is buffered and leaves in one write. A worker thread sends a
 * large one in parts, and waits for each to enter the socket before it sends the next.
 */
final class ResponseWriter {
    static final int PART_BYTES = 128 << 10;

    private final PacketWriter out = new PacketWriter();
    private final AtomicLong partCount = new AtomicLong();
    private final Session session;
    private final int capabilities;
    private final Channel channel;
    private final ResponseTarget target;
    private final ListenerStatistics statistics;
    private ResultShape queryShape = ResultShape.EMPTY;
    private int nextStatementOffset;

    private long commandStartNanos;
    private @Nullable Runnable cleanupAction;

    ResponseWriter(
            Session session, int capabilities, Channel channel, ResponseTarget target, ListenerStatistics statistics) {
        this.statistics = statistics;
        this.session = session;
        this.capabilities = capabilities;
        this.channel = channel;
        this.target = target;
    }

    void beginResponse(int sequenceId) {
        out.setSequenceId(sequenceId);
        nextStatementOffset = 0;
        commandStartNanos = System.nanoTime();
    }

    /** Runs {@code action} at the end of the current response. */
    void setCleanupAction(Runnable action) {
        cleanupAction = action;
    }

    /** Returns the sink of a COM_QUERY statement, which another follows at {@code followingOffset} unless that is 0. */
    ResultSink createTextSink(int followingOffset) {
        nextStatementOffset = followingOffset;
        return new Sink(null);
    }

    /** Returns the sink of COM_STMT_EXECUTE. Rows go to the statement's cursor if it has one. */
    ResultSink createBinarySink(ServerStatement statement) {
        return new Sink(statement);
    }

    DumpTarget createDumpTarget() {
        return new BinlogResponse(this, target, channel);
    }

    void sendOk(UpdateResult result) {
        Responses.writeOk(out, getStatus(), result.affectedRows(), result.insertId(), result.info());
        endResponse();
    }

    void sendError(SqlException error) {
        Responses.writeError(out, error);
        completeResponse(0, error);
    }

    void sendEnd(int addedFlags) {
        Responses.writeEnd(out, capabilities, getStatus().addFlags(addedFlags));
        endResponse();
    }

    void sendText(String text) {
        out.beginPacket().writeString(text).endPacket();
        endResponse();
    }

    void sendFieldList(List<ResultColumn> columns) {
        for (ResultColumn column : columns) {
            ResultShape.describeColumn(column).writePayload(out.beginPacket(), ResultShape.getResultsCharset(session));
            out.writeLengthEncodedString("").endPacket();
        }
        sendEnd(0);
    }

    void sendPrepared(int statementId, PreparedStatement statement) {
        out.beginPacket()
                .writeByte(Responses.OK)
                .writeInt(statementId)
                .writeShort(statement.getColumns().size());
        out.writeShort(statement.getParameterCount()).writeByte(0).writeShort(0).endPacket();
        writeDefinitions(Collections.nCopies(statement.getParameterCount(), ColumnDefinition.PARAMETER));
        writeDefinitions(
                statement.getColumns().stream().map(ResultShape::describeColumn).toList());
        endResponse();
    }

    /** Sends fewer than {@code maxRowCount} rows only at the end of the cursor, because clients rely on that. */
    void sendCursorRows(ServerStatement statement, Cursor cursor, long maxRowCount) {
        long missingRowCount;
        try {
            missingRowCount = maxRowCount - cursor.fetchRows(out, maxRowCount);
        } catch (SqlException e) {
            sendError(e);
            return;
        }
        if (missingRowCount > 0 && !cursor.isExhausted()) {
            // A new task for each part bounds the stack depth and lets other connections run in between.
            target.sendPart(out.drainBytes(), true)
                    .addListener(result -> channel.eventLoop().execute(() -> {
                        if (result.isSuccess()) {
                            sendCursorRows(statement, cursor, missingRowCount);
                        } else {
                            sendError(createClosedError());
                        }
                    }));
            return;
        }
        // As in MySQL, only an incomplete fetch closes the cursor.
        if (missingRowCount > 0) {
            statement.closeCursor();
        }
        sendEnd(missingRowCount > 0 ? ServerStatus.LAST_ROW_SENT : ServerStatus.CURSOR_EXISTS);
    }

    /** Ends the response with the packets written so far, of which there may be none. */
    void endResponse() {
        completeResponse(nextStatementOffset, null);
    }

    private void completeResponse(int followingOffset, @Nullable SqlException error) {
        if (cleanupAction != null) {
            cleanupAction.run();
            cleanupAction = null;
        }
        target.completeResponse(
                new ResponseTarget.Completion(out.drainBytes(), out.getSequenceId(), followingOffset, error));
    }

    static SqlException createClosedError() {
        return new SqlException(ErrorCode.QUERY_INTERRUPTED, "The connection was closed");
    }

    private void writeDefinitions(List<ColumnDefinition> definitions) {
        if (!definitions.isEmpty()) {
            new ResultSetEncoder(definitions, ResultShape.getResultsCharset(session)).writeDefinitions(out);
            Responses.writeEndOfColumns(out, capabilities, getStatus());
        }
    }

    private Responses.Status getStatus() {
        // Some drivers send no COMMIT, and report success, if the last status showed no transaction.
        boolean inTransaction = session.isInTransaction() || session.hasLostTransaction();
        int flags = (inTransaction ? ServerStatus.IN_TRANSACTION : 0)
                | (session.isAutocommit() ? ServerStatus.AUTOCOMMIT : 0)
                | (session.isNoBackslashEscapes() ? ServerStatus.NO_BACKSLASH_ESCAPES : 0)
                | (nextStatementOffset != 0 ? ServerStatus.MORE_RESULTS : 0);
        return new Responses.Status(flags, Math.min(session.getWarningCount(), 0xFFFF));
    }

    private final class Sink implements ResultSink {
        private final @Nullable ServerStatement statement;
        private final WriteTrace trace = statistics.startTrace();
        private final long socketDelayNanos = EventLoopDelay.getDelayNanos();
        private ResultSetEncoder encoder = ResultShape.EMPTY.encoder();
        private CompletableFuture<@Nullable Void> writability = Futures.COMPLETED;
        private boolean inline;

        Sink(@Nullable ServerStatement statement) {
            this.statement = statement;
        }

        @Override
        public WriteTrace getTrace() {
            return trace;
        }

        @Override
        public long measureDelayNanos() {
            return socketDelayNanos + System.nanoTime() - commandStartNanos;
        }

        @Override
        public void beginResultSet(List<ResultColumn> columns) {
            inline = channel.eventLoop().inEventLoop();
            if (statement == null) {
                ResultShape shape = queryShape.withColumns(columns, session);
                queryShape = shape.getRetainedShape();
                encoder = shape.encoder();
            } else {
                encoder = statement.getEncoder(columns, session);
            }
            encoder.writeColumnCount(out);
            encoder.writeDefinitions(out);
            if (findCursor() == null) {
                Responses.writeEndOfColumns(out, capabilities, getStatus());
            }
        }

        @Override
        public void writeRow(@Nullable Object[] values) {
            Cursor cursor = findCursor();
            PacketWriter row = cursor == null ? out.beginPacket() : new PacketWriter();
            if (!inline) {
                row.ensureCapacity(Math.toIntExact(MemoryAccount.estimateRowBytes(values)));
            }
            if (statement == null) {
                encoder.writeTextRow(row, values, session.getTimeZone());
            } else {
                encoder.writeBinaryRow(row, values, session.getTimeZone());
            }
            if (cursor != null) {
                cursor.addRow(row.drainBytes());
            } else if (out.endPacket().getLength() >= PART_BYTES
                    && !channel.eventLoop().inEventLoop()) {
                ByteBuffer packets = out.drainBuffer();
                writability = writability.thenCompose(_ -> sendParts(packets));
            }
        }

        @Override
        public void reportHighMemoryUsage() {
            target.reportHighMemoryUsage();
        }

        @Override
        public void reportActivity(boolean computing) {
            target.reportActivity(computing);
        }

        @Override
        public CompletableFuture<?> getWritability() {
            return writability;
        }

        @Override
        public long getSendProgress() {
            return partCount.get();
        }

        @Override
        public void endResultSet() {
            statistics.recordRead(System.nanoTime() - commandStartNanos, inline);
            sendEnd(findCursor() == null ? 0 : ServerStatus.CURSOR_EXISTS);
        }

        @Override
        public void completeUpdate(UpdateResult result) {
            statistics.recordWrite(commandStartNanos, trace);
            closeCursor();
            sendOk(result);
        }

        @Override
        public void failStatement(SqlException error) {
            closeCursor();
            sendError(error);
        }

        private @Nullable Cursor findCursor() {
            return statement == null ? null : statement.findCursor();
        }

        private void closeCursor() {
            if (statement != null) {
                statement.closeCursor();
            }
        }

        /** A large row waits in the memory of its statement, so that the unread responses hold one part of it. */
        private CompletableFuture<@Nullable Void> sendParts(ByteBuffer packets) {
            partCount.incrementAndGet();
            boolean startsPacket = packets.position() == 0;
            byte[] part = new byte[packets.remaining() < 2 * PART_BYTES ? packets.remaining() : PART_BYTES];
            packets.get(part);
            CompletableFuture<@Nullable Void> sent = new CompletableFuture<>();
            target.sendPart(part, startsPacket)
                    .addListener(
                            result -> Futures.completeFuture(sent, result.isSuccess() ? null : createClosedError()));
            return packets.hasRemaining() ? sent.thenComposeAsync(_ -> sendParts(packets), channel.eventLoop()) : sent;
        }
    }
}
