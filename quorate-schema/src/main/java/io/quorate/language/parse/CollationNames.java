package io.quorate.language.parse;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.Collation;
import org.jspecify.annotations.Nullable;

/** Reads the names of character sets and collations. */
public final class CollationNames {
    /** What follows the length of a text type. {@code binary} selects the binary collation of the character set. */
    public record TypeSuffix(@Nullable CharacterSet characterSet, boolean binary) {}

    /**
     * MySQL's character sets and the form of their collations' names, to tell an unsupported name from an unknown one.
     */
    private static final String MYSQL_CHARACTER_SETS =
            "(?i)(armscii8|ascii|big5|cp\\d{3,4}|dec8|eucjpms|euckr|gb18030|gb2312|gbk|geostd8|greek|hebrew"
                    + "|hp8|keybcs2|koi8[ru]|latin[1257]|macce|macroman|sjis|swe7|tis620|ucs2|ujis|utf16(le)?|utf32|utf8(mb[34])?)";

    private static final String MYSQL_COLLATIONS = MYSQL_CHARACTER_SETS + "(_\\w+)?_(ci|cs|ks|bin)";

    private CollationNames() {}

    /** Reads CHARACTER SET or one of its synonyms. */
    public static boolean acceptCharacterSetKeyword(TokenCursor cursor) {
        return cursor.acceptKeywords("CHARSET")
                || cursor.acceptKeywords("CHARACTER", "SET")
                || cursor.acceptKeywords("CHAR", "SET");
    }

    public static TypeSuffix readTypeSuffix(TokenCursor cursor) {
        if (cursor.acceptKeywords("BYTE")) {
            return new TypeSuffix(CharacterSet.BINARY, false);
        }
        boolean binary = cursor.acceptKeywords("BINARY");
        cursor.refuseAny("character set ucs2", "UNICODE");
        CharacterSet characterSet = cursor.acceptKeywords("ASCII")
                ? CharacterSet.LATIN1
                : acceptCharacterSetKeyword(cursor) ? readCharacterSet(cursor) : null;
        return new TypeSuffix(characterSet, binary || cursor.acceptKeywords("BINARY"));
    }

    public static Collation readCollation(TokenCursor cursor) {
        String name = cursor.readName("BINARY");
        return Collation.findByName(name)
                .orElseThrow(() -> name.matches(MYSQL_COLLATIONS)
                        ? SqlException.unsupported("collation " + name)
                        : new SqlException(ErrorCode.UNKNOWN_COLLATION, "Unknown collation: '" + name + "'"));
    }

    public static CharacterSet readCharacterSet(TokenCursor cursor) {
        String name = cursor.readName("BINARY");
        return CharacterSet.findByName(name)
                .orElseThrow(() -> name.matches(MYSQL_CHARACTER_SETS)
                        ? SqlException.unsupported("character set " + name)
                        : new SqlException(ErrorCode.UNKNOWN_CHARACTER_SET, "Unknown character set: '" + name + "'"));
    }
}
