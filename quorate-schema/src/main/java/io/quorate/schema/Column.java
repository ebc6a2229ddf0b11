package io.quorate.schema;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A column of a table.
 *
 * @param id permanent and never reused in the table; also the index of the column's field in an encoded row
 * @param initialValue the value in rows that were written before the column was added
 * @param addedScale the digits by which the scale of a DECIMAL was raised without a rewrite; 0 in any key
 */
public record Column(
        int id,
        String name,
        ColumnType type,
        boolean nullable,
        ColumnDefault defaultValue,
        boolean onUpdateCurrentTimestamp,
        String comment,
        @Nullable Object initialValue,
        int addedScale) {

    /** Creates a column that stores every value at the scale of its type. */
    public Column(
            int id,
            String name,
            ColumnType type,
            boolean nullable,
            ColumnDefault defaultValue,
            boolean onUpdateCurrentTimestamp,
            String comment,
            @Nullable Object initialValue) {
        this(id, name, type, nullable, defaultValue, onUpdateCurrentTimestamp, comment, initialValue, 0);
    }

    /** Returns a column with no default and no other attributes. */
    public static Column of(int id, String name, ColumnType type, boolean nullable) {
        return new Column(id, name, type, nullable, new ColumnDefault.None(), false, "", null);
    }

    public boolean isAutoIncrement() {
        return defaultValue instanceof ColumnDefault.AutoIncrement;
    }

    public boolean isGenerated() {
        return defaultValue instanceof ColumnDefault.Generated;
    }

    public boolean isVirtual() {
        return defaultValue instanceof ColumnDefault.Generated generated && !generated.stored();
    }

    /** Returns the expression of a generated column. */
    public Optional<StoredExpression> findExpression() {
        return defaultValue instanceof ColumnDefault.Generated generated
                ? Optional.of(generated.expression())
                : Optional.empty();
    }

    /** Returns whether this is a {@link RowIdColumn} or a {@link RowNumberColumn}, which clients never see. */
    public boolean isHidden() {
        return name.endsWith(" ");
    }

    /** Returns whether an INSERT may omit the column. */
    public boolean hasDefault() {
        return defaultValue instanceof ColumnDefault.None ? nullable : !(defaultValue instanceof ColumnDefault.Dropped);
    }

    /** Returns whether the column can be added to a table that has rows. */
    public boolean hasValidInitialValue() {
        return nullable || initialValue != null;
    }

    /** Returns the scale of the integers in the column's fields. */
    public int getStoredScale() {
        return type.scale() - addedScale;
    }

    Column withAddedScale(int newAddedScale) {
        return new Column(
                id, name, type, nullable, defaultValue, onUpdateCurrentTimestamp, comment, initialValue, newAddedScale);
    }

    Column withId(int newId) {
        return new Column(
                newId, name, type, nullable, defaultValue, onUpdateCurrentTimestamp, comment, initialValue, addedScale);
    }

    Column withComment(String newComment) {
        return new Column(
                id, name, type, nullable, defaultValue, onUpdateCurrentTimestamp, newComment, initialValue, addedScale);
    }

    public Column withName(String newName) {
        return new Column(
                id, newName, type, nullable, defaultValue, onUpdateCurrentTimestamp, comment, initialValue, addedScale);
    }

    public Column withType(ColumnType newType) {
        return new Column(
                id,
                name,
                newType,
                nullable,
                defaultValue,
                onUpdateCurrentTimestamp,
                comment,
                initialValue,
                newType.equals(type) ? addedScale : 0);
    }

    public Column withNullable(boolean newNullable) {
        return new Column(
                id, name, type, newNullable, defaultValue, onUpdateCurrentTimestamp, comment, initialValue, addedScale);
    }

    public Column withDefault(ColumnDefault newDefault) {
        return new Column(
                id, name, type, nullable, newDefault, onUpdateCurrentTimestamp, comment, initialValue, addedScale);
    }

    public Column withInitialValue(@Nullable Object newValue) {
        return new Column(
                id, name, type, nullable, defaultValue, onUpdateCurrentTimestamp, comment, newValue, addedScale);
    }
}
