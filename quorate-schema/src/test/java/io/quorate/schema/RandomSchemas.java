package io.quorate.schema;

import static java.util.Objects.requireNonNull;

import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Coercion;
import io.quorate.schema.value.Text;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Generates column types, tables and values, with a bias toward boundaries and collisions. */
public final class RandomSchemas {
    private static final int[] CODE_POINTS =
            "aAbB  \t\0_-01eEéÉßsäöÿ€Ωж中😀".codePoints().toArray();
    private static final List<String> ENUM_LABELS = List.of("a", "b", "c", "1", "2");

    private final Random random;

    public RandomSchemas(Random random) {
        this.random = random;
    }

    public <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    public ColumnType generateType() {
        return generateType(chooseElement(List.of(TypeKind.values())));
    }

    public ColumnType generateIndexableType() {
        return generateTypeMatching(kind -> !kind.isLargeObject());
    }

    /** Returns a type that many values of {@code type} fit, and that is indexable if {@code type} is. */
    public ColumnType generateSimilarType(ColumnType type) {
        TypeKind source = type.kind();
        return generateTypeMatching(kind -> (source.isLargeObject() || !kind.isLargeObject())
                && (kind.getFamily() == source.getFamily()
                        || (kind.isNumeric() && source.isNumeric())
                        || kind == TypeKind.VARCHAR));
    }

    private ColumnType generateTypeMatching(Predicate<TypeKind> predicate) {
        return generateType(
                chooseElement(Arrays.stream(TypeKind.values()).filter(predicate).toList()));
    }

    public ColumnType generateType(TypeKind kind) {
        int stringLength = kind.isLargeObject() ? 0 : chooseElement(List.of(1, 3, 8, 30));
        return switch (kind.getFamily()) {
            case INTEGER ->
                ColumnType.of(kind, kind == TypeKind.BIT ? chooseElement(List.of(1, 9, 64)) : 0, 0)
                        .withUnsigned(kind.isBitOrYear() || random.nextInt(3) == 0);
            case DECIMAL -> {
                int precision = 1 + random.nextInt(random.nextInt(4) == 0 ? 65 : 20);
                yield ColumnType.ofDecimal(
                        precision, random.nextInt(Math.min(precision, random.nextBoolean() ? 3 : 30) + 1));
            }
            case TEXT -> ColumnType.of(kind, stringLength, 0).withCollation(chooseTextCollation());
            case BINARY -> ColumnType.of(kind, stringLength, 0);
            case TIME, DATETIME, TIMESTAMP -> ColumnType.of(kind, 0, chooseElement(List.of(0, 0, 1, 3, 6)));
            case ENUM ->
                new ColumnType(
                        kind,
                        0,
                        0,
                        false,
                        chooseTextCollation(),
                        ENUM_LABELS.subList(random.nextInt(2), random.nextInt(2, 6)));
            case FLOAT, DOUBLE, DATE, JSON -> ColumnType.of(kind);
        };
    }

    public Collation chooseTextCollation() {
        return chooseElement(List.copyOf(EnumSet.complementOf(EnumSet.of(Collation.BINARY))));
    }

    /** Returns a table whose primary key is its first one or two columns, with one secondary index. */
    public TableDefinition generateTable() {
        List<Integer> keyIds = random.nextBoolean() ? List.of(0) : List.of(0, 1);
        List<Column> columns = IntStream.range(0, random.nextInt(3, 8))
                .mapToObj(id -> Column.of(
                        id,
                        "c" + id,
                        id < 3 ? generateIndexableType() : generateType(),
                        !keyIds.contains(id) && random.nextBoolean()))
                .toList();
        List<IndexDefinition> indexes = Stream.of(
                        new IndexDefinition(1, IndexDefinition.PRIMARY_NAME, true, keyIds),
                        new IndexDefinition(
                                2, "k0", random.nextInt(3) == 0, random.nextBoolean() ? List.of(2) : List.of(2, 1)))
                .map(index -> index.withParts(index.columnIds().stream()
                        .map(id -> generateIndexPart(columns.get(id)))
                        .toList()))
                .toList();
        return new TableDefinition(1, "test", "t", columns, indexes, columns.size(), Collation.DEFAULT, "");
    }

