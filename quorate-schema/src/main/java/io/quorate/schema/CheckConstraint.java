package io.quorate.schema;

/** A CHECK constraint. If it is {@code enforced}, {@code condition} is true or NULL for every row. */
public record CheckConstraint(String name, StoredExpression condition, boolean enforced) {
    /** Returns the start of the names that unnamed constraints get in the table {@code tableName}. */
    public static String getNamePrefix(String tableName) {
        return tableName + "_chk_";
    }

    public CheckConstraint withName(String newName) {
        return new CheckConstraint(newName, condition, enforced);
    }

    /** As in MySQL, a name that is derived from the table's name changes with it. */
    public CheckConstraint followRename(String oldTableName, String newTableName) {
        return withName(ConstraintNames.replacePrefix(name, getNamePrefix(oldTableName), getNamePrefix(newTableName)));
    }
}
