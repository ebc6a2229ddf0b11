package io.quorate.language.stored;

import static java.util.Objects.requireNonNullElse;

import io.quorate.language.expression.Types;
import io.quorate.language.syntax.Node;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.SqlQuoting;
import io.quorate.schema.TypeKind;
import io.quorate.schema.collation.Utf8;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import java.math.BigDecimal;
import java.time.ZoneOffset;

/** Prints the literals of stored expressions, in a form that means the same in every session. */
final class LiteralPrinter {
    private LiteralPrinter() {}

    static String printLiteral(Node.Literal literal) {
        ColumnType type =
                requireNonNullElse(literal.type(), Types.inferLiteralType(literal.value(), Collation.DEFAULT));
        return switch (literal.value()) {
            case null -> "NULL";
            case Long number when literal.isPredicate() -> String.valueOf(number != 0);
            case BigDecimal number -> number.toPlainString();
            case Double number -> {
                String digits = ValueFormat.formatDouble(number);
                yield digits.contains("e") ? digits : digits + "e0";
            }
            case Number number -> number.toString();
            case Text text -> printString(text, type.collation().getCharacterSet());
            case Binary(byte[] bytes)
            when Utf8.isAscii(bytes, 0, bytes.length) -> printString(new Text(bytes), CharacterSet.BINARY);
            case Binary(byte[] bytes) -> (bytes.length > Long.BYTES ? "" : "_binary ") + SqlQuoting.quoteBytes(bytes);
            case Object temporal ->
                "%s'%s'"
                        .formatted(
                                type.kind() == TypeKind.DATETIME ? TypeKind.TIMESTAMP : type.kind(),
                                ValueFormat.format(temporal, type.scale(), ZoneOffset.UTC));
        };
    }

    private static String printString(Text text, CharacterSet characterSet) {
        // In MySQL's SHOW CREATE TABLE, such a literal does not have the bytes of its character set.
        if (!text.isAscii()
                && (characterSet.getMaxBytesPerCharacter() == 1
                        || !Text.of(text.toString()).equals(text))) {
            throw StoredFunctions.createUnsupportedError("a non-ASCII string that is not UTF-8");
        }
        String escaped = text.toString()
                .replace("\\", "\\\\")
                .replace("'", "\\'")
                .replace("\0", "\\0")
                .replace("\n", "\\n")
                .replace("\r", "\\r")
                .replace("\032", "\\Z");
        return "_" + characterSet.getSqlName() + "'" + escaped + "'";
    }
}
