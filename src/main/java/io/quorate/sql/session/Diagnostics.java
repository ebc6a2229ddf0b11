package io.quorate.sql.session;

import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.SqlException;
import io.quorate.schema.value.Text;
import io.quorate.sql.ResultColumn;
import io.quorate.sql.RowSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The conditions of one statement, for SHOW WARNINGS. */
final class Diagnostics {
    private static final int MAX_RETAINED_COUNT = 1024;
    private static final int MAX_MESSAGE_LENGTH = 512;
    private static final ColumnType TEXT = ColumnType.ofVarchar(MAX_MESSAGE_LENGTH, Collation.DEFAULT);
    private static final List<ResultColumn> COLUMNS = List.of(
            ResultColumn.of("Level", TEXT),
            ResultColumn.of("Code", ColumnType.INT.withUnsigned(true)),
            ResultColumn.of("Message", TEXT));

    enum Level {
        NOTE("Note"),
        WARNING("Warning"),
        ERROR("Error");

        private final String label;

        Level(String label) {
            this.label = label;
        }
    }

    private record Condition(Level level, long errorNumber, String message) {}

    private final List<Condition> conditions = new ArrayList<>();
    private int count;

    void addCondition(Level level, SqlException cause) {
        if (count++ < MAX_RETAINED_COUNT) {
            String message = cause.getMessage();
            conditions.add(new Condition(
                    level,
                    cause.getCode().getNumber(),
                    message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH))));
        }
    }

    void countOmittedConditions(long omittedCount) {
        count = Math.clamp(count + omittedCount, 0, Integer.MAX_VALUE);
    }

    int getCount() {
        return count;
    }

    RowSet toRowSet(boolean errorsOnly) {
        return new RowSet(
                COLUMNS,
                conditions.stream()
                        .filter(condition -> !errorsOnly || condition.level() == Level.ERROR)
                        .map(condition -> new @Nullable Object[] {
                            Text.of(condition.level().label), condition.errorNumber(), Text.of(condition.message())
                        })
                        .toList());
    }
}
