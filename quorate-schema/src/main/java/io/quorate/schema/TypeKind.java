package io.quorate.schema;

import java.util.Locale;

/** A column type without its parameters. Constant names are persisted in table definitions. */
public enum TypeKind {
    TINYINT(Family.INTEGER, 1),
    SMALLINT(Family.INTEGER, 2),
    MEDIUMINT(Family.INTEGER, 3),
    INT(Family.INTEGER, 4),
    BIGINT(Family.INTEGER, 8),
    BIT(Family.INTEGER, 8),
    YEAR(Family.INTEGER, 2),
    DECIMAL(Family.DECIMAL, 0),
    FLOAT(Family.FLOAT, 4),
    DOUBLE(Family.DOUBLE, 8),
    CHAR(Family.TEXT, 0),
    VARCHAR(Family.TEXT, 0),
    TINYTEXT(Family.TEXT, 1),
    TEXT(Family.TEXT, 2),
    MEDIUMTEXT(Family.TEXT, 3),
    LONGTEXT(Family.TEXT, 4),
    BINARY(Family.BINARY, 0),
    VARBINARY(Family.BINARY, 0),
    TINYBLOB(Family.BINARY, 1),
    BLOB(Family.BINARY, 2),
    MEDIUMBLOB(Family.BINARY, 3),
    LONGBLOB(Family.BINARY, 4),
    DATE(Family.DATE, 3),
    TIME(Family.TIME, 3),
    DATETIME(Family.DATETIME, 5),
    TIMESTAMP(Family.TIMESTAMP, 4),
    ENUM(Family.ENUM, 0),
    SET(Family.ENUM, 0),
    JSON(Family.JSON, 4);

    /** Kinds that share a Java representation. SQL NULL is Java {@code null}. */
    public enum Family {
        /** {@code Long}, or {@code BigInteger} only for a value above {@code Long.MAX_VALUE}. */
        INTEGER,
        /** {@code BigDecimal} with the column's scale. */
        DECIMAL,
        /** {@code Float}. */
        FLOAT,
        /** {@code Double}. */
        DOUBLE,
        /** {@code Text}. */
        TEXT,
        /** {@code Binary}. */
        BINARY,
        /** {@code LocalDate}. */
        DATE,
        /** {@code Duration}. */
        TIME,
        /** {@code LocalDateTime}. */
        DATETIME,
        /** {@code Instant}. */
        TIMESTAMP,
        /** {@code EnumValue}. */
        ENUM,
        /** {@code Text} in MySQL's normalized form. */
        JSON
    }

    private final Family family;
    private final int byteWidth;

    TypeKind(Family family, int byteWidth) {
        this.family = family;
        this.byteWidth = byteWidth;
    }

    public Family getFamily() {
        return family;
    }

    /** Returns MySQL's size of a value without fractional seconds or of a large object's length; otherwise 0. */
    public int getByteWidth() {
        return byteWidth;
    }

    public String getSqlName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public boolean isInteger() {
        return family == Family.INTEGER;
    }

    /** Returns whether values are unsigned integers that have their own forms in input, output and strings. */
    public boolean isBitOrYear() {
        return this == BIT || this == YEAR;
    }

    public boolean isExactNumeric() {
        return isInteger() || this == DECIMAL;
    }

    public boolean isFloatingPoint() {
        return this == FLOAT || this == DOUBLE;
    }

    public boolean isNumeric() {
        return isExactNumeric() || isFloatingPoint();
    }

    public boolean isText() {
        return family == Family.TEXT;
    }

    public boolean isBinary() {
        return family == Family.BINARY;
    }

    public boolean isString() {
        return isText() || isBinary();
    }

    public boolean isEnumOrSet() {
        return family == Family.ENUM;
    }

    public boolean isTemporal() {
        return this == DATE || this == TIME || this == DATETIME || this == TIMESTAMP;
    }

    /** Returns whether this is a TEXT type, a BLOB type or JSON. */
    public boolean isLargeObject() {
        return this == JSON || (isString() && byteWidth > 0);
    }
}
