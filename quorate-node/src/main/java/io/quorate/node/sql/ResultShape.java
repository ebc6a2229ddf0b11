package io.quorate.node.sql;

import static java.util.Objects.requireNonNullElse;

import io.quorate.mysql.statement.ColumnDefinition;
import io.quorate.mysql.statement.ResultSetEncoder;
import io.quorate.schema.CharacterSet;
import io.quorate.sql.api.ResultColumn;
import io.quorate.sql.api.Session;
import java.util.List;

/** Result columns with their encoder, which is reused while the columns and the character set stay the same. */
record ResultShape(List<ResultColumn> columns, CharacterSet resultsCharset, ResultSetEncoder encoder) {
    private static final int MAX_RETAINED_COLUMNS = 256;
    static final ResultShape EMPTY = create(List.of(), CharacterSet.BINARY);

    /** Returns the shape of {@code newColumns} in {@code session}, which is this one if nothing differs. */
    ResultShape withColumns(List<ResultColumn> newColumns, Session session) {
        CharacterSet newCharset = getResultsCharset(session);
        return newCharset == resultsCharset && newColumns.equals(columns) ? this : create(newColumns, newCharset);
    }

    /** Returns the shape to keep for the next result. A session keeps none that is wider than most tables. */
    ResultShape getRetainedShape() {
        return columns.size() <= MAX_RETAINED_COLUMNS ? this : EMPTY;
    }

    static CharacterSet getResultsCharset(Session session) {
        return requireNonNullElse(session.getResultsCharset(), CharacterSet.BINARY);
    }

    static ColumnDefinition describeColumn(ResultColumn column) {
        int flags = column.nullable() ? 0 : ColumnDefinition.NOT_NULL;
        ResultColumn.Origin origin = column.origin();
        if (origin == null) {
            return ColumnDefinition.ofExpression(column.name(), column.type(), flags);
        }
        flags |= (origin.primaryKey() ? ColumnDefinition.PRIMARY_KEY : 0)
                | (origin.uniqueKey() ? ColumnDefinition.UNIQUE_KEY : 0)
                | (origin.multipleKey() ? ColumnDefinition.MULTIPLE_KEY : 0)
                | (origin.autoIncrement() ? ColumnDefinition.AUTO_INCREMENT : 0);
        return new ColumnDefinition(
                origin.database(),
                origin.tableAlias(),
                origin.table(),
                column.name(),
                origin.column(),
                column.type(),
                flags);
    }

    private static ResultShape create(List<ResultColumn> columns, CharacterSet resultsCharset) {
        List<ColumnDefinition> definitions =
                columns.stream().map(ResultShape::describeColumn).toList();
        return new ResultShape(columns, resultsCharset, new ResultSetEncoder(definitions, resultsCharset));
    }
}
