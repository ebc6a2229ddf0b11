package io.quorate.transaction;

/** The index keys from {@code start} to {@code end}, exclusive, and the direction in which they are read. */
public record ScanRange(byte[] start, byte[] end, boolean descending) {}
