package io.quorate.schema;

import java.util.List;

/**
 * The expression of a generated column or a CHECK constraint. Its value depends only on the row.
 *
 * @param text SQL in the form that SHOW CREATE TABLE prints, which names the character set of every string
 * @param columnIds the columns that {@code text} refers to
 */
public record StoredExpression(String text, List<Integer> columnIds) {
    public StoredExpression {
        columnIds = List.copyOf(columnIds);
    }
}
