package io.quorate.schema;

import java.util.function.ToIntFunction;

/** Raises the scale of DECIMAL columns outside keys without a rewrite (journal/decimal-scale.md). */
public final class InstantScaleChange {
    private InstantScaleChange() {}

    /**
     * Returns the target of {@code change} with the {@link Column#addedScale} that keeps the stored fields valid, or with
     * none if the rows are rewritten anyway.
     *
     * @param mayRaiseScale false below group version 4
     */
    public static TableDefinition planColumns(TableChange change, boolean forceRewrite, boolean mayRaiseScale) {
        TableDefinition instant = assignAddedScales(change, column -> {
            int raise = column.target().type().scale() - column.source().type().scale();
            return isPossible(column, change.target()) && (mayRaiseScale || raise == 0)
                    ? column.source().addedScale() + raise
                    : 0;
        });
        boolean isRewritten = forceRewrite
                || new RowValidation(new TableChange(change.source(), instant))
                        .findCopyReason()
                        .isPresent();
        return isRewritten ? assignAddedScales(change, _ -> 0) : instant;
    }

    /** Keys copy their fields from the row, and so need every value at one scale. */
    static boolean isPossible(ColumnChange column, TableDefinition target) {
        ColumnType from = column.source().type();
        ColumnType to = column.target().type();
        return from.kind() == TypeKind.DECIMAL
                && to.kind() == TypeKind.DECIMAL
                && to.scale() >= from.scale()
                && !column.target().isGenerated()
                && target.indexes().stream()
                        .noneMatch(index ->
                                index.columnIds().contains(column.target().id()));
    }

    private static TableDefinition assignAddedScales(TableChange change, ToIntFunction<ColumnChange> selector) {
        return change.target()
                .withColumns(change.target().columns().stream()
                        .map(column -> change.findColumnChange(column.id())
                                .map(existing -> assignAddedScale(existing, selector.applyAsInt(existing)))
                                .orElse(column))
                        .toList());
    }

    private static Column assignAddedScale(ColumnChange column, int addedScale) {
        return addedScale == column.target().addedScale()
                ? column.target()
                : new ColumnChange(column.source(), column.target().withAddedScale(addedScale)).inheritInitialValue();
    }
}
