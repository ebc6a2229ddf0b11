package io.quorate.schema;

/** A database and the default collation of its new tables. */
public record DatabaseDefinition(String name, Collation collation) {
    public static final String INFORMATION_SCHEMA = "information_schema";
    public static final String PERFORMANCE_SCHEMA = "performance_schema";

    /** Returns whether {@code name} is that of a read-only system database. */
    public static boolean isSystemName(String name) {
        return name.equalsIgnoreCase(INFORMATION_SCHEMA) || name.equalsIgnoreCase(PERFORMANCE_SCHEMA);
    }
}
