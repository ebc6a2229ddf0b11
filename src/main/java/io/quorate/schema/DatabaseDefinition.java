package io.quorate.schema;

/** A database and the default collation of its new tables. */
public record DatabaseDefinition(String name, Collation collation) {}
