package io.quorate.sql.stored;

import io.quorate.schema.CheckConstraint;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.StoredExpression;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.parse.StatementParser;
import io.quorate.sql.syntax.Node;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the meaning of the stored expressions of earlier releases, while new ones follow the group's current rules. */
public final class ExpressionVersions {
    /** The operators that fail on a negative result if an operand is unsigned. */
    private static final Set<String> RANGE_CHECKED_OPERATORS = Set.of("+", "-", "*", "DIV");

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

    /** Returns the text for a new definition that accepts the rows of {@code expression}, in which YEAR() may be signed. */
    public static String formatPortableText(StoredExpression expression) {
        if (expression.version().isAtLeast(ConversionVersion.V3)
                || !expression.text().contains("year(")) {
            return expression.text();
        }
        Node syntax = StatementParser.parseExpression(expression.text());
        Set<Node> signedCalls = syntax.listNodes().stream()
                .filter(node -> node instanceof Node.Call call && RANGE_CHECKED_OPERATORS.contains(call.name()))
                .flatMap(ExpressionVersions::listYearCalls)
                .collect(Collectors.toSet());
        return signedCalls.isEmpty()
                ? expression.text()
                : new ExpressionPrinter(UnaryOperator.identity(), signedCalls).printNode(syntax);
    }

    private static Stream<Node> listYearCalls(Node node) {
        if (!(node instanceof Node.Call call)) {
            return Stream.empty();
        }
        return call.name().equals("YEAR")
                ? Stream.of(call)
                : call.arguments().stream().flatMap(ExpressionVersions::listYearCalls);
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
        ConversionVersion selected = existing.filter(old -> old.text().equals(expression.text()))
                .map(StoredExpression::version)
                .findFirst()
                .orElse(version);
        return selected == expression.version()
                ? expression
                : owner.resolveExpression(expression.withVersion(selected), target);
    }
}
