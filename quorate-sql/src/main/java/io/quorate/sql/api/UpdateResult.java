package io.quorate.sql.api;

/** The result of a statement without a result set; {@code info} is MySQL's summary text, or empty. */
public record UpdateResult(long affectedRows, long insertId, String info) {
    public static final UpdateResult EMPTY = new UpdateResult(0, 0, "");

    public static String formatUpdateSummary(long matchedCount, long changedCount, int warningCount) {
        return "Rows matched: " + matchedCount + "  Changed: " + changedCount + "  Warnings: " + warningCount;
    }

    /** Returns the summary of an INSERT or an ALTER TABLE. */
    public static String formatRecordSummary(long recordCount, long duplicateCount, int warningCount) {
        return "Records: " + recordCount + "  Duplicates: " + duplicateCount + "  Warnings: " + warningCount;
    }
}
