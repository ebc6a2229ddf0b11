package io.quorate.language.runtime;

/** The privileges of an account. Each role includes the preceding ones. */
public enum Role {
    /** Reads without row locks. */
    READER,
    /** Also changes and locks rows. */
    WRITER,
    /** Also runs DDL and kills the sessions of other accounts. */
    ADMIN
}
