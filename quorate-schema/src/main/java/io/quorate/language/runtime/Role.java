package io.quorate.language.runtime;

/** The privileges of an account. Constant names are persisted. */
public enum Role {
    /** Reads without row locks. */
    READER,
    /** Also reads the binary log, and takes the read locks of a snapshot. Needs group version 4. */
    REPLICATION,
    /** Reads, changes and locks rows. */
    WRITER,
    /** Has every privilege, such as running DDL and killing the sessions of other accounts. */
    ADMIN;

    public boolean includes(Role other) {
        return this == other || this == ADMIN || other == READER;
    }
}
