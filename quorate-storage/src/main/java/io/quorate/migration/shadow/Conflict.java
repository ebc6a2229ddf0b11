package io.quorate.migration.shadow;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.schema.codec.RowDescriptions;

/**
 * A source row that does not fit the target layout.
 *
 * @param row the values of the row's primary key; if that is hidden, "none" and the values of the first columns
 * @param message names the column or index, and the value
 */
public record Conflict(ErrorCode code, String row, String message) {
    static Conflict forUnfitRow(ShadowPlan plan, byte[] sourceRow, SqlException error) {
        return new Conflict(error.getCode(), describeSourceRow(plan, sourceRow), error.getMessage());
    }

    static Conflict forDuplicate(ShadowPlan plan, Part part, String row, String keyValues) {
        String indexName = plan.target().indexes().get(part.indexNumber()).name();
        return new Conflict(
                ErrorCode.DUPLICATE_ENTRY,
                row,
                "Duplicate entry '%s' for key '%s.%s'"
                        .formatted(keyValues, plan.target().name(), indexName));
    }

    static String describeSourceRow(ShadowPlan plan, byte[] sourceRow) {
        return RowDescriptions.describeRow(plan.source(), sourceRow);
    }
}
