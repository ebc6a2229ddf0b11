package io.quorate.schema;

import java.util.HexFormat;

/** Quotes text for inclusion in a SQL statement. */
public final class SqlQuoting {
    private SqlQuoting() {}

    public static String quoteIdentifier(String name) {
        return "`" + name.replace("`", "``") + "`";
    }

    /** Returns a hexadecimal literal. */
    public static String quoteBytes(byte[] bytes) {
        return bytes.length == 0 ? "X''" : "0x" + HexFormat.of().formatHex(bytes);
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
