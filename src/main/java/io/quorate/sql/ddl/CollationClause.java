package io.quorate.sql.ddl;

import static java.util.Objects.requireNonNullElse;

import io.quorate.schema.CharacterSet;
import io.quorate.schema.Collation;
import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import io.quorate.sql.parse.TokenCursor;
import org.jspecify.annotations.Nullable;

/** The CHARACTER SET, COLLATE and BINARY attributes of a database, table or column, each of which is optional. */
public record CollationClause(
        @Nullable CharacterSet characterSet, @Nullable Collation collation, boolean binary) {
    static final CollationClause NONE = new CollationClause(null, null, false);
    static final CollationClause BINARY_ATTRIBUTE = new CollationClause(null, null, true);

    /**
     * MySQL's character sets and the form of their collations' names, to tell an unsupported name from an unknown one.
     */
    private static final String MYSQL_CHARACTER_SETS =
            "(?i)(armscii8|ascii|big5|cp\\d{3,4}|dec8|eucjpms|euckr|gb18030|gb2312|gbk|geostd8|greek|hebrew"
                    + "|hp8|keybcs2|koi8[ru]|latin[1257]|macce|macroman|sjis|swe7|tis620|ucs2|ujis|utf16(le)?|utf32|utf8(mb[34])?)";

    private static final String MYSQL_COLLATIONS = MYSQL_CHARACTER_SETS + "(_\\w+)?_(ci|cs|ks|bin)";

    static CollationClause of(CharacterSet characterSet) {
        return new CollationClause(characterSet, null, false);
    }

    /** Reads a CHARACTER SET or COLLATE attribute, or returns null if neither is next. */
    static @Nullable CollationClause acceptFrom(TokenCursor cursor) {
        boolean isCollation = cursor.acceptKeywords("COLLATE");
        if (!isCollation
                && !cursor.acceptKeywords("CHARSET")
                && !cursor.acceptKeywords("CHARACTER", "SET")
                && !cursor.acceptKeywords("CHAR", "SET")) {
            return null;
        }
        cursor.acceptKeywords("=");
        if (cursor.acceptKeywords("DEFAULT")) {
            throw SqlException.unsupported("DEFAULT as a character set or collation");
        }
        String name = cursor.readName();
        return isCollation ? new CollationClause(null, getCollation(name), false) : of(getCharacterSet(name));
    }

    private static Collation getCollation(String name) {
        return Collation.findByName(name)
                .orElseThrow(() -> name.matches(MYSQL_COLLATIONS)
                        ? SqlException.unsupported("collation " + name)
                        : new SqlException(ErrorCode.UNKNOWN_COLLATION, "Unknown collation: '" + name + "'"));
    }

    private static CharacterSet getCharacterSet(String name) {
        return CharacterSet.findByName(name)
                .orElseThrow(() -> name.matches(MYSQL_CHARACTER_SETS)
                        ? SqlException.unsupported("character set " + name)
                        : new SqlException(ErrorCode.UNKNOWN_CHARACTER_SET, "Unknown character set: '" + name + "'"));
    }

    CollationClause mergeWith(CollationClause later) {
        if (characterSet != null && later.characterSet != null && characterSet != later.characterSet) {
            throw new SqlException(
                    ErrorCode.CONFLICTING_DECLARATIONS,
                    "Conflicting declarations: 'CHARACTER SET %s' and 'CHARACTER SET %s'"
                            .formatted(characterSet.getSqlName(), later.characterSet.getSqlName()));
        }
        return new CollationClause(
                later.characterSet != null ? later.characterSet : characterSet,
                later.collation != null ? later.collation : collation,
                binary || later.binary);
    }

    Collation resolveCollation(Collation inherited) {
        if (collation != null && characterSet != null && collation.getCharacterSet() != characterSet) {
            throw new SqlException(
                    ErrorCode.COLLATION_CHARACTER_SET_MISMATCH,
                    "COLLATION '%s' is not valid for CHARACTER SET '%s'"
                            .formatted(collation.getSqlName(), characterSet.getSqlName()));
        }
        Collation resolved =
                requireNonNullElse(collation, characterSet == null ? inherited : characterSet.getDefaultCollation());
        return binary
                ? Collation.findByName(resolved.getCharacterSet().getSqlName() + "_bin")
                        .orElse(Collation.BINARY)
                : resolved;
    }
}
