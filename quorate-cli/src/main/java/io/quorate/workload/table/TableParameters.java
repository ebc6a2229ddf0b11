package io.quorate.workload.table;

/** The inputs from which any process derives the same {@link TableModel}. */
public record TableParameters(TableShape shape, TableChange change, int rowCount, long seed) {
    public TableModel createModel() {
        return new TableModel(shape, change, rowCount, seed);
    }
}
