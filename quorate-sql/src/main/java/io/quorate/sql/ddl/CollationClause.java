package io.quorate.sql.ddl;

import static java.util.Objects.requireNonNullElse;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.parse.CollationNames;
import io.quorate.language.parse.TokenCursor;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.Collation;
import org.jspecify.annotations.Nullable;

/** The CHARACTER SET, COLLATE and BINARY attributes of a database, table or column, each of which is optional. */
public record CollationClause(
        @Nullable CharacterSet characterSet, @Nullable Collation collation, boolean binary) {
    static final CollationClause NONE = new CollationClause(null, null, false);

    static CollationClause of(CharacterSet characterSet) {
        return new CollationClause(characterSet, null, false);
    }

    /** Reads a CHARACTER SET or COLLATE attribute, or returns null if neither is next. */
    static @Nullable CollationClause acceptFrom(TokenCursor cursor) {
        boolean isCollation = cursor.acceptKeywords("COLLATE");
        if (!isCollation && !CollationNames.acceptCharacterSetKeyword(cursor)) {
            return null;
        }
        cursor.acceptKeywords("=");
        if (cursor.acceptKeywords("DEFAULT")) {
            throw SqlException.unsupported("DEFAULT as a character set or collation");
        }
        return isCollation
                ? new CollationClause(null, CollationNames.readCollation(cursor), false)
                : of(CollationNames.readCharacterSet(cursor));
    }

    CollationClause mergeWith(CollationClause later) {
        if (collation != null && later.collation != null) {
            collation.getCharacterSet().checkCollation(later.collation);
        }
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
        if (collation != null && characterSet != null) {
            characterSet.checkCollation(collation);
            // BINARY overrides COLLATE only where no character set is named.
            return collation;
        }
        Collation resolved =
                requireNonNullElse(collation, characterSet == null ? inherited : characterSet.getDefaultCollation());
        return binary ? resolved.getCharacterSet().getBinaryCollation() : resolved;
    }

    /** CONVERT TO {@code target} overrides a column's attributes, except for BINARY without a character set. */
    Collation resolveConvertedCollation(Collation target) {
        return binary && characterSet == null ? target.getCharacterSet().getBinaryCollation() : target;
    }
}
