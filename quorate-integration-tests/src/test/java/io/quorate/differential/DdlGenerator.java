package io.quorate.differential;

import static java.util.stream.Collectors.joining;

import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.ColumnType;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.RandomSchemas;
import io.quorate.schema.RowIdColumn;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.metadata.DefinitionFormatter;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Generates CREATE TABLE and ALTER TABLE statements for the table {@code t}, most of them valid. */
final class DdlGenerator {
    static final String ACTION_SEPARATOR = ",\n";

    private final Random random;
    private final RandomSchemas schemas;
    private int nameCount;

    DdlGenerator(Random random) {
        this.random = random;
        schemas = new RandomSchemas(random);
    }

    String generateCreateTable() {
        TableDefinition table = schemas.generateTable();
        List<Column> columns = new ArrayList<>(table.declaredColumns());
        columns.replaceAll(this::addRandomDefault);
        if (random.nextInt(3) == 0) {
            columns.set(0, Column.of(0, "c0", ColumnType.INT, false).withDefault(new ColumnDefault.AutoIncrement()));
        }
        return DefinitionFormatter.formatTable(table.withColumns(columns), 1, ZoneOffset.UTC)
                .replace(
                        "PRIMARY KEY",
                        switch (random.nextInt(8)) {
                            case 0 -> "KEY";
                            case 1 -> "UNIQUE KEY";
                            default -> "PRIMARY KEY";
                        });
    }

    String generateAlterTable(TableDefinition table) {
        String actions = Stream.generate(() -> generateAction(table))
                .limit(random.nextInt(4) == 0 ? 3 : 1)
                .collect(joining(ACTION_SEPARATOR));
        return "ALTER TABLE t " + actions + (random.nextInt(5) == 0 ? ", ALGORITHM=COPY" : "");
    }

    private String generateAction(TableDefinition table) {
        Column column = schemas.chooseElement(table.declaredColumns());
        List<IndexDefinition> namedIndexes = table.declaredIndexes().stream()
                .filter(candidate -> !candidate.isDeclaredPrimary())
                .toList();
        String index = namedIndexes.isEmpty()
                ? "missing"
                : schemas.chooseElement(namedIndexes).name();
        boolean hasPrimaryKey = table.primaryKey().isDeclaredPrimary();
        Collation collation = schemas.chooseTextCollation();
        String collationClause = "CHARACTER SET %s COLLATE %s"
                .formatted(collation.getCharacterSet().getSqlName(), collation.getSqlName());
        return switch (random.nextInt(22)) {
            case 0, 1, 2 ->
                "ADD COLUMN " + defineColumn(generateName("n"), schemas.generateType(), random.nextBoolean())
                        + generatePosition(table);
            case 3 -> "DROP COLUMN " + column.name();
            case 4 -> "RENAME COLUMN " + column.name() + " TO " + generateName("n");
            case 5 ->
                "CHANGE " + column.name() + " " + defineColumn(generateName("n"), column.type(), random.nextBoolean())
                        + generatePosition(table);
            case 6, 7, 8 ->
                "MODIFY " + defineColumn(column.name(), schemas.generateSimilarType(column.type()), column.nullable());
            case 9 -> "MODIFY " + defineColumn(column.name(), schemas.generateType(), random.nextBoolean());
            case 10 ->
                "ALTER COLUMN " + column.name()
                        + (random.nextInt(3) == 0
                                ? " DROP DEFAULT"
                                : " SET DEFAULT " + SqlLiterals.formatLiteral(schemas.generateValue(column)));
            case 11 -> "ADD KEY " + generateName("k") + " " + generateKeyParts(table);
            case 12 -> "ADD UNIQUE " + generateKeyParts(table);
            case 13 -> "DROP INDEX " + index;
            case 14 -> "RENAME INDEX " + index + " TO " + generateName("k");
            case 15 -> (hasPrimaryKey ? "DROP PRIMARY KEY, " : "") + "ADD PRIMARY KEY " + generateKeyParts(table);
            case 20 -> "DROP PRIMARY KEY";
            case 17 -> "ALTER INDEX " + index + (random.nextBoolean() ? " VISIBLE" : " INVISIBLE");
            case 18 -> "DROP CONSTRAINT " + index;
            case 19 ->
                "MODIFY "
                        + (RowIdColumn.isIn(table)
                                        ? column
                                        : table.getIndexColumns(table.primaryKey())
                                                .getFirst())
                                .name()
                        + " BIGINT AUTO_INCREMENT";
            case 16 -> "CONVERT TO " + collationClause;
            default -> random.nextBoolean() ? "DEFAULT " + collationClause : "COMMENT 'it''s'";
        };
    }

    private String defineColumn(String name, ColumnType type, boolean nullable) {
        return DefinitionFormatter.formatColumn(
                addRandomDefault(Column.of(0, name, type, nullable)), Collation.DEFAULT, ZoneOffset.UTC);
    }

    private Column addRandomDefault(Column column) {
        return column.type().kind().isLargeObject() || random.nextBoolean()
                ? column
                : column.withDefault(new ColumnDefault.Constant(schemas.generateValue(column.type())));
    }

    private String generatePosition(TableDefinition table) {
        return schemas.chooseElement(List.of(
                "",
                "",
                " FIRST",
                " AFTER " + schemas.chooseElement(table.declaredColumns()).name()));
    }

    private String generateKeyParts(TableDefinition table) {
        return Stream.generate(() -> schemas.chooseElement(table.declaredColumns()))
                .limit(random.nextInt(1, 4))
                .distinct()
                .map(column -> column.name()
                        + (random.nextInt(column.type().kind().isString() ? 2 : 20) == 0
                                ? "(" + schemas.chooseElement(List.of(1, 2, 3, 8, 100, 1000)) + ")"
                                : "")
                        + (random.nextInt(4) == 0 ? " DESC" : ""))
                .collect(joining(", ", "(", ")"));
    }

    private String generateName(String prefix) {
        nameCount++;
        return prefix + nameCount;
    }
}
