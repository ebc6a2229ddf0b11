package io.quorate.workload.table;

/**
 * A kind of layout change: its ALTER TABLE clauses and the layout that must result. Those after {@link #MAIN_JOB} can
 * be applied to one table in this order.
 */
public enum TableChange {
    MAIN_JOB(
            "MODIFY customer_id BIGINT NOT NULL, MODIFY amount DECIMAL(14,4) NOT NULL, "
                    + "ADD COLUMN priority SMALLINT NOT NULL DEFAULT 0, ADD KEY by_status (status, created_at), ALGORITHM=COPY"),
    DROP_INDEX("DROP KEY by_quantity"),
    DROP_COLUMN("DROP COLUMN coupon"),
    REORDER_COLUMNS("MODIFY quantity INT AFTER note"),
    ADD_COLUMN("ADD COLUMN priority SMALLINT NOT NULL DEFAULT 0"),
    WIDEN_INTEGER("MODIFY customer_id BIGINT NOT NULL"),
    CHANGE_SIGNEDNESS("MODIFY customer_id INT UNSIGNED NOT NULL"),
    WIDEN_VARCHAR("MODIFY instructions VARCHAR(1000)"),
    SHORTEN_VARCHAR("MODIFY instructions VARCHAR(210)"),
    CHANGE_PRECISION("MODIFY amount DECIMAL(14,4) NOT NULL"),
    FORBID_NULL("MODIFY quantity INT NOT NULL"),
    CHANGE_DEFAULT("ALTER COLUMN status SET DEFAULT 1"),
    APPEND_ENUM_VALUE("MODIFY channel ENUM('web','shop','phone')"),
    REORDER_ENUM_VALUES("MODIFY channel ENUM('phone','shop','web')"),
    CHANGE_CHARACTER_SET("MODIFY note VARCHAR(16) CHARACTER SET utf8mb4"),
    RENAME_COLUMN("RENAME COLUMN note TO remark"),
    CONVERT_CHARACTER_SET("CONVERT TO CHARACTER SET utf8mb3"),
    CHANGE_COLLATION("MODIFY reference VARCHAR(24) COLLATE utf8mb4_bin NOT NULL"),
    NUMBER_TO_STRING("MODIFY quantity VARCHAR(12)"),
    STRING_TO_NUMBER("MODIFY postal_code INT"),
    WIDEN_PRIMARY_KEY("MODIFY id BIGINT UNSIGNED NOT NULL AUTO_INCREMENT"),
    REPLACE_PRIMARY_KEY(
            "DROP PRIMARY KEY, DROP KEY by_reference, ADD PRIMARY KEY (reference), ADD UNIQUE KEY by_id (id)"),
    ADD_INDEX("ADD KEY by_status (status, created_at)"),
    ADD_UNIQUE_INDEX("ADD UNIQUE KEY by_status_and_reference (status, reference)"),
    ADD_PREFIX_INDEX("ADD KEY by_instructions (instructions(20))"),

    RENAME_INDEX("RENAME KEY by_customer TO by_customer_and_time");

    private final String clauses;

    TableChange(String clauses) {
        this.clauses = clauses;
    }

    public String getStatement() {
        return "ALTER TABLE " + TableLayout.TABLE + " " + clauses;
    }

    public TableLayout applyTo(TableLayout source) {
        return switch (this) {
            case MAIN_JOB ->
                ADD_INDEX.applyTo(ADD_COLUMN.applyTo(CHANGE_PRECISION.applyTo(WIDEN_INTEGER.applyTo(source))));
            case ADD_COLUMN ->
                source.addColumn(new ColumnModel(
                        "priority",
                        "SMALLINT NOT NULL DEFAULT 0",
                        ColumnModel.Role.ADDED,
                        ValueGenerator.ofConstant(0)));
            case DROP_COLUMN -> source.dropColumn("coupon");
            case RENAME_COLUMN -> source.renameColumn("note", "remark");
            case REORDER_COLUMNS -> source.dropColumn("quantity").addColumn(source.getColumn("quantity"));
            case WIDEN_INTEGER -> source.modifyColumn("customer_id", "BIGINT NOT NULL");
            case CHANGE_SIGNEDNESS -> source.modifyColumn("customer_id", "INT UNSIGNED NOT NULL");
            case WIDEN_VARCHAR -> source.modifyColumn("instructions", "VARCHAR(1000)");
            case SHORTEN_VARCHAR -> source.modifyColumn("instructions", "VARCHAR(210)");
            case CHANGE_PRECISION -> source.modifyColumn("amount", "DECIMAL(14,4) NOT NULL");
            case FORBID_NULL -> source.modifyColumn("quantity", "INT NOT NULL");
            case CHANGE_DEFAULT -> source.modifyColumn("status", "TINYINT NOT NULL DEFAULT 1");
            case APPEND_ENUM_VALUE -> source.modifyColumn("channel", "ENUM('web','shop','phone')");
            case REORDER_ENUM_VALUES -> source.modifyColumn("channel", "ENUM('phone','shop','web')");
            case CHANGE_CHARACTER_SET -> source.modifyColumn("note", "VARCHAR(16) CHARACTER SET utf8mb4");
            case CONVERT_CHARACTER_SET -> source;
            case CHANGE_COLLATION -> source.modifyColumn("reference", "VARCHAR(24) COLLATE utf8mb4_bin NOT NULL");
            case NUMBER_TO_STRING -> source.modifyColumn("quantity", "VARCHAR(12)");
            case STRING_TO_NUMBER -> source.modifyColumn("postal_code", "INT");
            case ADD_INDEX -> source.addIndex("by_status", "status", "created_at");
            case ADD_UNIQUE_INDEX -> source.addUniqueIndex("by_status_and_reference", "status", "reference");
            case ADD_PREFIX_INDEX -> source.addIndex("by_instructions", "instructions");
            case DROP_INDEX -> source.dropIndex("by_quantity");
            case RENAME_INDEX ->
                source.dropIndex("by_customer").addIndex("by_customer_and_time", "customer_id", "created_at");
            case WIDEN_PRIMARY_KEY -> source.modifyColumn("id", "BIGINT UNSIGNED NOT NULL AUTO_INCREMENT");
            case REPLACE_PRIMARY_KEY ->
                source.dropIndex("by_reference").replacePrimaryKey("reference").addUniqueIndex("by_id", "id");
        };
    }
}
