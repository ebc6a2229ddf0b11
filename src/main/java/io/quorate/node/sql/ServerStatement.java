package io.quorate.node.sql;

import static java.util.Objects.requireNonNullElse;

import io.quorate.mysql.PacketAssembler;
import io.quorate.mysql.PayloadReader;
import io.quorate.mysql.server.MemoryPool;
import io.quorate.mysql.statement.ParameterDecoder;
import io.quorate.mysql.statement.ResultSetEncoder;
import io.quorate.schema.ByteReader;
import io.quorate.schema.ByteWriter;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.ErrorCode;
import io.quorate.schema.ServerProperties;
import io.quorate.schema.SqlException;
import io.quorate.sql.PreparedStatement;
import io.quorate.sql.ResultColumn;
import io.quorate.sql.Session;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A prepared statement with its protocol state: parameter types, long data and cursor. Its first state entry is its
 * definition, and each COM_STMT_SEND_LONG_DATA since the last execution is another.
 */
final class ServerStatement {
    /** An estimate of the memory that a statement needs besides its text. */
    private static final int OVERHEAD_BYTES = 256;
    /** An estimate of the encoded definition of a result column. */
    private static final int BYTES_PER_COLUMN = 64;

    /** What is needed to prepare the statement again; {@code database} was the default database, or is empty. */
    record Definition(String database, byte[] text, int parameterCount) {}

    /** What the statements of one session share. */
    record Owner(StateRecorder recorder, MemoryPool memory, Set<Cursor> openCursors) {}

    private final int id;
    private final Definition definition;
    private final Owner owner;
    private final ParameterDecoder parameters;
    private @Nullable PreparedStatement prepared;
    private @Nullable Cursor cursor;
    private ResultShape shape = ResultShape.EMPTY;
    private int longDataCount;
    private int longDataBytes;

    /** COM_STMT_SEND_LONG_DATA has no response, so the next execution reports its failure. Empty if there is none. */
    private String longDataFailure = "";

    private ServerStatement(int id, Definition definition, byte[] parameterTypes, Owner owner) {
        this.id = id;
        this.definition = definition;
        this.owner = owner;
        parameters = new ParameterDecoder(definition.parameterCount(), parameterTypes);
        owner.memory().reserveMemory(definition.text().length + OVERHEAD_BYTES);
    }

    static ServerStatement prepare(int id, byte[] text, Session session, Owner owner) {
        PreparedStatement prepared = reserveColumns(session.prepare(text, 0, text.length), owner);
        Definition definition =
                new Definition(requireNonNullElse(session.getDatabase(), ""), text, prepared.getParameterCount());
        ServerStatement statement;
        try {
            statement = new ServerStatement(id, definition, new byte[0], owner);
        } catch (SqlException e) {
            closePrepared(prepared, owner);
            throw e;
        }
        statement.prepared = prepared;
        statement.recordDefinition();
        return statement;
    }

    /** Restores a statement from its first state entry. It is parsed when it is first executed. */
    static ServerStatement restore(int id, byte[] entry, Owner owner) {
        ByteReader in = new ByteReader(entry);
        Definition definition = new Definition(in.readString(), in.readSizedBytes(), in.readVarInt());
        ServerStatement statement = new ServerStatement(id, definition, in.readSizedBytes(), owner);
        statement.longDataFailure = in.readString();
        return statement;
    }

    static int getStatementId(long stateKey) {
        return (int) (stateKey >>> Integer.SIZE);
    }

    int getId() {
        return id;
    }

    byte[] getText() {
        return definition.text();
    }

    PreparedStatement getPrepared(Session session) {
        if (prepared == null) {
            prepared = reserveColumns(prepareInOriginalDatabase(session), owner);
        }
        return prepared;
    }

    ResultSetEncoder getEncoder(List<ResultColumn> columns, Session session) {
        shape = shape.withColumns(columns, session);
        return shape.encoder();
    }