    /** Returns a part that is sometimes a prefix and sometimes descending. */
    public IndexPart generateIndexPart(Column column) {
        ColumnType type = column.type();
        boolean isPrefix = type.kind().isString()
                && (type.kind().isLargeObject() || (type.length() > 2 && random.nextInt(3) == 0));
        return new IndexPart(column.id(), isPrefix ? random.nextInt(1, 3) : 0, random.nextInt(4) == 0);
    }

    public Object[] generateRow(TableDefinition table) {
        return table.columns().stream().map(this::generateValue).toArray();
    }

    public @Nullable Object generateValue(Column column) {
        return column.nullable() && random.nextInt(5) == 0 ? null : generateValue(column.type());
    }

    public Object generateValue(ColumnType type) {
        Object value = switch (type.kind().getFamily()) {
            case INTEGER, DECIMAL ->
                type.kind().isBitOrYear() ? (Object) generateBitsOrYear(type) : generateExactNumber(type);
            case FLOAT, DOUBLE ->
                random.nextBoolean()
                        ? chooseElement(List.of(0.0, -0.0, 1.0, -2.5, 0.1))
                        : random.nextGaussian() * Math.pow(10, random.nextInt(-20, 20));
            case TEXT -> Text.of(generateString());
            case BINARY -> new Binary(generateBytes());
            case DATE, DATETIME ->
                LocalDateTime.of(chooseElement(List.of(1000, 1969, 2024, 2024, 9998)), 12, 31, 0, 0)
                        .plus(generateDuration(48));
            case TIMESTAMP ->
                Instant.ofEpochSecond(chooseElement(List.of(86_400, 1_735_603_200, 2_147_000_000)))
                        .plus(generateDuration(48));
            case TIME ->
                generateDuration(random.nextBoolean() ? 838 : 24).multipliedBy(random.nextInt(4) == 0 ? -1 : 1);
            case ENUM ->
                type.kind() == TypeKind.SET
                        ? random.nextLong(1L << type.enumValues().size())
                        : 1L + random.nextInt(type.enumValues().size());
            case JSON ->
                Text.of(chooseElement(List.of("1", "\"é\\n\"", "null", "[1.50,true,{}]", "{\"bb\":1e2,\"c\":[]}")));
        };
        return requireNonNull(Coercion.coerceIgnoringErrors(
                value, Column.of(0, "value", type, false), ZoneOffset.UTC, 0, warning -> {}));
    }

    public String generateString() {
        int length = random.nextInt(random.nextInt(8) == 0 ? 300 : 5);
        int alphabetSize = random.nextBoolean() ? 8 : CODE_POINTS.length;
        return new String(
                random.ints(length, 0, alphabetSize)
                        .map(index -> CODE_POINTS[index])
                        .toArray(),
                0,
                length);
    }

    private byte[] generateBytes() {
        byte[] bytes = new byte[random.nextInt(5)];
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = chooseElement(List.of(0, 1, 2, 3, 0x20, 0x31, 0x61, 0x80, 0xFF))
                    .byteValue();
        }
        return bytes;
    }

    private long generateBitsOrYear(ColumnType type) {
        return type.kind() == TypeKind.BIT
                ? generateExactNumber(type).longValue()
                : chooseElement(List.of(0, 1901, 1999, 2000, 2024, 2155));
    }

    private BigDecimal generateExactNumber(ColumnType type) {
        if (random.nextInt(3) == 0) {
            return BigDecimal.valueOf(random.nextInt(-3, 40));
        }
        int bitCount = random.nextInt(type.getMaxValue().unscaledValue().bitLength() + 3);
        BigInteger magnitude = random.nextBoolean()
                ? new BigInteger(bitCount, random)
                : BigInteger.ONE.shiftLeft(bitCount).add(BigInteger.valueOf(random.nextInt(-1, 2)));
        return new BigDecimal(random.nextInt(3) == 0 ? magnitude.negate() : magnitude, type.scale());
    }

    private Duration generateDuration(int maxHours) {
        return random.nextInt(4) == 0
                ? Duration.ZERO
                : Duration.of(random.nextLong(TimeUnit.HOURS.toMicros(maxHours)), ChronoUnit.MICROS);
    }
}
