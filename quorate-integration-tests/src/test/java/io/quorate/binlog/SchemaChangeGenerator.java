package io.quorate.binlog;

import static java.util.stream.Collectors.joining;

import io.quorate.schema.CheckConstraint;
import io.quorate.schema.Column;
import io.quorate.schema.ForeignKey;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates DDL and writes for a few related tables. Names come from small sets, so statements often reuse them. Many are invalid. */
final class SchemaChangeGenerator {
    static final List<String> TABLE_NAMES = List.of("p", "q", "r", "s");

    private static final List<String> COLUMN_NAMES =
            List.of("a", "b", "c", "d", "B", "Fee", "Tax", "g", "h", "u", "v", "w");
    private static final List<String> INDEX_NAMES = List.of("k1", "k2", "k3", "k4", "a", "b", "fk1");
    private static final List<String> KEY_NAMES = List.of("fk1", "fk2", "fk3", "fk4", "fk5", "fk6");
    private static final List<String> ACTIONS = List.of("RESTRICT", "RESTRICT", "CASCADE", "SET NULL");
    private static final String SHORT_SET = "SET('1','2','3','4','5')";
    private static final String LONG_SET = "SET('1','2','3','4','5','6','7','8','9')";
    private static final List<String> KEY_TYPES = List.of("INT", "INT", "INT", "INT", "VARCHAR(10)", SHORT_SET);
    private static final List<List<String>> SIMILAR_TYPES = List.of(
            List.of("INT", "INT", "BIGINT", "DECIMAL(12,2)", "VARCHAR(10)", "FLOAT"),
            List.of("VARCHAR(10)", "VARCHAR(255)", "CHAR(30)", "VARCHAR(20) COLLATE utf8mb4_bin", "TEXT", "JSON"),
            List.of("DATETIME", "TIMESTAMP", "TIMESTAMP(3)", "DATE", "VARCHAR(30)"),
            List.of(SHORT_SET, LONG_SET));

    /** In Europe/Berlin, the first two are the same local time. */
    private static final List<String> TIMES = List.of(
            "'2024-10-27 00:30:00+00:00'",
            "'2024-10-27 01:30:00+00:00'",
            "'2024-03-31 01:30:00+00:00'",
            "'2024-01-02 23:30:00'",
            "'2024-07-01 12:00:00'");

    private final Random random;

    SchemaChangeGenerator(Random random) {
        this.random = random;
    }

    /** All tables of one sequence should get the same type for their keys. */
    String chooseKeyType() {
        return chooseElement(KEY_TYPES);
    }

    String generateCreateTable(String name, String keyType, List<String> parents) {
        List<String> elements = new ArrayList<>(
                List.of("id " + keyType + " NOT NULL", "u " + keyType, "a " + keyType, "b " + keyType, "c INT"));
        elements.add("Fee " + chooseElement(List.of("TIMESTAMP", "DATETIME", "VARCHAR(255)", "TEXT")));
        elements.add("Tax "
                + chooseElement(List.of("INT AS (c + 1)", "INT AS (c + 1) STORED", "INT DEFAULT (7)", "TIMESTAMP")));
        elements.add(chooseElement(List.of("PRIMARY KEY (id)", "PRIMARY KEY (id)", "PRIMARY KEY (id)", "UNIQUE (id)")));
        elements.add("UNIQUE k1 (u)");
        for (String column : List.of("a", "b")) {
            if (!parents.isEmpty() && random.nextInt(3) > 0) {
                elements.add(formatForeignKey(column, chooseElement(parents), chooseElement(List.of("id", "u"))));
            }
        }
        return "CREATE TABLE %s (%s)%s"
                .formatted(name, String.join(", ", elements), random.nextInt(3) == 0 ? " ROW_FORMAT=COMPACT" : "");
    }

    String generateSchemaChange(List<TableDefinition> tables, String keyType) {
        TableDefinition table = chooseElement(tables);
        List<String> names = tables.stream().map(TableDefinition::name).toList();
        String freeName = chooseUnusedName(TABLE_NAMES, names);
        return switch (random.nextInt(30)) {
            case 0 -> generateCreateTable(freeName, keyType, names);
            case 1 ->
                tables.size() > 2
                        ? "DROP TABLE " + table.name()
                        : "CREATE TABLE %s LIKE %s".formatted(freeName, table.name());
            case 2 -> "RENAME TABLE %s TO %s".formatted(table.name(), freeName);
            case 3 ->
                "RENAME TABLE %1$s TO parked, %2$s TO %3$s, parked TO %4$s"
                        .formatted(
                                table.name(),
                                chooseElement(names),
                                chooseElement(List.of(table.name(), freeName)),
                                chooseElement(names));
            case 4 -> "TRUNCATE " + table.name();
            default ->
                Stream.generate(() -> generateClause(table, tables))
                        .limit(random.nextInt(1, 5))
                        .collect(joining(", ", "ALTER TABLE " + table.name() + " ", ""));
        };
    }

