package io.quorate.sql;

import io.quorate.sql.parse.LexicalMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A parsed statement of one session. It is planned again after a schema change. */
public interface PreparedStatement {
    /** The text of a statement, with the default database and SQL mode that gave it its meaning at preparation. */
    record Source(byte[] text, @Nullable String database, LexicalMode mode) {}

    Source getSource();

    int getParameterCount();

    /** Returns the result columns at the time of preparation, or none if restored; each execution reports its own. */
    List<ResultColumn> getColumns();

    /** Releases the statement's memory. Call it once. */
    void close();
}
