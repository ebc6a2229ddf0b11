package io.quorate.sql.ddl;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.parse.TokenCursor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Lets the parser continue after an unsupported feature, if {@code errorHandler} returns instead of throwing. */
record ErrorRecovery(TokenCursor cursor, Consumer<SqlException> errorHandler) {
    /** Runs {@code elementReader}, and after an error skips to the end of the list element. */
    void readElement(Runnable elementReader) {
        int start = cursor.getPosition();
        try {
            elementReader.run();
        } catch (SqlException e) {
            errorHandler.accept(e);
            cursor.setPosition(start);
            cursor.readUntil(",", ")");
        }
    }

    /**
     * Calls {@code attributeReader} until it returns false. The extent of an unsupported attribute is unknown, so the
     * rest of the list element is then only searched for more unsupported ones.
     */
    void readAttributes(BooleanSupplier attributeReader) {
        boolean searching = false;
        while (!searching || !(cursor.isAtEnd() || cursor.isNextAnyOf(",", ")"))) {
            int start = cursor.getPosition();
            try {
                if (attributeReader.getAsBoolean()) {
                    continue;
                }
            } catch (SqlException e) {
                if (e.getCode() == ErrorCode.NOT_SUPPORTED) {
                    errorHandler.accept(e);
                    searching = true;
                } else if (!searching) {
                    throw e;
                }
            }
            if (!searching) {
                return;
            }
            skipFrom(start);
        }
    }

    /** Moves past at least one token from {@code start}, and out of any parentheses that were opened since. */
    private void skipFrom(int start) {
        int end = Math.max(cursor.getPosition(), start + 1);
        cursor.setPosition(start);
        while (cursor.getPosition() < end && !cursor.isAtEnd()) {
            cursor.setPosition(cursor.getPosition() + cursor.findGroupEnd(0));
        }
    }
}
