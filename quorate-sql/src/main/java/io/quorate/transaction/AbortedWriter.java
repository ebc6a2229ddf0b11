package io.quorate.transaction;

import java.util.function.BooleanSupplier;

/**
 * A transaction that a hold has aborted, and that keeps its locks until its session rolls it back.
 *
 * @param holdsLocks returns, on any thread, whether that has yet to happen
 */
public record AbortedWriter(long connectionId, BooleanSupplier holdsLocks) {}
