package io.quorate.differential;

import io.quorate.schema.ErrorCode;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import java.sql.SQLException;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The answers in which MySQL 9.6 differs from MySQL 8.4, whose behavior Quorate follows. */
final class Mysql9Changes {
    private static final Pattern FINAL_QUOTIENT = Pattern.compile("SELECT \\([^()/]* / [^()/]*\\) AS e .*");

    private Mysql9Changes() {}

    /**
     * Returns whether {@code query} computes with a quotient, which MySQL 9.6 rounds first; pads with a string that can
     * be empty; searches for a substring, which there can match one of another size; or groups by a nullable TIME
     * column, whose NULLs it can leave in separate groups.
     */
    static boolean mayAffectQuery(String query, TableDefinition table) {
        return (query.contains(" / ") && !FINAL_QUOTIENT.matcher(query).matches())
                || Stream.of("RPAD(", "LOCATE(", "INSTR(").anyMatch(query::contains)
                || table.columns().stream()
                        .filter(column -> column.nullable() && column.type().kind() == TypeKind.TIME)
                        .anyMatch(column -> query.matches(".*(SELECT DISTINCT|GROUP BY) " + column.name() + " .*"));
    }

    /** Returns MySQL 8.4's code for an error of either version. */
    static int translateErrorCode(SQLException error) {
        return error.getErrorCode() == ErrorCode.INCORRECT_COLUMN_VALUE.getNumber()
                        && error.getMessage().matches("(?s)Incorrect (FLOAT|DOUBLE) value.*")
                ? ErrorCode.DATA_TRUNCATED.getNumber()
                : error.getErrorCode();
    }
}
