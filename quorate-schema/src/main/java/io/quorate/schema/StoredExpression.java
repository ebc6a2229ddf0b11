package io.quorate.schema;

import java.util.List;

/**
 * The expression of a generated column or a CHECK constraint. Its value depends only on the row.
 *
 * @param text SQL in the form that SHOW CREATE TABLE prints, which names the character set of every string
 * @param columnIds the columns that {@code text} refers to
 * @param version the rules under which the expression was defined, which decide its types and how it reads strings
 */
public record StoredExpression(String text, List<Integer> columnIds, ConversionVersion version) {
    /** Creates an expression that every release with stored expressions can read. */
    public StoredExpression(String text, List<Integer> columnIds) {
        this(text, columnIds, ConversionVersion.V2);
    }

    public StoredExpression withVersion(ConversionVersion newVersion) {
        return new StoredExpression(text, columnIds, newVersion);
    }

    public StoredExpression {
        columnIds = List.copyOf(columnIds);
    }
}
