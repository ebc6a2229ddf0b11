package io.quorate.node.sql;

import static java.util.Objects.requireNonNullElse;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.parse.LexicalMode;
import io.quorate.mysql.PacketAssembler;
import io.quorate.mysql.PayloadReader;
import io.quorate.mysql.server.MemoryPool;
import io.quorate.mysql.statement.ParameterDecoder;
import io.quorate.mysql.statement.ResultSetEncoder;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.Collation;
import io.quorate.schema.ServerProperties;
import io.quorate.sql.api.PreparedStatement;
import io.quorate.sql.api.ResultColumn;
import io.quorate.sql.api.Session;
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

    /** What the statements of one session share. */
    record Owner(StateRecorder recorder, MemoryPool memory, Set<Cursor> openCursors) {}

    private final int id;
    private final PreparedStatement prepared;
    private final int reservedBytes;
    private final Owner owner;
    private final ParameterDecoder parameters;

    private @Nullable Cursor cursor;
    private ResultShape shape = ResultShape.EMPTY;
    private int longDataCount;
    private int longDataBytes;

    /** COM_STMT_SEND_LONG_DATA has no response, so the next execution reports its failure. Empty if there is none. */
    private String longDataFailure = "";

    private ServerStatement(int id, PreparedStatement prepared, byte[] parameterTypes, Owner owner) {
        this.id = id;
        this.prepared = prepared;
        this.owner = owner;
        parameters = new ParameterDecoder(prepared.getParameterCount(), parameterTypes);
        reservedBytes = OVERHEAD_BYTES
                + prepared.getSource().text().length
                + BYTES_PER_COLUMN * prepared.getColumns().size();
        try {
            owner.memory().reserveMemory(reservedBytes);
        } catch (SqlException e) {
            prepared.close();
            throw e;
        }
    }

    /** Takes over {@code prepared}, or closes it and throws error 1041. */
    static ServerStatement create(int id, PreparedStatement prepared, Owner owner) {
        ServerStatement statement = new ServerStatement(id, prepared, new byte[0], owner);
        statement.recordDefinition();
        return statement;
    }

    /** Restores a statement from its first state entry. It is parsed when it is first executed. */
    static ServerStatement restore(int id, byte[] entry, Session session, Owner owner) {
        ByteReader in = new ByteReader(entry);
        String database = in.readString();
        byte[] text = in.readSizedBytes();
        int parameterCount = in.readVarInt();
        byte[] parameterTypes = in.readSizedBytes();
        String longDataFailure = in.readString();
        LexicalMode mode = new LexicalMode(in.readBoolean(), in.readBoolean(), in.readBoolean());
        Collation collation =
                in.hasRemaining() ? Collation.findByName(in.readString()).orElse(null) : null;
        PreparedStatement.Source source =
                new PreparedStatement.Source(text, database.isEmpty() ? null : database, mode, collation);
        ServerStatement statement =
                new ServerStatement(id, session.restoreStatement(source, parameterCount), parameterTypes, owner);
        statement.longDataFailure = longDataFailure;
        return statement;
    }

    static int getStatementId(long stateKey) {
        return (int) (stateKey >>> Integer.SIZE);
    }

    int getId() {
        return id;
    }

    PreparedStatement getPrepared() {
        return prepared;
    }

    ResultSetEncoder getEncoder(List<ResultColumn> columns, Session session) {
        ResultShape current = shape.withColumns(columns, session);
        shape = current.getRetainedShape();
        return current.encoder();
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
        owner.memory().releaseMemory(reservedBytes);
        owner.recorder().removeEntry(getStateKey(0));
        prepared.close();
    }

    private void recordDefinition() {
        PreparedStatement.Source source = prepared.getSource();
        ByteWriter out = new ByteWriter();
        out.writeString(requireNonNullElse(source.database(), ""));
        out.writeSizedBytes(source.text());
        out.writeVarInt(prepared.getParameterCount());
        out.writeSizedBytes(parameters.getTypes());
        out.writeString(longDataFailure);
        out.writeBoolean(source.mode().noBackslashEscapes());
        out.writeBoolean(source.mode().ansiQuotes());
        out.writeBoolean(source.mode().ignoreSpace());
        if (source.collation() != null) {
            out.writeString(source.collation().getSqlName());
        }
        owner.recorder().putEntry(getStateKey(0), out.toByteArray());
    }

    private long getStateKey(int entryIndex) {
        return (long) id << Integer.SIZE | entryIndex;
    }
}
