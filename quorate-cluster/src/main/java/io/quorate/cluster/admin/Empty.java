package io.quorate.cluster.admin;

/** A request or response without fields. */
public record Empty() {
    public static final Empty INSTANCE = new Empty();
}
