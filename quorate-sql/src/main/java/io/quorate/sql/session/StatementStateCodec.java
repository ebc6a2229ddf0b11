package io.quorate.sql.session;

import static java.util.Objects.requireNonNullElse;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.syntax.Statement;

/** The format in which a router carries to another node what one statement leaves for the next. */
final class StatementStateCodec {
    private static final int FORMAT_VERSION = 1;
    private static final int EXPECTED_BYTES = 16;

    private StatementStateCodec() {}

    static byte[] encodeState(SqlSession session) {
        Statement.SetNextTransaction next =
                session.isInTransaction() ? null : session.transactions.getNextCharacteristics();
        Boolean readOnly = next == null ? null : next.readOnly();
        ByteWriter writer = new ByteWriter(EXPECTED_BYTES);
        writer.writeByte(FORMAT_VERSION);
        writer.writeBoolean(session.transactions.holdsSessionLocks() || session.autocommitResetFailed);
        writer.writeString(next == null ? "" : requireNonNullElse(next.isolation(), ""));
        writer.writeBoolean(readOnly != null);
        if (readOnly != null) {
            writer.writeBoolean(readOnly);
        }
        writer.writeVarLong(session.previousRowCount + 1);
        writer.writeVarLong(session.previousFoundRows);
        session.diagnostics.createExcerpt().write(writer);
        writer.writeBoolean(session.lostTransaction.isNested() || session.transactions.hasNestedBlock());
        return writer.toByteArray();
    }

    static void decodeState(byte[] encoded, SqlSession session) {
        ByteReader reader = new ByteReader(encoded);
        reader.checkFormatVersion("statement state", FORMAT_VERSION);
        if (reader.readBoolean()) {
            throw new SqlException(
                    ErrorCode.QUERY_INTERRUPTED,
                    "The connection is closed, because its table locks ended when the router lost its node, or its SET autocommit = 1 had failed; reconnect");
        }
        String isolation = reader.readString();
        session.transactions.setNextCharacteristics(new Statement.SetNextTransaction(
                isolation.isEmpty() ? null : isolation, reader.readBoolean() ? reader.readBoolean() : null));
        session.previousRowCount = reader.readVarLong() - 1;
        session.previousFoundRows = reader.readVarLong();
        session.setDiagnostics(Diagnostics.read(reader));
        // The state of a node of release 0.2.0 ends before this field.
        session.lostTransaction.setNested(reader.hasRemaining() && reader.readBoolean());
    }
}
