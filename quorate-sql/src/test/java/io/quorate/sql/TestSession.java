package io.quorate.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.Futures;
import io.quorate.base.SqlException;
import io.quorate.base.WriteTrace;
import io.quorate.language.runtime.Role;
import io.quorate.language.runtime.SessionOptions;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.EnumValue;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import io.quorate.sql.api.PreparedStatement;
import io.quorate.sql.api.ResultColumn;
import io.quorate.sql.api.ResultSink;
import io.quorate.sql.api.Session;
import io.quorate.sql.api.UpdateResult;
import io.quorate.sql.session.SqlEngine;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Calls a session on its event loop, and renders its replies as text. */
public final class TestSession {
    private static final long TIMEOUT_SECONDS = 60;

    /** A result set, an update result or an error. */
    public record Reply(List<ResultColumn> columns, List<String> rows, UpdateResult update, SqlException error) {
        /** Returns "error CODE", "ok AFFECTED_ROWS", or the rows, separated by semicolons. */
        public String getSummary() {
            if (error != null) {
                return "error " + error.getCode().getNumber();
            }
            return update != null ? "ok " + update.affectedRows() : String.join("; ", rows);
        }
    }

    private final Executor eventLoop;
    private final Session session;
    private volatile WriteTrace trace = WriteTrace.DISABLED;

    TestSession(SqlEngine engine, long connectionId, Role role, Executor eventLoop) {
        this.eventLoop = eventLoop;
        session = engine.openSession(
                new SessionOptions(connectionId, role.name(), "localhost", role, false, eventLoop, this::close));
    }

    void setTrace(WriteTrace nextTrace) {
        trace = nextTrace;
    }

    /** Runs statements that must succeed. */
    public void executeAll(String... statements) {
        for (String statement : statements) {
            assertThat(startStatement(statement).join().error()).as(statement).isNull();
        }
    }

    /** Runs a statement and returns its {@link Reply#getSummary}. */
    public String execute(String statement) {
        return startStatement(statement).join().getSummary();
    }

    String execute(PreparedStatement statement, Object... parameters) {
        return startCall(sink -> session.execute(statement, parameters, sink))
                .join()
                .getSummary();
    }

    PreparedStatement prepare(String statement) {
        byte[] text = statement.getBytes(UTF_8);
        return Futures.joinFuture(callSession(target -> target.prepare(text)));
    }

    /** Returns once the statement has left its event loop, or waits for anything but a read that is not held. */
    public CompletableFuture<Reply> startStatement(String statement) {
        byte[] text = statement.getBytes(UTF_8);
        return startCall(sink -> session.execute(text, 0, text.length, sink));
    }

    <T> T callSession(Function<Session, T> call) {
        return Futures.joinFuture(CompletableFuture.supplyAsync(() -> call.apply(session), eventLoop));
    }

    void updateSession(Consumer<Session> call) {
        Futures.joinFuture(CompletableFuture.runAsync(() -> call.accept(session), eventLoop));
    }

    void close() {
        eventLoop.execute(session::close);
    }

    private CompletableFuture<Reply> startCall(Consumer<ResultSink> call) {
        CollectingSink sink = new CollectingSink();
        updateSession(_ -> {
            call.accept(sink);
            SuspendingReader.completeReadsOfEventLoop();
        });
        return sink.reply.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    private final class CollectingSink implements ResultSink {
        private final CompletableFuture<Reply> reply = new CompletableFuture<>();
        private final List<String> rows = new ArrayList<>();
        private List<ResultColumn> columns = List.of();

        @Override
        public WriteTrace getTrace() {
            return trace;
        }

        @Override
        public void beginResultSet(List<ResultColumn> resultColumns) {
            assertThat(columns)
                    .as("columns before the only beginResultSet call")
                    .isEmpty();
            columns = resultColumns;
        }

        @Override
        public void writeRow(Object[] values) {
            assertThat(values).hasSize(columns.size());
            rows.add(IntStream.range(0, values.length)
                    .mapToObj(index -> formatValue(values[index], columns.get(index)))
                    .collect(Collectors.joining("|")));
        }

        /** As in MySQL, IF, CASE and a user variable show a value with its own scale. */
        private static boolean hasValidScale(BigDecimal value, ResultColumn column) {
            return column.name().matches("(CASE |IF *\\().*|@(\\w+|'[^']*')( *:=.*)?")
                    ? value.scale() <= column.type().scale()
                    : value.scale() == column.type().scale();
        }

        private String formatValue(Object value, ResultColumn column) {
            boolean matchesColumn = value == null
                    ? column.nullable()
                    : switch (column.type().kind().getFamily()) {
                        case INTEGER ->
                            value instanceof Long
                                    || (value instanceof BigInteger
                                            && column.type().unsigned());
                        case DECIMAL -> value instanceof BigDecimal decimal && hasValidScale(decimal, column);
                        case FLOAT -> value instanceof Float;
                        case DOUBLE -> value instanceof Double;
                        case TEXT, JSON -> value instanceof Text;
                        case BINARY -> value instanceof Binary;
                        case DATE -> value instanceof LocalDate;
                        case TIME -> value instanceof Duration;
                        case DATETIME -> value instanceof LocalDateTime;
                        case TIMESTAMP -> value instanceof Instant;
                        case ENUM -> value instanceof EnumValue;
                    };
            String text = value == null
                    ? "NULL"
                    : ValueFormat.format(value, column.type().scale(), session.getTimeZone());
            return matchesColumn ? text : text + " (not a value of " + column + ")";
        }

        @Override
        public void endResultSet() {
            reply.complete(new Reply(columns, rows, null, null));
        }

        @Override
        public void completeUpdate(UpdateResult result) {
            reply.complete(new Reply(columns, rows, result, null));
        }

        @Override
        public void failStatement(SqlException error) {
            reply.complete(new Reply(columns, rows, null, error));
        }
    }
}
