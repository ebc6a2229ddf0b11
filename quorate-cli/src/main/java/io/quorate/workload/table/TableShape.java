package io.quorate.workload.table;

import io.quorate.workload.table.ColumnModel.Role;
import java.util.List;

/** The main job's table and its variants. */
public enum TableShape {
    /** The main job's table, about 200 bytes a row. */
    ORDERS,
    /** The same columns and indexes with short strings, about 40 bytes a row. */
    NARROW,
    /** A case-insensitive string as the primary key. */
    STRING_KEY,
    /** Two case-insensitive strings as the primary key. */
    COMPOSITE_KEY,
    /** Five secondary indexes, so six after the main job's change. */
    SIX_INDEXES,
    /** Rows from 1 KB to 1 MB, about 6 KB on average. */
    LARGE_ROWS,
    /** An INT primary key and the additional columns that some kinds of {@link TableChange} need. */
    EXTENDED;

    private static final int ROWS_PER_CUSTOMER = 10;

    public TableLayout createLayout(int rowCount) {
        TableLayout orders = createOrdersLayout(rowCount);
        return switch (this) {
            case ORDERS -> orders;
            case NARROW ->
                orders.modifyColumn("instructions", "VARCHAR(255)", ValueGenerator.ofText(0, 2))
                        .modifyColumn("reference", "VARCHAR(24) NOT NULL", ValueGenerator.ofText(3, 3));
            case STRING_KEY -> orders.dropColumn("id").dropIndex("by_reference").replacePrimaryKey("reference");
            case COMPOSITE_KEY ->
                orders.dropColumn("id")
                        .addColumn(new ColumnModel(
                                "region",
                                "VARCHAR(16) NOT NULL",
                                Role.IMMUTABLE,
                                ValueGenerator.ofChoices(
                                        "Zürich", "amsterdam", "São Paulo", "OSLO", "Montréal", "tokyo")))
                        .replacePrimaryKey("region", "reference");
            case SIX_INDEXES ->
                orders.addIndex("by_time", "created_at")
                        .addIndex("by_customer_status", "customer_id", "status")
                        .addIndex("by_status_reference", "status", "reference");
            case LARGE_ROWS ->
                orders.modifyColumn("instructions", "MEDIUMTEXT", ValueGenerator.ofSkewedText(1024, 1_048_000));
            case EXTENDED ->
                orders.modifyColumn("id", "INT NOT NULL AUTO_INCREMENT")
                        .addColumn(new ColumnModel("quantity", "INT", Role.IMMUTABLE, ValueGenerator.ofIntegers(1000)))
                        .addIndex("by_quantity", "quantity")
                        .addColumn(new ColumnModel("coupon", "SMALLINT", Role.LOADED, ValueGenerator.ofIntegers(30)))
                        .addColumn(new ColumnModel(
                                "postal_code", "VARCHAR(12)", Role.LOADED, ValueGenerator.ofIntegers(100_000)))
                        .addColumn(new ColumnModel(
                                "channel", "ENUM('web','shop')", Role.LOADED, ValueGenerator.ofChoices("web", "shop")))
                        .addColumn(new ColumnModel(
                                "note", "VARCHAR(16) CHARACTER SET latin1", Role.LOADED, ValueGenerator.ofText(0, 8)));
        };
    }

    private static TableLayout createOrdersLayout(int rowCount) {
        int customerCount = Math.max(1, rowCount / ROWS_PER_CUSTOMER);
        List<ColumnModel> columns = List.of(
                new ColumnModel("id", "BIGINT NOT NULL AUTO_INCREMENT", Role.ID, ValueGenerator.ofConstant(0)),
                new ColumnModel("customer_id", "INT NOT NULL", Role.INDEXED, ValueGenerator.ofIntegers(customerCount)),
                new ColumnModel("status", "TINYINT NOT NULL", Role.INDEXED, ValueGenerator.ofIntegers(8)),
                new ColumnModel("amount", "DECIMAL(10,2) NOT NULL", Role.UNINDEXED, ValueGenerator.ofAmounts()),
                new ColumnModel("revision", "INT NOT NULL", Role.REVISION, ValueGenerator.ofConstant(0)),
                new ColumnModel("created_at", "DATETIME(3) NOT NULL", Role.INDEXED, ValueGenerator.ofDateTimes()),
                new ColumnModel("reference", "VARCHAR(24) NOT NULL", Role.REFERENCE, ValueGenerator.ofText(16, 16)),
                new ColumnModel(
                        "instructions",
                        "VARCHAR(255)",
                        Role.UNINDEXED,
                        ValueGenerator.ofText(104, 204).withNulls(50)));
        return new TableLayout(columns, List.of("id"), List.of())
                .addIndex("by_customer", "customer_id", "created_at")
                .addUniqueIndex("by_reference", "reference");
    }
}
