package io.quorate.store.unflushed;

public enum WriteKind {
    DELETION,
    /** Every entry of a secondary index, which is therefore known without a read. */
    EMPTY_VALUE,
    VALUE
}