    private String generateClause(TableDefinition table, List<TableDefinition> tables) {
        Column column = chooseElement(table.declaredColumns());
        String name = column.name();
        String newName = random.nextInt(4) == 0
                ? chooseColumnName(table)
                : chooseUnusedName(
                        COLUMN_NAMES, table.columns().stream().map(Column::name).toList());
        List<String> indexes =
                table.declaredIndexes().stream().map(IndexDefinition::name).toList();
        String index = "`" + chooseExistingName(indexes) + "`";
        String newIndex = chooseUnusedName(INDEX_NAMES, indexes);
        return switch (random.nextInt(29)) {
            case 0, 1 ->
                "ADD " + newName + " " + generateDefinition(chooseElement(chooseElement(SIMILAR_TYPES)))
                        + generatePosition(table);
            case 2 -> "ADD " + newName + " " + generateGeneratedColumn(table) + generatePosition(table);
            case 3, 4 -> "DROP COLUMN " + name;
            case 5, 6, 7 -> "RENAME COLUMN %s TO %s".formatted(name, newName);
            case 8 -> "RENAME COLUMN %1$s TO %2$s, RENAME COLUMN %2$s TO %1$s".formatted(name, chooseColumnName(table));
            case 9 -> "RENAME COLUMN %1$s TO %2$s, ADD %1$s INT%3$s".formatted(name, newName, generatePosition(table));
            case 10 -> "DROP COLUMN %1$s, RENAME COLUMN %2$s TO %1$s".formatted(name, chooseColumnName(table));
            case 11 -> "CHANGE %s %s %s%s".formatted(name, newName, formatDefinition(column), generatePosition(table));
            case 12 -> "MODIFY %s %s%s".formatted(name, formatDefinition(column), generatePosition(table));
            case 13, 14 ->
                "MODIFY " + name + " "
                        + (column.isGenerated()
                                ? generateGeneratedColumn(table)
                                : generateDefinition(chooseSimilarType(column)));
            case 15 -> "ALTER %s SET DEFAULT (%s)".formatted(name, generateValue(column));
            case 16, 17 ->
                "ADD %s %s %s"
                        .formatted(chooseElement(List.of("KEY", "KEY", "UNIQUE")), newIndex, generateKeyParts(table));
            case 18 ->
                "DROP KEY " + index
                        + (random.nextBoolean() ? "" : ", ADD KEY " + newIndex + " " + generateKeyParts(table));
            case 19 -> "RENAME INDEX %s TO %s".formatted(index, newIndex);
            case 20, 21 -> {
                TableDefinition parent = chooseElement(tables);
                String referenced = parent.declaredIndexes().isEmpty()
                        ? "id"
                        : parent.getIndexColumns(chooseElement(parent.declaredIndexes()))
                                .getFirst()
                                .name();
                yield "ADD " + formatForeignKey(name, parent.name(), referenced);
            }
            case 22 ->
                "DROP FOREIGN KEY "
                        + chooseExistingName(table.foreignKeys().stream()
                                .map(ForeignKey::name)
                                .toList());
            case 23 ->
                table.checks().isEmpty()
                        ? "ADD CHECK (%s IS NULL OR %s IS NOT NULL)".formatted(name, name)
                        : "DROP CHECK "
                                + chooseExistingName(table.checks().stream()
                                        .map(CheckConstraint::name)
                                        .toList());
            case 24 ->
                table.primaryKey().isDeclaredPrimary()
                        ? "DROP PRIMARY KEY"
                        : "ADD PRIMARY KEY " + generateKeyParts(table);
            case 26, 27 -> generateOperandRename(table, newName);
            case 25 ->
                "RENAME TO "
                        + chooseUnusedName(
                                TABLE_NAMES,
                                tables.stream().map(TableDefinition::name).toList());
            default -> chooseElement(List.of("FORCE", "ALTER INDEX " + index + " INVISIBLE", "COMMENT 'it''s'"));
        };
    }

    /** A column that a generated one reads can be renamed only if that is dropped or restated. */
    private String generateOperandRename(TableDefinition table, String newName) {
        List<Column> generatedColumns =
                table.columns().stream().filter(Column::isGenerated).toList();
        if (generatedColumns.isEmpty()) {
            return "ADD " + newName + " " + generateGeneratedColumn(table);
        }
        Column generated = chooseElement(generatedColumns);
        int operandId = generated.findExpression().orElseThrow().columnIds().getFirst();
        Column operand = table.findColumnById(operandId).orElseThrow();
        return "CHANGE %s %s %s%s, %s"
                .formatted(
                        operand.name(),
                        newName,
                        formatDefinition(operand),
                        generatePosition(table),
                        random.nextBoolean()
                                ? "DROP COLUMN " + generated.name()
                                : "MODIFY %s INT AS (%s IS NULL)%s"
                                        .formatted(generated.name(), newName, generated.isVirtual() ? "" : " STORED"));
    }

