package io.quorate.store.cache;

import org.jspecify.annotations.Nullable;

/** A change that the row cache must see; {@code row} is null for a deletion. */
public record RowWrite(RowKey key, byte @Nullable [] row) {}
