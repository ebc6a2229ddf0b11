package io.quorate.sql.ddl;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.parse.TokenCursor;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A table name with its database resolved. */
public record TableName(String database, String name) {
    /** Reads {@code [database.]table}. */
    public static TableName readFrom(TokenCursor cursor, @Nullable String defaultDatabase) {
        String first = cursor.readIdentifier();
        return cursor.acceptKeywords(".")
                ? new TableName(first, cursor.readIdentifier())
                : new TableName(requireDatabase(defaultDatabase), first);
    }

    /** Returns {@code database}, or throws error 1046 if it is null. */
    public static String requireDatabase(@Nullable String database) {
        if (database == null) {
            throw new SqlException(ErrorCode.NO_DATABASE_SELECTED, "No database selected");
        }
        return database;
    }

    /** Throws error 1066 if {@code names} has a duplicate. */
    public static void checkDistinct(List<TableName> names) {
        Set<TableName> seen = new HashSet<>();
        for (TableName name : names) {
            if (!seen.add(name)) {
                throw SqlException.duplicateAlias(name.name());
            }
        }
    }

    @Override
    public String toString() {
        return database + "." + name;
    }
}
