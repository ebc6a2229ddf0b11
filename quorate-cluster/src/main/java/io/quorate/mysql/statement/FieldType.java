package io.quorate.mysql.statement;

import io.quorate.schema.TypeKind;

/** The type codes of column definitions and prepared statement parameters. */
public final class FieldType {
    static final int DECIMAL = 0;
    static final int TINY = 1;
    static final int SHORT = 2;
    static final int LONG = 3;
    static final int FLOAT = 4;
    static final int DOUBLE = 5;
    static final int NULL = 6;
    static final int TIMESTAMP = 7;
    static final int LONGLONG = 8;
    static final int INT24 = 9;
    static final int DATE = 10;
    static final int TIME = 11;
    static final int DATETIME = 12;
    static final int YEAR = 13;
    static final int BIT = 16;
    static final int JSON = 245;
    static final int NEWDECIMAL = 246;
    static final int TINY_BLOB = 249;
    static final int MEDIUM_BLOB = 250;
    static final int LONG_BLOB = 251;
    static final int BLOB = 252;
    static final int VAR_STRING = 253;
    static final int STRING = 254;

    private FieldType() {}

    public static int fromKind(TypeKind kind) {
        return switch (kind) {
            case TINYINT -> TINY;
            case SMALLINT -> SHORT;
            case MEDIUMINT -> INT24;
            case INT -> LONG;
            case BIGINT -> LONGLONG;
            case BIT -> BIT;
            case YEAR -> YEAR;
            case DECIMAL -> NEWDECIMAL;
            case FLOAT -> FLOAT;
            case DOUBLE -> DOUBLE;
            case CHAR, BINARY, ENUM, SET -> STRING;
            case VARCHAR, VARBINARY -> VAR_STRING;
            case TINYTEXT, TEXT, MEDIUMTEXT, LONGTEXT, TINYBLOB, BLOB, MEDIUMBLOB, LONGBLOB -> BLOB;
            case DATE -> DATE;
            case TIME -> TIME;
            case DATETIME -> DATETIME;
            case TIMESTAMP -> TIMESTAMP;
            case JSON -> JSON;
        };
    }
}
