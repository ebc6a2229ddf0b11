package io.quorate.sql.session;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.value.Text;
import io.quorate.sql.api.ResultColumn;
import io.quorate.sql.api.RowSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The conditions of one statement, for SHOW WARNINGS. */
final class Diagnostics {
    private static final int MAX_RETAINED_COUNT = 1024;
    private static final int MAX_MESSAGE_LENGTH = 512;
    private static final int MAX_EXCERPT_BYTES = 24 << 10;
    private static final int CONDITION_OVERHEAD_BYTES = 64;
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

    private record Condition(Level level, long errorNumber, String message) {
        int estimateBytes() {
            return CONDITION_OVERHEAD_BYTES + message.length();
        }
    }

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

    boolean hasError(ErrorCode code) {
        return conditions.stream()
                .anyMatch(condition -> condition.level() == Level.ERROR && condition.errorNumber() == code.getNumber());
    }

    int estimateBytes() {
        int bytes = 0;
        for (Condition condition : conditions) {
            bytes += condition.estimateBytes();
        }
        return bytes;
    }

    /** Returns these conditions if they are small, and otherwise the first ones, any error, and a note of the omission. */
    Diagnostics createExcerpt() {
        if (estimateBytes() <= MAX_EXCERPT_BYTES + 2 * (CONDITION_OVERHEAD_BYTES + MAX_MESSAGE_LENGTH)) {
            return this;
        }
        Diagnostics excerpt = new Diagnostics();
        excerpt.count = count;
        int bytes = 0;
        for (Condition condition : conditions) {
            bytes += condition.estimateBytes();
            if (bytes <= MAX_EXCERPT_BYTES || condition.level() == Level.ERROR) {
                excerpt.conditions.add(condition);
            }
        }
        excerpt.conditions.add(new Condition(
                Level.NOTE,
                ErrorCode.OUT_OF_RESOURCES.getNumber(),
                "%d further conditions were not kept, because the session moved to another node or memory was short"
                        .formatted(count - excerpt.conditions.size())));
        return excerpt;
    }

    void write(ByteWriter writer) {
        writer.writeVarInt(count);
        writer.writeList(conditions, condition -> {
            writer.writeString(condition.level().name());
            writer.writeVarLong(condition.errorNumber());
            writer.writeString(condition.message());
        });
    }

    static Diagnostics read(ByteReader reader) {
        Diagnostics diagnostics = new Diagnostics();
        diagnostics.count = reader.readVarInt();
        for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
            diagnostics.conditions.add(
                    new Condition(Level.valueOf(reader.readString()), reader.readVarLong(), reader.readString()));
        }
        return diagnostics;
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
