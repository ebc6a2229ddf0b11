package io.quorate.differential;

import static java.util.stream.Collectors.joining;

import io.quorate.schema.Column;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.RandomSchemas;
import io.quorate.schema.RowIdColumn;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Generates queries and writes whose results do not depend on the execution plan. */
final class DataStatementGenerator {
    private final TableDefinition table;
    private final RandomSchemas schemas;
    private final Random random;
    private final SqlLiterals literals;
    private final ExpressionGenerator expressions;

    DataStatementGenerator(TableDefinition table, Random random) {
        this.table = table;
        this.random = random;
        schemas = new RandomSchemas(random);
        literals = new SqlLiterals(schemas, random);
        expressions = new ExpressionGenerator(table, schemas, random);
    }

    String getFullScan() {
        return "SELECT * FROM t ORDER BY " + listKeyColumns();
    }

    String generateQuery() {
        String column = chooseColumn(kind -> !kind.isLargeObject()).orElse(null);
        if (column == null) {
            return getFullScan();
        }
        return switch (random.nextInt(12)) {
            case 0, 1 ->
                "SELECT * FROM t%s WHERE %s ORDER BY %s"
                        .formatted(generateIndexHint(), generateFilter(), listKeyColumns());
            case 2 ->
                "SELECT * FROM t WHERE %s ORDER BY %s %s, %s LIMIT %d, %d"
                        .formatted(
                                generateFilter(),
                                column,
                                random.nextBoolean() ? "ASC" : "DESC",
                                listKeyColumns(),
                                random.nextInt(3),
                                random.nextInt(6));
            case 3 ->
                "SELECT COUNT(*) a, COUNT(%s) b, COUNT(DISTINCT %s) c%s FROM t WHERE %s"
                        .formatted(column, column, generateAggregates(), generateFilter());
            // SQL_BIG_RESULT makes MySQL sort: its hash table separates some strings that its = operator finds equal.
            case 4 ->
                "SELECT SQL_BIG_RESULT COUNT(*) a%s FROM t GROUP BY %s HAVING a > %d ORDER BY %s"
                        .formatted(generateAggregates(), column, random.nextInt(2), column);

            case 5 ->
                chooseColumn(kind -> hasUniqueRepresentation(kind) || kind.isEnumOrSet())
                        .map(this::convertBitToInteger)
                        .map(name -> "SELECT DISTINCT " + name + " FROM t ORDER BY 1 DESC")
                        .orElseGet(this::getFullScan);
            default ->
                "SELECT %s AS e FROM t ORDER BY %s"
                        .formatted(
                                expressions.generateExpression(ExpressionGenerator.ANY, random.nextInt(1, 3)),
                                listKeyColumns());
        };
    }

    /** Compares a column with values of other types. A write would fail on a warning for any row that its plan reads. */
    String generateMixedQuery() {
        return "SELECT * FROM t%s WHERE %s ORDER BY %s"
                .formatted(generateIndexHint(), expressions.generateMixedPredicate(), listKeyColumns());
    }

    String generateWrite() {
        String selection =
                " WHERE %s ORDER BY %s LIMIT %d".formatted(generateFilter(), listKeyColumns(), random.nextInt(1, 4));
        return switch (random.nextInt(8)) {
            case 0 -> "DELETE FROM t" + selection;
            case 1, 2 -> "UPDATE t SET " + generateAssignment(table.declaredColumns()) + selection;
            case 3 -> generateInsert("REPLACE");
            case 4 ->
                generateInsert("INSERT") + " ON DUPLICATE KEY UPDATE " + generateAssignment(table.declaredColumns());
            case 5 -> generateInsert("INSERT IGNORE");
            default -> generateInsert("INSERT");
        };
    }

    String generateInsert(String verb) {
        // InnoDB and Quorate leave different gaps after a failed insert, so AUTO_INCREMENT values are explicit.
        List<Column> columns = table.declaredColumns().stream()
                .filter(column -> column.isAutoIncrement() || random.nextInt(20) != 0)
                .toList();
        String rows = Stream.generate(() -> columns.stream()
                        .map(column -> generateLiteral(column, 20))
                        .collect(joining(", ", "(", ")")))
                .limit(random.nextInt(1, 4))
                .collect(joining(", "));
        return "%s INTO t (%s) VALUES %s"
                .formatted(verb, columns.stream().map(Column::name).collect(joining(", ")), rows);
    }

