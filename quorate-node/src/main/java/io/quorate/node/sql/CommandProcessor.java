package io.quorate.node.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.mysql.Capabilities;
import io.quorate.mysql.Command;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PayloadReader;
import io.quorate.mysql.server.MemoryPool;
import io.quorate.mysql.statement.StatementScanner;
import io.quorate.node.binlog.BinlogService;
import io.quorate.node.binlog.DumpRequest;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.SqlQuoting;
import io.quorate.schema.value.Text;
import io.quorate.sql.api.BinaryLog;
import io.quorate.sql.api.PreparedStatement;
import io.quorate.sql.api.ResultSink;
import io.quorate.sql.api.Session;
import io.quorate.sql.api.UpdateResult;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the MySQL commands of one session, one at a time. Confined to the session's event loop. */
final class CommandProcessor {
    private static final int READ_ONLY_CURSOR_FLAG = 1;
    private static final int MULTI_STATEMENTS_ON = 0;
    private static final int MAX_UNRESERVED_CONVERSION_BYTES = 16 << 10;
    private static final int MAX_UTF8_BYTES_PER_LATIN1_BYTE = 3;

    /** Answers a statement instead of the SQL engine. */
    @FunctionalInterface
    interface Interceptor {
        Interceptor NONE = _ -> false;

        /** Returns whether it has answered the statement with a terminal call of {@code sink}. */
        boolean interceptStatement(ResultSink sink);
    }

    private final Session session;
    private final ResponseWriter response;
    private final StateRecorder recorder;
    private final ListenerStatistics statistics;
    private final StatementRegistry statements;
    private final MemoryPool requestMemory;
    private final BinlogService binaryLog;
    private boolean multiStatements;

    CommandProcessor(
            Session session,
            int capabilities,
            ResponseWriter response,
            StateRecorder recorder,
            ListenerContext context) {
        this.session = session;
        this.response = response;
        this.recorder = recorder;
        statistics = context.statistics();
        binaryLog = context.backend().binaryLog();
        requestMemory = context.limits().getRequestMemory();
        statements = new StatementRegistry(recorder, requestMemory);
        multiStatements = Capabilities.hasFlag(capabilities, Capabilities.MULTI_STATEMENTS);
    }

    /** Runs {@code command}; of a query, only the statement at {@code statementOffset}, or the first if that is 0. */
    void executeCommand(Packet command, int statementOffset, Interceptor interceptor) {
        statistics.countCommand();
        response.beginResponse(command.nextSequenceId());
        try {
            if (command.getType() != Command.QUERY && command.getType() != Command.STMT_SEND_LONG_DATA) {
                reserveConversionMemory(command.payload(), 0, command.payload().length);
            }
            switch (command.getType()) {
                case Command.QUERY -> executeQuery(command.payload(), Math.max(statementOffset, 1), interceptor);
                case Command.STMT_EXECUTE -> executePrepared(command.readBody(), interceptor);
                case Command.BINLOG_DUMP, Command.BINLOG_DUMP_GTID -> dumpBinaryLog(command);
                default -> executeControlCommand(command.getType(), command.readBody());
            }
        } catch (SqlException e) {
            response.sendError(e);
        }
    }

    /** Answers {@code command} with {@code error} instead of running it. */
    void refuseCommand(Packet command, SqlException error) {
        response.beginResponse(command.nextSequenceId());
        response.sendError(error);
    }

    /** Restores the entries that the session recorded on other connections. */
    void restoreState(Map<Long, byte[]> entries) {
        new TreeMap<>(entries).forEach((key, value) -> {
            if (key == StateRecorder.SQL_STATE_KEY) {
                session.importState(value);
            } else if (key == StateRecorder.STATEMENT_STATE_KEY) {
                session.importStatementState(value);
            } else if (key == StateRecorder.OPTION_KEY) {
                setOption(value);
            } else {
                statements.restoreEntry(key, value, session);
            }
        });
    }

    boolean hasOpenCursors() {
        return statements.hasOpenCursors();
    }

    /** Frees the prepared statements. No command may be running. */
    void closeStatements() {
        statements.closeAllStatements();
    }

    private void executeControlCommand(int type, PayloadReader body) {
        switch (type) {
            case Command.PING -> completeControlCommand();
            case Command.REGISTER_REPLICA -> {
                BinaryLog.checkAccess(session.getRole());
                completeControlCommand();
            }
            case Command.STATISTICS -> response.sendText(statistics.formatSummary());
            case Command.FIELD_LIST -> listFields(body.readTerminatedString());
            case Command.STMT_FETCH ->
                fetchRows(statements.getStatement(body.readInt()), body.readInteger(Integer.BYTES));
            case Command.INIT_DB ->
                useDatabase(session.getClientCharset()
                        .decodeText(body.readRemainingBytes())
                        .toString());
            case Command.SET_OPTION -> {
                setOption(body.readBytes(Short.BYTES));
                response.sendEnd(0);
            }
            case Command.RESET_CONNECTION -> {
                statements.closeAllStatements();
                session.reset();
                response.sendOk(UpdateResult.EMPTY);
            }
            case Command.STMT_PREPARE ->
                prepareStatement(
                        convertText(body.readRemainingBytes()),
                        prepared -> response.sendPrepared(
                                statements.addStatement(prepared).getId(), prepared));
            case Command.STMT_RESET -> {
                statements.getStatement(body.readInt()).reset();
                completeControlCommand();
            }
            case Command.STMT_SEND_LONG_DATA -> {
                statements.appendLongData(body.readInt(), body.readRemainingBytes());
                response.endResponse();
            }
            case Command.STMT_CLOSE -> {
                statements.closeStatement(body.readInt());
                response.endResponse();
            }
            default -> throw new SqlException(ErrorCode.UNKNOWN_COMMAND, "Unknown command: code=" + type);
        }
    }

