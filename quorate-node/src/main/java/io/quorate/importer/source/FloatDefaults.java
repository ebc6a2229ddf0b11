package io.quorate.importer.source;

import static io.quorate.schema.SqlQuoting.quoteIdentifier;

import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import java.util.List;
import java.util.regex.Pattern;

/** Restores the digits of FLOAT defaults, of which SHOW CREATE TABLE prints six. */
final class FloatDefaults {
    private FloatDefaults() {}

    /** Returns {@code statement}, a result of SHOW CREATE TABLE in {@code database}, with the exact defaults. */
    static String restoreDigits(SourceConnection connection, String database, String statement) {
        SourceTable table = new SourceTable(database, statement);
        String result = statement;
        for (Column column : table.getColumns()) {
            if (column.defaultValue() instanceof ColumnDefault.Constant(Float _)) {
                String name = quoteIdentifier(column.name());
                String value = readDefault(connection, table, name);
                if (!value.isEmpty()) {
                    result = result.replaceFirst(
                            "(?m)^(  " + Pattern.quote(name) + " float[^'\n]* DEFAULT ')[^']*", "$1" + value);
                }
            }
        }
        return result;
    }

    /** The default of a NOT NULL column is NULL without a current row, except in the count of a whole table. */
    private static String readDefault(SourceConnection connection, SourceTable table, String quotedName) {
        String query = "SELECT DEFAULT(" + quotedName + ") * 1e0";
        String source = " FROM " + table.getQuotedName() + " LIMIT 1";
        List<List<String>> rows = connection.queryRows(query + source);
        return (rows.isEmpty() ? connection.queryRows(query + ", COUNT(*)" + source) : rows)
                .getFirst()
                .getFirst();
    }
}
