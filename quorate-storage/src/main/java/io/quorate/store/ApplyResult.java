package io.quorate.store;

import io.quorate.base.SqlException;

/** The outcome of applying one log entry. */
public sealed interface ApplyResult {
    ApplyResult APPLIED = new Applied();
    ApplyResult BLOCKED = new Blocked();

    record Applied() implements ApplyResult {}

    /** The entry changed nothing but the applied index. Every node rejects it with the same error. */
    record Rejected(SqlException error) implements ApplyResult {}

    /** This node cannot apply the entry yet. The caller keeps running tasks, and offers the same entry again. */
    record Blocked() implements ApplyResult {}
}
