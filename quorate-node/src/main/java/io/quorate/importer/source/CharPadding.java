package io.quorate.importer.source;

import static java.util.Objects.requireNonNull;

import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Text;
import org.jspecify.annotations.Nullable;

/**
 * One column of a foreign key. InnoDB stores CHAR(n) with spaces up to n bytes, and its cascades compare and copy those
 * bytes, which shows if the other column is a VARCHAR.
 */
record CharPadding(ColumnType parent, ColumnType child) {
    boolean isMixed() {
        return parent.kind() != child.kind() && (parent.kind() == TypeKind.CHAR || child.kind() == TypeKind.CHAR);
    }

    /** Returns whether the padding decides which rows match. */
    boolean affectsMatching() {
        return isMixed() && !parent.collation().isPadSpace();
    }

    /** Returns whether a cascaded update stores the parent's padding in the child. */
    boolean affectsAssignment() {
        return isMixed() && parent.kind() == TypeKind.CHAR;
    }

    /** Returns whether {@code value} has padding in the CHAR column of a mixed pair, or a form that equals it can have. */
    boolean mayBePadded(@Nullable Object value) {
        return isMixed()
                && value instanceof Text text
                && (!text.isAscii() || text.stripTrailingSpaces().bytes().length < getMaxMatchLength());
    }

    /** A CHAR parent also finds a VARCHAR child with more spaces than its own. */
    private int getMaxMatchLength() {
        if (child.kind() == TypeKind.CHAR) {
            return child.length();
        }
        return affectsMatching() ? Math.max(parent.length(), child.length()) : parent.length();
    }

    /** Returns the value that a child row has if it references the parent's {@code value}. */
    @Nullable
    Object convertToChild(@Nullable Object value) {
        if (!isMixed() || value == null) {
            return value;
        }
        return child.kind() == TypeKind.CHAR ? ((Text) value).stripTrailingSpaces() : padText((Text) value, parent);
    }

    /** Returns what InnoDB compares with the parent's {@code parentValue}, for a child row whose value equals it without padding. */
    Object getComparedValue(Object parentValue, @Nullable Object childValue) {
        // InnoDB ignores the padding of both sides only if the search key, which is the parent's value, is a CHAR.
        return affectsMatching() && child.kind() == TypeKind.CHAR
                ? padText((Text) requireNonNull(childValue), child)
                : parentValue;
    }

    private static Text padText(Text text, ColumnType type) {
        int byteCount = type.collation().getCharacterSet().encodeText(text).length;
        return Text.of(text + " ".repeat(Math.max(0, type.length() - byteCount)));
    }
}
