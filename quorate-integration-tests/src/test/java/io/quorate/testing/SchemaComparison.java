package io.quorate.testing;

import static io.quorate.testing.SqlAssertions.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Compares the definitions of a MySQL replica with those of its group. */
public final class SchemaComparison {
    /** Omits the keys between columns of different types, which a replica can lack. */
    private static final String FOREIGN_KEY_QUERY = """
            SELECT CONCAT_WS(' ', k.TABLE_NAME, k.CONSTRAINT_NAME, k.COLUMN_NAME, k.REFERENCED_TABLE_NAME, LOWER(k.REFERENCED_COLUMN_NAME))
            FROM information_schema.KEY_COLUMN_USAGE k
            JOIN information_schema.COLUMNS c ON c.TABLE_SCHEMA = '%1$s' AND c.TABLE_NAME = k.TABLE_NAME AND c.COLUMN_NAME = k.COLUMN_NAME
            JOIN information_schema.COLUMNS p ON p.TABLE_SCHEMA = '%1$s' AND p.TABLE_NAME = k.REFERENCED_TABLE_NAME
              AND p.COLUMN_NAME = k.REFERENCED_COLUMN_NAME
            WHERE k.TABLE_SCHEMA = '%1$s' AND c.COLUMN_TYPE = p.COLUMN_TYPE""";

    private SchemaComparison() {}

    public static void assertSameDefinitions(Connection replica, Connection group, String database)
            throws SQLException {
        for (String query : List.of(
                "SELECT TABLE_NAME, COLUMN_NAME, ORDINAL_POSITION, COLUMN_TYPE, IS_NULLABLE, COLLATION_NAME FROM information_schema.COLUMNS WHERE",
                "SELECT TABLE_NAME, INDEX_NAME, IS_VISIBLE FROM information_schema.STATISTICS WHERE",
                "SELECT TABLE_NAME, CONSTRAINT_NAME FROM information_schema.TABLE_CONSTRAINTS WHERE CONSTRAINT_TYPE <> 'FOREIGN KEY' AND")) {
            TableComparison.assertSameRows(replica, group, query + " TABLE_SCHEMA = '" + database + "'");
        }
        assertThat(queryColumn(replica, FOREIGN_KEY_QUERY.formatted(database)))
                .containsExactlyInAnyOrderElementsOf(queryColumn(group, FOREIGN_KEY_QUERY.formatted(database)));
    }
}
