package io.quorate.migration.shadow;

import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates ALTER TABLE statements of every method, whose results {@link ModelTable} can predict. Some are invalid. */
final class RandomAlterations {
    private final Random random;
    private final RandomLayouts layouts;
    private int nameCount;

    RandomAlterations(Random random) {
        this.random = random;
        layouts = new RandomLayouts(random);
    }

    String generateStatement(TableDefinition table) {
        return Stream.generate(() -> generateClause(table))
                .limit(random.nextInt(3) == 0 ? 3 : 1)
                .collect(Collectors.joining(", ", "ALTER TABLE " + table.name() + " ", ""));
    }

    private String generateClause(TableDefinition table) {
        Column column = selectElement(table.declaredColumns());
        IndexDefinition index = selectElement(table.indexes());
        return switch (random.nextInt(16)) {
            case 0, 1 ->
                "ADD COLUMN %s INT NOT NULL DEFAULT %d%s"
                        .formatted(generateName(), ModelTable.ADDED_COLUMN_VALUE, generatePosition());
            case 2 -> "DROP COLUMN " + column.name();
            case 3 -> "RENAME COLUMN " + column.name() + " TO " + generateName();
            case 4 -> "ALTER COLUMN " + column.name() + " SET DEFAULT " + random.nextInt(100);
            case 5 -> formatModification(column, widenType(column.type()));
            case 6, 7 -> formatModification(column, generateTargetType(column.type()));
            case 8, 9 ->
                "ADD %s %s %s"
                        .formatted(random.nextBoolean() ? "KEY" : "UNIQUE KEY", generateName(), generateParts(table));
            case 10 -> "DROP KEY `" + index.name() + "`";
            case 11 -> "RENAME KEY `" + index.name() + "` TO " + generateName();
            case 12 -> "DROP PRIMARY KEY, ADD PRIMARY KEY " + generateParts(table);
            case 13, 14 ->
                table.primaryKey().isDeclaredPrimary() ? "DROP PRIMARY KEY" : "ADD PRIMARY KEY " + generateParts(table);
            default -> "AUTO_INCREMENT = " + random.nextInt(1, 1000);
        };
    }

    /** The model parses no fraction, so a later change could not convert the text of a decimal. */
    private ColumnType generateTargetType(ColumnType source) {
        ColumnType type = layouts.generateTargetType(source);
        return source.scale() > 0 && type.kind().isText() ? generateTargetType(source) : type;
    }

    private ColumnType widenType(ColumnType type) {
        return switch (type.kind()) {
            case SMALLINT, INT -> ColumnType.BIGINT;
            case VARCHAR -> ColumnType.ofVarchar(type.length() + 1, type.collation());
            case ENUM ->
                ColumnType.ofEnum(
                        Stream.concat(type.enumValues().stream(), Stream.of(generateName()))
                                .toList(),
                        type.collation());
            default -> type;
        };
    }

    private String formatModification(Column column, ColumnType type) {
        boolean hasCollation = type.kind().isText() || type.kind() == TypeKind.ENUM;
        return "MODIFY %s %s%s%s%s"
                .formatted(
                        column.name(),
                        type.toSql(),
                        hasCollation ? " COLLATE " + type.collation() : "",
                        random.nextBoolean() ? " NOT NULL" : "",
                        generatePosition());
    }

    private String generateParts(TableDefinition table) {
        return Stream.generate(
                        () -> selectElement(table.declaredColumns()).name() + (random.nextInt(4) == 0 ? " DESC" : ""))
                .limit(1 + random.nextInt(2))
                .collect(Collectors.joining(", ", "(", ")"));
    }

    private String generatePosition() {
        return random.nextBoolean() ? " FIRST" : "";
    }

    private String generateName() {
        return "name" + nameCount++;
    }

    private <T> T selectElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
