package io.quorate.schema;

/** Quotes text for inclusion in a SQL statement. */
public final class SqlQuoting {
    private SqlQuoting() {}

    public static String quoteIdentifier(String name) {
        return "`" + name.replace("`", "``") + "`";
    }

    public static String quoteString(String value) {
        String escaped = value.replace("\\", "\\\\")
                .replace("'", "''")
                .replace("\0", "\\0")
                .replace("\n", "\\n")
                .replace("\r", "\\r");
        return "'" + escaped + "'";
    }
}