    /** Decodes the parameters of an execution, which consumes the long data and closes the cursor. */
    @Nullable
    Object[] readParameters(PayloadReader reader, CharacterSet clientCharset) {
        byte[] previousTypes = parameters.getTypes();
        try {
            if (!longDataFailure.isEmpty()) {
                throw new SqlException(
                        ErrorCode.INVALID_ARGUMENTS, "COM_STMT_SEND_LONG_DATA failed: " + longDataFailure);
            }
            return parameters.readParameters(reader, clientCharset);
        } finally {
            if (!Arrays.equals(previousTypes, parameters.getTypes())) {
                recordDefinition();
            }
            reset();
        }
    }

    /** Takes the part of COM_STMT_SEND_LONG_DATA that follows the statement id. */
    void appendLongData(byte[] body) {
        try {
            PacketAssembler.checkLimit(longDataBytes + body.length, ServerProperties.MAX_PACKET_BYTES);
            owner.memory().reserveMemory(body.length);
            longDataBytes += body.length;
            PayloadReader reader = new PayloadReader(body);
            parameters.appendLongData(reader.readShort(), reader.readRemainingBytes());
            owner.recorder().putEntry(getStateKey(++longDataCount), body);
        } catch (SqlException e) {
            longDataFailure = e.getMessage();
            recordDefinition();
        }
    }

    @Nullable
    Cursor findCursor() {
        return cursor;
    }

    void openCursor() {
        cursor = new Cursor(owner.memory());
        owner.openCursors().add(cursor);
    }

    void closeCursor() {
        if (cursor != null) {
            owner.openCursors().remove(cursor);
            cursor.close();
            cursor = null;
        }
    }

    void reset() {
        closeCursor();
        parameters.clearLongData();
        owner.memory().releaseMemory(longDataBytes);
        longDataBytes = 0;
        for (; longDataCount > 0; longDataCount--) {
            owner.recorder().removeEntry(getStateKey(longDataCount));
        }
        if (!longDataFailure.isEmpty()) {
            longDataFailure = "";
            recordDefinition();
        }
    }

    void close() {
        reset();
        owner.memory().releaseMemory(definition.text().length + OVERHEAD_BYTES);
        owner.recorder().removeEntry(getStateKey(0));
        if (prepared != null) {
            closePrepared(prepared, owner);
        }
    }

    /** Returns {@code prepared} with memory reserved for its columns, or closes it and throws error 1041. */
    private static PreparedStatement reserveColumns(PreparedStatement prepared, Owner owner) {
        try {
            owner.memory()
                    .reserveMemory(BYTES_PER_COLUMN * prepared.getColumns().size());
            return prepared;
        } catch (SqlException e) {
            prepared.close();
            throw e;
        }
    }

    private static void closePrepared(PreparedStatement prepared, Owner owner) {
        owner.memory().releaseMemory(BYTES_PER_COLUMN * prepared.getColumns().size());
        prepared.close();
    }

    private PreparedStatement prepareInOriginalDatabase(Session session) {
        String currentDatabase = session.getDatabase();
        if (currentDatabase == null
                || definition.database().isEmpty()
                || currentDatabase.equals(definition.database())) {
            return session.prepare(definition.text(), 0, definition.text().length);
        }
        session.useDatabase(definition.database());
        try {
            return session.prepare(definition.text(), 0, definition.text().length);
        } finally {
            session.useDatabase(currentDatabase);
        }
    }

    private void recordDefinition() {
        ByteWriter out = new ByteWriter();
        out.writeString(definition.database());
        out.writeSizedBytes(definition.text());
        out.writeVarInt(definition.parameterCount());
        out.writeSizedBytes(parameters.getTypes());
        out.writeString(longDataFailure);
        owner.recorder().putEntry(getStateKey(0), out.toByteArray());
    }

    private long getStateKey(int entryIndex) {
        return (long) id << Integer.SIZE | entryIndex;
    }
}