    private void dumpBinaryLog(Packet command) {
        BinaryLog.checkAccess(session.getRole());
        binaryLog.startStream(
                DumpRequest.decode(command, session.listUserVariables()),
                response.createDumpTarget(),
                command.nextSequenceId());
    }

    private void useDatabase(String database) {
        try {
            session.useDatabase(database);
        } catch (SqlException _) {
            // Only a statement can wait for a majority to confirm that the database is missing.
            byte[] statement = ("USE " + SqlQuoting.quoteIdentifier(database)).getBytes(UTF_8);
            session.execute(statement, 0, statement.length, response.createTextSink(0));
            return;
        }
        completeControlCommand();
    }

    private void completeControlCommand() {
        session.resetRowCount();
        response.sendOk(UpdateResult.EMPTY);
    }

    private void executeQuery(byte[] text, int start, Interceptor interceptor) {
        int end = multiStatements
                ? StatementScanner.findStatementEnd(
                        text,
                        start,
                        !session.isNoBackslashEscapes(),
                        session.getLexicalMode().ansiQuotes())
                : text.length;
        int next = StatementScanner.findNextStatement(text, end);
        ResultSink sink = response.createTextSink(next < text.length ? next : 0);
        if (interceptor.interceptStatement(sink)) {
            return;
        }
        if (needsConversion()) {
            reserveConversionMemory(text, start, end);
            byte[] converted = convertText(Arrays.copyOfRange(text, start, end));
            session.execute(converted, 0, converted.length, sink);
        } else {
            session.execute(text, start, end - start, sink);
        }
    }

    private void executePrepared(PayloadReader body, Interceptor interceptor) {
        ServerStatement statement = statements.getStatement(body.readInt());
        boolean opensCursor = (body.readByte() & READ_ONLY_CURSOR_FLAG) != 0;
        body.skipBytes(Integer.BYTES);
        @Nullable Object[] parameters = statement.readParameters(body, session.getClientCharset());
        ResultSink sink = response.createBinarySink(statement);
        if (interceptor.interceptStatement(sink)) {
            return;
        }

        if (opensCursor) {
            statements.openCursor(statement);
        }
        session.execute(statement.getPrepared(), parameters, sink);
    }

    private void fetchRows(ServerStatement statement, long maxRowCount) {
        Cursor cursor = statement.findCursor();
        if (cursor == null) {
            throw new SqlException(
                    ErrorCode.NO_OPEN_CURSOR, "The statement (%d) has no open cursor.".formatted(statement.getId()));
        }
        response.sendCursorRows(statement, cursor, maxRowCount);
    }

    private void setOption(byte[] option) {
        multiStatements = option[0] == MULTI_STATEMENTS_ON;
        recorder.putEntry(StateRecorder.OPTION_KEY, option);
    }

    private void listFields(String table) {
        byte[] query = ("SELECT * FROM " + SqlQuoting.quoteIdentifier(table)).getBytes(UTF_8);
        prepareStatement(query, prepared -> {
            prepared.close();
            response.sendFieldList(prepared.getColumns());
        });
    }

    /** Responds with {@code responder}, or with the error of the preparation or of {@code responder}. */
    private void prepareStatement(byte[] text, Consumer<PreparedStatement> responder) {
        var _ = session.prepare(text).thenAccept(responder).exceptionally(failure -> {
            response.sendError(
                    failure.getCause() instanceof SqlException error
                            ? error
                            : new SqlException(
                                    ErrorCode.INTERNAL_ERROR, "Internal error: " + failure.getCause(), failure));
            return null;
        });
    }

    /** Accounts for the growth of a large latin1 command that is converted to UTF-8, or throws error 1041. */
    private void reserveConversionMemory(byte[] payload, int start, int end) {
        if (end - start > MAX_UNRESERVED_CONVERSION_BYTES && session.getClientCharset() == CharacterSet.LATIN1) {
            int byteCount = MAX_UTF8_BYTES_PER_LATIN1_BYTE
                    * (int) IntStream.range(start, end)
                            .filter(index -> payload[index] < 0)
                            .count();
            requestMemory.reserveMemory(byteCount);
            response.setCleanupAction(() -> requestMemory.releaseMemory(byteCount));
        }
    }

    private boolean needsConversion() {
        return session.getClientCharset() == CharacterSet.LATIN1
                || (session.getConnectionCharset() != session.getClientCharset()
                        && session.getClientCharset() != CharacterSet.BINARY);
    }

    private byte[] convertText(byte[] text) {
        return needsConversion() && !new Text(text).isAscii()
                ? StatementScanner.convertStatement(
                        text,
                        session.getClientCharset(),
                        session.getConnectionCharset(),
                        !session.isNoBackslashEscapes(),
                        session.getLexicalMode().ansiQuotes())
                : text;
    }
}
