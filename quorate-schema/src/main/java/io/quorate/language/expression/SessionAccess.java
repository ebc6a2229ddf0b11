package io.quorate.language.expression;

import io.quorate.language.runtime.SessionOptions;
import io.quorate.language.syntax.Node;
import io.quorate.schema.Collation;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The session and server state that functions and variables read and change. */
public interface SessionAccess {
    SessionOptions getOptions();

    @Nullable
    String getDatabase();

    Collation getConnectionCollation();

    /** Returns the collation of text parameters, whose character set is that of the connection at execution. */
    Collation getParameterCollation();

    /** Returns false if the statement's parameters replace the literals of its text. */
    boolean isPreparedStatement();

    @Nullable
    Object getSystemVariable(String name, boolean global);

    /** Throws error 1238 if {@code variable} does not exist in the scope that it names. */
    @Nullable
    Object getSystemVariable(Node.SystemVariable variable);

    boolean isUnsignedVariable(Node.SystemVariable variable);

    @Nullable
    Object getUserVariable(String name);

    /** Returns null if the variable has the connection's collation. */
    @Nullable
    Collation findVariableCollation(String name);

    /** Returns whether the user variable {@code name} has the connection's collation in MySQL too. */
    boolean hasConnectionCollation(String name);

    void setUserVariable(
            String name, @Nullable Object value, @Nullable Collation collation, boolean hasConnectionCollation);

    long getLastInsertId();

    void setLastInsertId(long value);

    /** Returns whether this statement has called {@link #setLastInsertId}. */
    boolean hasAssignedInsertId();

    /** Records the rows that the offset of this statement's query has skipped. */
    void setSkippedRowCount(long rowCount);

    long getPreviousRowCount();

    long getPreviousFoundRows();

    void sleep(Duration duration);

    boolean acquireNamedLock(String name, Duration timeout);

    /** Returns null if no session holds the lock, and otherwise whether this session did. */
    @Nullable
    Boolean releaseNamedLock(String name);

    long releaseAllNamedLocks();

    /** Returns the id of the connection that holds the lock. */
    @Nullable
    Long findNamedLockOwner(String name);
}
