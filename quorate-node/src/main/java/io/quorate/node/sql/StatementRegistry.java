package io.quorate.node.sql;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.mysql.server.MemoryPool;
import io.quorate.sql.api.PreparedStatement;
import io.quorate.sql.api.Session;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;

/** The prepared statements of one session, by id. */
final class StatementRegistry {
    private static final int MAX_STATEMENTS = 16_382;
    private static final int MAX_OPEN_CURSORS = 32;

    private final Map<Integer, ServerStatement> statements = new HashMap<>();
    private final ServerStatement.Owner owner;
    private int lastStatementId;

    StatementRegistry(StateRecorder recorder, MemoryPool memory) {
        owner = new ServerStatement.Owner(recorder, memory, new HashSet<>());
    }

    /** Takes over {@code prepared}, or closes it and throws. */
    ServerStatement addStatement(PreparedStatement prepared) {
        if (statements.size() >= MAX_STATEMENTS) {
            prepared.close();
            throw new SqlException(
                    ErrorCode.TOO_MANY_PREPARED_STATEMENTS,
                    "Can't create more than %d prepared statements on one connection; close unused ones"
                            .formatted(MAX_STATEMENTS));
        }
        do {
            lastStatementId = lastStatementId % Integer.MAX_VALUE + 1;
        } while (statements.containsKey(lastStatementId));
        ServerStatement statement = ServerStatement.create(lastStatementId, prepared, owner);
        statements.put(lastStatementId, statement);
        owner.recorder()
                .putEntry(
                        StateRecorder.LAST_STATEMENT_ID_KEY,
                        ByteBuffer.allocate(Integer.BYTES)
                                .putInt(lastStatementId)
                                .array());
        return statement;
    }

    /** Takes one state entry; entries must come in key order. */
    void restoreEntry(long key, byte[] value, Session session) {
        int id = ServerStatement.getStatementId(key);
        ServerStatement statement = statements.get(id);
        if (key == StateRecorder.LAST_STATEMENT_ID_KEY) {
            lastStatementId = ByteBuffer.wrap(value).getInt();
        } else if (statement == null) {
            statements.put(id, ServerStatement.restore(id, value, session, owner));
        } else {
            statement.appendLongData(value);
        }
    }

    ServerStatement getStatement(int id) {
        ServerStatement statement = statements.get(id);
        if (statement == null) {
            throw new SqlException(
                    ErrorCode.UNKNOWN_STATEMENT_HANDLER,
                    "Unknown prepared statement handler (%s)".formatted(Integer.toUnsignedString(id)));
        }
        return statement;
    }

    /** Ignores an unknown {@code id}, because the command has no response. */
    void appendLongData(int id, byte[] body) {
        ServerStatement statement = statements.get(id);
        if (statement != null) {
            statement.appendLongData(body);
        }
    }

    /** Ignores an unknown {@code id}, because the command has no response. */
    void closeStatement(int id) {
        ServerStatement statement = statements.remove(id);
        if (statement != null) {
            statement.close();
        }
    }

    void closeAllStatements() {
        statements.values().forEach(ServerStatement::close);
        statements.clear();
    }

    void openCursor(ServerStatement statement) {
        if (owner.openCursors().size() >= MAX_OPEN_CURSORS) {
            throw new SqlException(
                    ErrorCode.OUT_OF_RESOURCES,
                    "Can't open more than %d cursors on one connection; close unused result sets"
                            .formatted(MAX_OPEN_CURSORS));
        }
        statement.openCursor();
    }

    boolean hasOpenCursors() {
        return !owner.openCursors().isEmpty();
    }
}