    private String generateLiteral(Column column, int unusualValueInterval) {
        if (column.isAutoIncrement()) {
            return Integer.toString(random.nextInt(1, 40));
        }
        return random.nextInt(unusualValueInterval) == 0
                ? SqlLiterals.formatLiteral(literals.generateValue(column.type()))
                : literals.generateValidLiteral(column);
    }

    private String generateAssignment(List<Column> candidates) {
        Column column = schemas.chooseElement(candidates);
        TypeKind kind = column.type().kind();
        return column.name() + " = "
                + switch (column.isAutoIncrement() ? -1 : random.nextInt(8)) {
                    case 0 -> "DEFAULT";
                    case 1 -> "NULL";
                    case 2, 3 ->
                        kind.isNumeric()
                                ? column.name() + " + 1"
                                : kind.isString() ? "CONCAT(" + column.name() + ", 'a')" : column.name();
                    default -> generateLiteral(column, 2);
                };
    }

    private String generateFilter() {
        return Stream.generate(expressions::generateColumnPredicate)
                .limit(random.nextInt(1, 3))
                .collect(joining(random.nextBoolean() ? " AND " : " OR "));
    }

    /** In a temporary table, MySQL turns a BIT into an integer. */
    private String convertBitToInteger(String columnName) {
        return getKind(columnName) == TypeKind.BIT ? columnName + " + 0" : columnName;
    }

    private String generateIndexHint() {
        List<IndexDefinition> indexes =
                table.indexes().stream().filter(IndexDefinition::visible).toList();
        return random.nextBoolean() || indexes.isEmpty()
                ? ""
                : " FORCE INDEX (" + schemas.chooseElement(indexes).name() + ")";
    }

    private String generateAggregates() {
        return chooseColumn(TypeKind::isExactNumeric)
                        .map(name -> ", SUM(%s) d, AVG(%s) e".formatted(name, name))
                        .orElse("")
                + chooseColumn(kind -> !kind.isLargeObject())
                        .map(this::formatExtremes)
                        .orElse("");
    }

    /** Either server may return any of several equal values, such as 'a' and 'A', or 0 and -0. */
    private String formatExtremes(String columnName) {
        TypeKind kind = getKind(columnName);
        if (kind.isText()) {
            return ", STRCMP(MIN(%1$s), 'a') f, STRCMP(MAX(%1$s), 'b') g, STRCMP(MIN(%1$s), MAX(%1$s)) h"
                    .formatted(columnName);
        }
        return ", MIN(%1$s)%2$s f, MAX(%1$s)%2$s g".formatted(columnName, kind.isFloatingPoint() ? " + 0" : "");
    }

    private TypeKind getKind(String columnName) {
        return table.declaredColumns()
                .get(table.findColumnPosition(columnName))
                .type()
                .kind();
    }

    /** Returns whether equal values are identical, so that it does not matter which of them a server returns. */
    private static boolean hasUniqueRepresentation(TypeKind kind) {
        return kind.isExactNumeric() || kind.isTemporal() || (kind.isBinary() && !kind.isLargeObject());
    }

    private Optional<String> chooseColumn(Predicate<TypeKind> filter) {
        List<String> names = table.declaredColumns().stream()
                .filter(column -> filter.test(column.type().kind()))
                .map(Column::name)
                .toList();
        return names.isEmpty() ? Optional.empty() : Optional.of(schemas.chooseElement(names));
    }

    /** Returns an order in which only identical values of {@code column} are equal. */
    private static String formatExactOrder(Column column) {
        String digest = "MD5(" + column.name() + ")";
        TypeKind kind = column.type().kind();
        if (hasUniqueRepresentation(kind) || kind.isEnumOrSet()) {
            return column.name();
        }
        return kind.isLargeObject() ? digest : column.name() + ", " + digest;
    }

    /** Returns a total order. Strings with different prefixes can be equal, and their bytes then break the tie. */
    private String listKeyColumns() {
        if (RowIdColumn.isIn(table)) {
            return table.declaredColumns().stream()
                    .map(DataStatementGenerator::formatExactOrder)
                    .collect(joining(", "));
        }
        List<Column> columns = table.getIndexColumns(table.primaryKey());
        Stream<String> tieBreakers = columns.stream()
                .filter(column -> table.primaryKey().hasPrefixPart()
                        && column.type().collation().usesUnicodeAlgorithm())
                .map(column -> "HEX(" + column.name() + ")");
        return Stream.concat(columns.stream().map(Column::name), tieBreakers).collect(joining(", "));
    }
}