    private String formatForeignKey(String column, String parent, String referenced) {
        return "%sFOREIGN KEY (%s) REFERENCES %s (%s) ON DELETE %s"
                .formatted(
                        random.nextBoolean() ? "" : "CONSTRAINT " + chooseElement(KEY_NAMES) + " ",
                        column,
                        parent,
                        referenced,
                        chooseElement(ACTIONS));
    }

    private static String formatDefinition(Column column) {
        String generation = column.findExpression()
                .map(expression -> " AS (%s)%s".formatted(expression.text(), column.isVirtual() ? "" : " STORED"))
                .orElse("");
        return column.type().toSql() + generation + (column.nullable() ? "" : " NOT NULL");
    }

    private String chooseSimilarType(Column column) {
        TypeKind kind = column.type().kind();
        return chooseElement(
                SIMILAR_TYPES.get(kind.isEnumOrSet() ? 3 : kind.isTemporal() ? 2 : kind.isNumeric() ? 0 : 1));
    }

    private String generateDefinition(String type) {
        List<String> defaults = type.matches("(DATE|TIME).*")
                ? List.of("CURRENT_TIMESTAMP", "(NOW())", "(CURDATE())", "('2024-07-01 00:00:00')", TIMES.get(1))
                : List.of("'1'", "('2')", type.equals("FLOAT") ? "99999.99" : "NULL");
        return type + (random.nextBoolean() ? "" : " DEFAULT " + chooseElement(defaults));
    }

    private String generateGeneratedColumn(TableDefinition table) {
        Column operand = chooseElement(table.declaredColumns());
        String definition = operand.type().kind().isInteger() ? "BIGINT AS (%s + 2)" : "INT AS (%s IS NULL)";
        return definition.formatted(operand.name()) + (random.nextBoolean() ? "" : " STORED");
    }

    private String generatePosition(TableDefinition table) {
        return chooseElement(List.of("", " FIRST", " AFTER " + chooseColumnName(table)));
    }

    private String generateKeyParts(TableDefinition table) {
        return Stream.generate(() -> chooseColumnName(table))
                .limit(random.nextInt(1, 3))
                .distinct()
                .collect(joining(", ", "(", ")"));
    }

    String generateInsert(TableDefinition table) {
        List<Column> columns = listAssignableColumns(table);
        return "INSERT IGNORE INTO %s (%s) VALUES %s"
                .formatted(
                        table.name(),
                        columns.stream().map(Column::name).collect(joining(", ")),
                        IntStream.range(0, 4)
                                .mapToObj(_ -> columns.stream()
                                        .map(this::generateValue)
                                        .collect(joining(", ", "(", ")")))
                                .collect(joining(", ")));
    }

    String generateUpdateOrDelete(TableDefinition table) {
        Column column = chooseElement(listAssignableColumns(table));
        return switch (random.nextInt(3)) {
            case 0 -> "DELETE IGNORE FROM %s LIMIT 2".formatted(table.name());
            case 1 ->
                "UPDATE IGNORE %s SET %s = %s LIMIT 2".formatted(table.name(), column.name(), generateValue(column));
            default ->
                column.type().kind().isInteger()
                        ? "UPDATE %1$s SET %2$s = %2$s + 1 ORDER BY %2$s DESC".formatted(table.name(), column.name())
                        : "DELETE IGNORE FROM %s LIMIT 1".formatted(table.name());
        };
    }

    private static List<Column> listAssignableColumns(TableDefinition table) {
        List<Column> columns = table.declaredColumns().stream()
                .filter(column -> !column.isGenerated())
                .toList();
        return columns.isEmpty() ? table.declaredColumns() : columns;
    }

    private String generateValue(Column column) {
        if (column.nullable() && random.nextInt(3) == 0) {
            return "NULL";
        }
        if (column.type().kind().isLargeObject() && random.nextBoolean()) {
            return "'[" + random.nextDouble(-90, 90) + "]'";
        }
        return column.type().kind().isTemporal() ? chooseElement(TIMES) : "'" + random.nextInt(1, 6) + "'";
    }

    private String chooseColumnName(TableDefinition table) {
        return chooseElement(table.declaredColumns()).name();
    }

    private String chooseExistingName(List<String> names) {
        return names.isEmpty() ? "missing" : chooseElement(names);
    }

    private String chooseUnusedName(List<String> names, List<String> usedNames) {
        List<String> unused =
                names.stream().filter(name -> !usedNames.contains(name)).toList();
        return chooseElement(unused.isEmpty() ? names : unused);
    }

    private <T> T chooseElement(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
