package io.quorate.sql.ddl;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.ClientText;
import io.quorate.language.stored.ExpressionOwner;
import io.quorate.language.syntax.Node;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.ColumnType;
import io.quorate.schema.SqlQuoting;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Coercion;
import io.quorate.schema.value.Numbers;
import java.math.BigInteger;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** The operand of DEFAULT, ON UPDATE or GENERATED ALWAYS AS, before it is checked against its column. */
public sealed interface DefaultClause {
    /** Returns the default of {@code column}, or throws error 1067 or 1101 if this clause is invalid for it. */
    ColumnDefault resolveDefault(Column column, ZoneId zone);

    /** Throws error 1101 if the type of {@code column} cannot have a default. */
    static void checkAcceptsDefault(Column column) {
        if (column.type().kind().isLargeObject()) {
            throw new SqlException(
                    ErrorCode.BLOB_CANNOT_HAVE_DEFAULT,
                    "BLOB, TEXT, GEOMETRY or JSON column '" + column.name() + "' can't have a default value");
        }
    }

    private static SqlException createInvalidDefaultError(Column column, @Nullable SqlException cause) {
        String reason = cause == null ? "" : ": " + cause.getMessage();
        return new SqlException(
                ErrorCode.INVALID_DEFAULT, "Invalid default value for '" + column.name() + "'" + reason, cause);
    }

    record CurrentTimestamp(int scale) implements DefaultClause {
        boolean isValidFor(ColumnType type) {
            return (type.kind() == TypeKind.DATETIME || type.kind() == TypeKind.TIMESTAMP) && type.scale() == scale;
        }

        @Override
        public ColumnDefault resolveDefault(Column column, ZoneId zone) {
            if (!isValidFor(column.type())) {
                throw createInvalidDefaultError(column, null);
            }
            return new ColumnDefault.CurrentTimestamp();
        }
    }

    /** A constant in parentheses. MySQL checks it only when an INSERT uses it. */
    record ConstantExpression(String text, @Nullable Object value) implements DefaultClause {
        @Override
        public ColumnDefault resolveDefault(Column column, ZoneId zone) {
            checkAcceptsExpression(column);
            try {
                return new ColumnDefault.ConstantExpression(text, Coercion.coerce(value, column, zone, 0));
            } catch (SqlException e) {
                throw SqlException.unsupported("a default expression that does not fit its column: " + e.getMessage());
            }
        }
    }

    /** The expression of a generated column. {@link GeneratedColumnRules} resolves it once all columns are known. */
    record Generation(Node expression, boolean isVersion2, boolean stored) implements DefaultClause {
        @Override
        public ColumnDefault resolveDefault(Column column, ZoneId zone) {
            return new ColumnDefault.Generated(
                    ExpressionOwner.ofColumn(column.name()).createUnresolved(expression), stored);
        }
    }

    /** A function call in parentheses. */
    record Call(ColumnDefault.Function function, int scale) implements DefaultClause {
        @Override
        public ColumnDefault resolveDefault(Column column, ZoneId zone) {
            checkAcceptsExpression(column);
            return new ColumnDefault.Call(function, scale);
        }
    }

    private static void checkAcceptsExpression(Column column) {
        if (column.isAutoIncrement()) {
            throw createInvalidDefaultError(column, null);
        }
    }

    /** A hexadecimal or bit literal: a number for a numeric column, otherwise a byte string. */
    record HexLiteral(Binary value) implements DefaultClause {
        @Override
        public ColumnDefault resolveDefault(Column column, ZoneId zone) {
            return new Literal(interpretBytes(value, column)).resolveDefault(column, zone);
        }
    }

    /** A latin1 string: {@code byteClause} for a binary or BIT column, otherwise {@code textClause}. */
    record Latin1String(DefaultClause textClause, DefaultClause byteClause) implements DefaultClause {
        @Override
        public ColumnDefault resolveDefault(Column column, ZoneId zone) {
            return (ClientText.storesBytes(column.type()) ? byteClause : textClause).resolveDefault(column, zone);
        }
    }

    /** A {@link HexLiteral} in parentheses. */
    record HexExpression(Binary value) implements DefaultClause {
        @Override
        public ColumnDefault resolveDefault(Column column, ZoneId zone) {
            String text = SqlQuoting.quoteBytes(value.bytes());
            return new ConstantExpression(text, interpretBytes(value, column)).resolveDefault(column, zone);
        }
    }

    private static Object interpretBytes(Binary value, Column column) {
        return column.type().kind().isNumeric() ? Numbers.narrowInteger(new BigInteger(1, value.bytes())) : value;
    }

    record Literal(@Nullable Object value) implements DefaultClause {
        @Override
        public ColumnDefault resolveDefault(Column column, ZoneId zone) {
            if (value != null) {
                checkAcceptsDefault(column);
            }
            if (column.isAutoIncrement()) {
                if (value != null) {
                    throw createInvalidDefaultError(column, null);
                }
                return column.defaultValue();
            }
            try {
                Object coerced = Coercion.coerce(value, column, zone, 0);
                return coerced == null ? new ColumnDefault.None() : new ColumnDefault.Constant(coerced);
            } catch (SqlException e) {
                throw e.getCode() == ErrorCode.NOT_SUPPORTED ? e : createInvalidDefaultError(column, e);
            }
        }
    }
}
