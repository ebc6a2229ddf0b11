package io.quorate.migration.shadow;

import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.IndexPart;
import io.quorate.schema.RowValidation;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates tables, and changes to them that build at least one index. */
final class RandomLayouts {
    private static final int COLUMN_COUNT = 5;
    private static final long FIRST_TARGET_KEYSPACE_ID = 100;

    /** Omits the last digit of the longest values that {@link RandomWriter} writes. */
    private static final int PREFIX_LENGTH = 27;

    private static final List<ColumnType> TYPES = List.of(
            ColumnType.of(TypeKind.SMALLINT),
            ColumnType.INT,
            ColumnType.BIGINT,
            ColumnType.INT.withUnsigned(true),
            ColumnType.ofDecimal(12, 0),
            ColumnType.ofDecimal(14, 2),
            ColumnType.of(TypeKind.CHAR, 40, 0).withCollation(Collation.LATIN1_SWEDISH_CI),
            ColumnType.ofVarchar(4, Collation.UTF8MB4_BIN),
            ColumnType.ofVarchar(40, Collation.UTF8MB4_BIN),
            ColumnType.ofVarchar(40, Collation.UTF8MB4_0900_AI_CI));

    private final Random random;

    RandomLayouts(Random random) {
        this.random = random;
    }

    TableDefinition generateSource() {
        List<Column> columns = IntStream.range(0, COLUMN_COUNT)
                .mapToObj(id ->
                        Column.of(id, "c" + id, random.nextInt(8) == 0 ? generateEnumType() : generateType(), id >= 3))
                .toList();
        List<IndexDefinition> indexes = new ArrayList<>(List.of(generatePrimaryKey(columns)));
        for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
            indexes.add(generateIndex("old" + remaining, random.nextBoolean(), columns));
        }
        return new TableDefinition(
                0, TestNode.DATABASE, "t", columns, indexes, COLUMN_COUNT, Collation.UTF8MB4_BIN, "");
    }

    TableDefinition generateTarget(TableDefinition source) {
        List<Column> columns = new ArrayList<>(source.columns());
        List<IndexDefinition> indexes = new ArrayList<>(source.indexes());
        boolean rewrites = random.nextInt(5) > 0;
        if (rewrites) {
            columns.replaceAll(
                    column -> random.nextInt(3) == 0 ? column.withType(generateTargetType(column.type())) : column);
            columns.replaceAll(column -> random.nextInt(6) == 0 ? column.withNullable(false) : column);
            if (random.nextInt(3) == 0) {
                indexes.set(0, generatePrimaryKey(columns));
            }
        }
        if (random.nextBoolean()) {
            int droppedId = columns.removeLast().id();
            indexes.removeIf(index -> index.columnIds().contains(droppedId));
        }
        if (random.nextBoolean()) {
            Column added = Column.of(COLUMN_COUNT, "added", ColumnType.INT, false)
                    .withInitialValue(ModelTable.ADDED_COLUMN_VALUE);
            columns.add(random.nextInt(columns.size() + 1), added);
        }
        if (!rewrites || random.nextBoolean()) {
            indexes.add(generateIndex("new", random.nextBoolean(), columns));
        }
        indexes.replaceAll(index -> removeInvalidPrefixes(index, columns));
        TableDefinition target = new TableChange(
                        source,
                        source.withIndexes(List.of(source.primaryKey()))
                                .withColumns(columns)
                                .withIndexes(indexes))
                .planTarget(rewrites);
        return target.indexes().stream().anyMatch(index -> index.keyspaceId() == IndexDefinition.UNASSIGNED)
                ? target.assignKeyspaceIds(new AtomicLong(FIRST_TARGET_KEYSPACE_ID)::getAndIncrement)
                : generateTarget(source);
    }

    /** Returns a target that keeps the rows of {@code source} but not each of their values, and may have a new index. */
    TableDefinition generateValidatedTarget(TableDefinition source, boolean buildsIndex) {
        return Stream.generate(() -> new RowValidation(new TableChange(source, generateTarget(source))).planTarget())
                .flatMap(Optional::stream)
                .filter(target -> buildsIndex
                        == target.indexes().stream()
                                .anyMatch(index -> index.keyspaceId() == IndexDefinition.UNASSIGNED))
                .findFirst()
                .orElseThrow()
                .assignKeyspaceIds(new AtomicLong(FIRST_TARGET_KEYSPACE_ID)::getAndIncrement);
    }

    private ColumnType generateType() {
        return TYPES.get(random.nextInt(TYPES.size()));
    }

    /** The model does not convert between ENUM indexes and numbers. */
    ColumnType generateTargetType(ColumnType source) {
        ColumnType type = generateType();
        return source.kind() == TypeKind.ENUM && type.kind().isNumeric() ? generateEnumType() : type;
    }

    /** Returns an ENUM of most of the labels that {@link RandomWriter} writes, in a random order. */
    private ColumnType generateEnumType() {
        List<String> labels = new ArrayList<>(
                IntStream.range(0, 1000).mapToObj(number -> "k" + number).toList());
        Collections.shuffle(labels, random);
        return ColumnType.ofEnum(labels.subList(0, 990), Collation.UTF8MB4_BIN);
    }

    private IndexDefinition generatePrimaryKey(List<Column> columns) {
        return generateIndex(IndexDefinition.PRIMARY_NAME, true, columns.subList(0, 3));
    }

    private IndexDefinition generateIndex(String name, boolean unique, List<Column> columns) {
        List<Integer> ids = new ArrayList<>(columns.stream().map(Column::id).toList());
        Collections.shuffle(ids, random);
        List<IndexPart> parts = ids.subList(0, 1 + random.nextInt(2)).stream()
                .map(id -> new IndexPart(id, random.nextInt(4) == 0 ? PREFIX_LENGTH : 0, random.nextInt(4) == 0))
                .toList();
        return removeInvalidPrefixes(
                new IndexDefinition(IndexDefinition.UNASSIGNED, name, unique, parts, true, ""), columns);
    }

    private static IndexDefinition removeInvalidPrefixes(IndexDefinition index, List<Column> columns) {
        List<Integer> longTextIds = columns.stream()
                .filter(column -> column.type().kind().isText() && column.type().length() > PREFIX_LENGTH)
                .map(Column::id)
                .toList();
        return index.withParts(index.parts().stream()
                .map(part -> longTextIds.contains(part.columnId())
                        ? part
                        : new IndexPart(part.columnId(), 0, part.descending()))
                .toList());
    }
}
