package io.quorate.importer.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.ByteReader;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The body of a query event. MySQL logs a statement in the character set of its client.
 *
 * @param sql has one character for each byte unless {@code isUtf8}, and a non-ASCII one at the start of each non-ASCII character
 */
record LoggedStatement(String defaultDatabase, String sql, boolean isUtf8) {
    // The codes of the status variables that MySQL writes first.
    private static final int FLAGS = 0;
    private static final int SQL_MODE = 1;
    private static final int AUTO_INCREMENT = 3;
    private static final int CHARACTER_SETS = 4;
    private static final int CATALOG = 6;

    private static final int UNKNOWN_COLLATION_ID = 0;

    private static final Set<Integer> SWE7_COLLATION_IDS = Set.of(10, 82);
    /** This character set encodes its non-ASCII letters as ASCII punctuation, one of them as the identifier quote. */
    private static final Pattern SWE7_LETTER = Pattern.compile("[@\\[\\\\\\]^{|}~]|``");

    static LoggedStatement decodeStatement(byte[] body) {
        ByteReader input = new ByteReader(body);
        // The thread id and the execution time.
        input.skip(2 * Integer.BYTES);
        int databaseLength = (int) BinlogValues.readUnsigned(input, Byte.BYTES);
        // The error code.
        input.skip(Short.BYTES);
        byte[] variables = input.readBytes((int) BinlogValues.readUnsigned(input, Short.BYTES));
        String database = new String(input.readBytes(databaseLength), UTF_8);
        input.skip(Byte.BYTES);
        int collationId = readClientCollationId(new ByteReader(variables));
        boolean isUtf8 = isUtf8Collation(collationId);
        String sql = new String(input.readBytes(input.remaining()), isUtf8 ? UTF_8 : ISO_8859_1);
        return new LoggedStatement(
                database,
                SWE7_COLLATION_IDS.contains(collationId)
                        ? SWE7_LETTER.matcher(sql).replaceAll("\u00ff")
                        : sql,
                isUtf8);
    }

    private static int readClientCollationId(ByteReader variables) {
        while (variables.hasRemaining()) {
            switch ((int) BinlogValues.readUnsigned(variables, Byte.BYTES)) {
                case FLAGS, AUTO_INCREMENT -> variables.skip(Integer.BYTES);
                case SQL_MODE -> variables.skip(Long.BYTES);
                case CATALOG -> variables.skip((int) BinlogValues.readUnsigned(variables, Byte.BYTES));
                case CHARACTER_SETS -> {
                    return (int) BinlogValues.readUnsigned(variables, Short.BYTES);
                }
                default -> {
                    return UNKNOWN_COLLATION_ID;
                }
            }
        }
        return UNKNOWN_COLLATION_ID;
    }

    /** Returns whether {@code id} is a collation of utf8mb3 or utf8mb4. */
    private static boolean isUtf8Collation(int id) {
        return switch (id) {
            case 33, 45, 46, 76, 83 -> true;
            default -> (id >= 192 && id <= 247) || (id >= 255 && id <= 323);
        };
    }
}
