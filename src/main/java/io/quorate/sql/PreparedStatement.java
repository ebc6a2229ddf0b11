package io.quorate.sql;

import java.util.List;

/** A parsed statement of one session. It is planned again after a schema change. */
public interface PreparedStatement {
    int getParameterCount();

    /** Returns the result columns at the time of preparation; each execution reports its own. */
    List<ResultColumn> getColumns();

    /** Releases the statement's memory. Call it once. */
    void close();
}
