package io.quorate.language.stored;

import io.quorate.language.parse.StatementParser;
import io.quorate.schema.CheckConstraint;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.StoredExpression;
import io.quorate.schema.TableDefinition;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the meaning of the stored expressions of earlier releases, while new ones follow the group's current rules. */
public final class ExpressionVersions {
    private final TableDefinition target;
    private final Optional<TableDefinition> source;
    private final ConversionVersion version;

    private ExpressionVersions(TableDefinition target, @Nullable TableDefinition source, ConversionVersion version) {
        this.target = target;
        this.source = Optional.ofNullable(source);
        this.version = version;
    }

    /** Returns {@code target} with {@code version} in each expression, except those that it repeats from {@code source}. */
    public static TableDefinition assignVersion(
            TableDefinition target, @Nullable TableDefinition source, ConversionVersion version) {
        ExpressionVersions versions = new ExpressionVersions(target, source, version);
        List<Column> columns =
                target.columns().stream().map(versions::updateColumn).toList();
        return target.withColumns(columns)
                .withChecks(target.checks().stream().map(versions::updateCheck).toList());
    }

    private Column updateColumn(Column column) {
        if (!(column.defaultValue() instanceof ColumnDefault.Generated generated)) {
            return column;
        }
        Stream<StoredExpression> existing =
                source.flatMap(table -> table.findColumnById(column.id())).flatMap(Column::findExpression).stream();
        return column.withDefault(new ColumnDefault.Generated(
                updateExpression(ExpressionOwner.ofColumn(column.name()), generated.expression(), existing),
                generated.stored()));
    }

    private CheckConstraint updateCheck(CheckConstraint check) {
        Stream<StoredExpression> existing =
                source.stream().flatMap(table -> table.checks().stream()).map(CheckConstraint::condition);
        return new CheckConstraint(
                check.name(),
                updateExpression(ExpressionOwner.ofCheck(check.name()), check.condition(), existing),
                check.enforced());
    }

    private StoredExpression updateExpression(
            ExpressionOwner owner, StoredExpression expression, Stream<StoredExpression> existing) {
        ConversionVersion selected = existing.filter(old -> hasSameText(old, expression))
                .map(StoredExpression::version)
                .findFirst()
                .orElse(version);
        return selected == expression.version()
                ? expression
                : owner.resolveExpression(expression.withVersion(selected), target);
    }

    /** Ignores the case of column names, which a rename can change. */
    private static boolean hasSameText(StoredExpression left, StoredExpression right) {
        return left.text().equals(right.text())
                || (left.text().equalsIgnoreCase(right.text())
                        && foldColumnNames(left).equals(foldColumnNames(right)));
    }

    private static String foldColumnNames(StoredExpression expression) {
        return new ExpressionPrinter(name -> name.toLowerCase(Locale.ROOT))
                .printNode(StatementParser.parseExpression(expression.text()));
    }
}
