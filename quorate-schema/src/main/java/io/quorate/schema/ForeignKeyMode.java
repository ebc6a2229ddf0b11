package io.quorate.schema;

import java.util.Arrays;

/** How a schema change treats foreign keys. A migration's specification stores the code. */
public enum ForeignKeyMode {
    /** An operator's command. New keys are validated, and a child's integer column can be wider than its parent's. */
    OPERATOR(0),
    /** A session with {@code foreign_key_checks=1}, under MySQL's rules. */
    CHECKED(1),
    /** A session with {@code foreign_key_checks=0}. Nothing is validated, and a parent need not exist. */
    UNCHECKED(2);

    private final int code;

    ForeignKeyMode(int code) {
        this.code = code;
    }

    public int getCode() {
        return code;
    }

    public static ForeignKeyMode fromCode(int code) {
        return Arrays.stream(values())
                .filter(mode -> mode.code == code)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("unknown foreign key mode: code=" + code));
    }

    public static ForeignKeyMode ofSession(boolean checksForeignKeys) {
        return checksForeignKeys ? CHECKED : UNCHECKED;
    }
}
