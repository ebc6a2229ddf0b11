package io.quorate.sql.api;

import io.quorate.language.parse.LexicalMode;
import io.quorate.schema.Collation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A parsed statement of one session. It is planned again after a schema change. */
public interface PreparedStatement {
    /**
     * The text of a statement, with the settings that gave it its meaning at preparation. {@code collation} is the
     * connection's, or null if an earlier release has recorded the statement without it.
     */
    record Source(
            byte[] text,
            @Nullable String database,
            LexicalMode mode,
            @Nullable Collation collation) {}

    Source getSource();

    int getParameterCount();

    /** Returns the result columns at the time of preparation, or none if restored; each execution reports its own. */
    List<ResultColumn> getColumns();

    /** Releases the statement's memory. Call it once. */
    void close();
}
