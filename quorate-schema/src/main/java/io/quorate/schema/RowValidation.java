package io.quorate.schema;

import static io.quorate.schema.SqlQuoting.quoteIdentifier;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;

import io.quorate.base.SqlException;
import io.quorate.schema.value.ColumnConversion;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Decides whether {@code change} needs only a check of the stored rows, and no copy (journal/validation.md). */
public record RowValidation(TableChange change) {
    /** Returns the clause after which a row that fits has other bytes or another primary key, with the reason. */
    public Optional<String> findCopyReason() {
        TableDefinition source = change.source();
        // A rewrite converts these columns too, but they have not caused it.
        Map<Boolean, List<String>> conversionsByInstant = change.listColumnChanges()
                .filter(column -> !column.hasSameEncoding())
                .collect(partitioningBy(
                        column -> InstantScaleChange.isPossible(column, change.target()),
                        mapping(RowValidation::describeConversion, toList())));
        Stream<String> keyChange = change.getPrimaryKeyEffect() == KeyEffect.SAME_BYTES
                ? Stream.empty()
                : Stream.of("PRIMARY KEY: the rows are stored under another key");
        Stream<String> generatedColumns = change.findChangedExpressions().generatedColumns().stream()
                .map(column -> "%s %s: the generated values must be computed"
                        .formatted(
                                source.findColumnById(column.id()).isPresent() ? "MODIFY" : "ADD",
                                quoteIdentifier(column.name())));
        Stream<String> addedColumns = change.listColumnsWithoutValue()
                .map(column ->
                        "ADD %s: it has no value for the existing rows".formatted(quoteIdentifier(column.name())));

        return Stream.of(
                        conversionsByInstant.getOrDefault(false, List.of()).stream(),
                        keyChange,
                        generatedColumns,
                        addedColumns,
                        conversionsByInstant.getOrDefault(true, List.of()).stream())
                .flatMap(reasons -> reasons)
                .findFirst();
    }

    private static String describeConversion(ColumnChange column) {
        String name = quoteIdentifier(column.target().name());
        ColumnType from = column.source().type();
        ColumnType to = column.target().type();
        return from.equals(to)
                ? "KEY (%s): the column's scale was raised without a copy, and a key needs one scale".formatted(name)
                : "MODIFY %s %s: the values of %s must be converted".formatted(name, to.toSql(), from.toSql());
    }

    /**
     * Returns a {@linkplain TableChange#planTarget planned target} that keeps the source's rows, if the change would
     * rewrite them only to find those that do not fit.
     */
    public Optional<TableDefinition> planTarget() {
        if (!change.requiresRewrite() || findCopyReason().isPresent()) {
            return Optional.empty();
        }

        // A stored row that ends early still needs the initial values. If one does not fit, neither does that row.
        TableDefinition target = change.target()
                .withColumns(change.target().columns().stream()
                        .map(column -> change.findColumnChange(column.id())
                                .map(ColumnChange::copyInitialValue)
                                .orElse(column))
                        .toList());
        return Optional.of(new TableChange(change.source(), target).reuseIndexes(_ -> true));
    }

    /** Returns whether every row of the source fits the target as it is, also if validations lie between the two. */
    public boolean isUnnecessary() {
        return !change.requiresRewrite()
                && change.target().columns().stream()
                        .filter(column ->
                                change.source().findColumnById(column.id()).isEmpty())
                        .allMatch(RowValidation::acceptsInitialValue);
    }

    /** A validation can narrow a number or a string so that it excludes the initial value; see {@link #planTarget}. */
    private static boolean acceptsInitialValue(Column column) {
        ColumnType type = column.type();
        if (!type.kind().isNumeric() && !type.kind().isString()) {
            return true;
        }

        try {
            ColumnConversion.convertValue(
                    column.initialValue(), type, column, ZoneOffset.UTC, ConversionVersion.LATEST);
            return true;
        } catch (SqlException _) {
            return false;
        }
    }
}
