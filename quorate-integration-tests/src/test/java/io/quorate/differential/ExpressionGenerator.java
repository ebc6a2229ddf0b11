package io.quorate.differential;

import static java.util.stream.Collectors.joining;

import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.RandomSchemas;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Generates expressions over one table from templates, in which {@code {x}} stands for an operand of category x. */
record ExpressionGenerator(TableDefinition table, RandomSchemas schemas, Random random) {
    static final char NUMBER = 'n';
    static final char STRING = 's';
    static final char DATE_TIME = 'd';
    static final char TIME = 't';
    static final char PREDICATE = 'p';
    static final char ANY = 'a';

    private static final Pattern OPERAND = Pattern.compile("\\{(.)}");

    private static final Map<Character, List<String>> TEMPLATES = Map.of(
            NUMBER, splitTemplates("""
                    ({n} + {n}); ({n} - {n}); ({n} * {n}); ({n} / {n}); ({n} DIV {n}); ({n} % {n}); (- {n}); ABS({n})
                    SIGN({n}); FLOOR({n}); CEIL({n}); ROUND({n}); ROUND({n}, {i}); TRUNCATE({n}, {i}); SQRT({n})
                    ({n} & {i}); ({n} | {i}); ({n} >> {i}); GREATEST({n}, {n}); LEAST({n}, {n}); COALESCE({n}, {n})
                    IF({p}, {n}, {n}); NULLIF({n}, {n}); CASE WHEN {p} THEN {n} END; CASE WHEN {p} THEN {n} ELSE {n} END; CAST({a} AS SIGNED)
                    CAST({n} AS UNSIGNED); CAST({a} AS DECIMAL(12,3)); CAST({a} AS DOUBLE); LENGTH({s}); CHAR_LENGTH({s})
                    ASCII({s}); CRC32({s}); STRCMP({s}, {s}); LOCATE({s}, {s}); MONTH({d}); DAY({d}); HOUR({t}); MINUTE({d})
                    DAYOFWEEK({d}); DAYOFYEAR({d}); WEEK({d}); TO_DAYS({d}); DATEDIFF({d}, {d}); TIME_TO_SEC({t})
                    TIMESTAMPDIFF({u}, {d}, {d}); UNIX_TIMESTAMP({d}); MOD({n}, {i}); IFNULL({n}, {n}); ({n} ^ {i}); BIT_COUNT({n})
                    BIT_LENGTH({s}); INSTR({s}, {s}); FIELD({s}, {s}, {s}); FIND_IN_SET({s}, 'a,b,A'); WEEKDAY({d}); QUARTER({d})
                    YEARWEEK({d}); SECOND({t}); MICROSECOND({d}); EXTRACT({u} FROM {d})"""),
            STRING, splitTemplates("""
                    CONCAT({s}, {a}); CONCAT_WS('-', {a}, {s}); UPPER({s}); LOWER({s}); LEFT({s}, {i}); RIGHT({s}, {i})
                    SUBSTRING({s}, {i}); SUBSTRING({s}, {i}, {i}); TRIM({s}); LTRIM({s}); RTRIM({s}); REVERSE({s})
                    REPLACE({s}, 'a', {s}); REPEAT({s}, {i}); LPAD({s}, {i}, 'xy'); SUBSTRING_INDEX({s}, 'a', {i}); HEX({s})
                    SHA2({s}, 256); IFNULL({s}, {a}); IF({p}, {s}, {s}); CAST({a} AS CHAR); CAST({s} AS BINARY)
                    CASE {n} WHEN {n} THEN {s} ELSE {s} END; DATE_FORMAT({d}, '%Y-%m-%d %H:%i:%s.%f %a %j')
                    RPAD({s}, {i}, {s}); ELT({i}, {s}, {s}); TO_BASE64({s}); TRIM(LEADING 'a' FROM {s}); NULLIF({s}, {s})
                    DAYNAME({d}); MONTHNAME({d})"""),
            DATE_TIME, splitTemplates("""
                    DATE({d}); LAST_DAY({d}); DATE_ADD({d}, INTERVAL {i} {u}); ({d} - INTERVAL {i} {u}); CAST({d} AS DATE)
                    CAST({d} AS DATETIME(3)); COALESCE({d}, {d}); IF({p}, {d}, {d}); TIMESTAMPADD({u}, {i}, {d}); TIMESTAMP({d})
                    GREATEST({d}, {d}); CONVERT_TZ({d}, '+00:00', '+02:00')"""),
            TIME, splitTemplates("TIME({d}); CAST({t} AS TIME(2)); TIMEDIFF({t}, {t}); IFNULL({t}, {t})"),
            PREDICATE, splitTemplates("""
                    ({n} {c} {n}); ({s} {c} {s}); ({d} {c} {d}); ({t} {c} {t}); ({n} BETWEEN {n} AND {n})
                    ({s} NOT BETWEEN {s} AND {s}); ({n} IN ({n}, {n})); ({s} NOT IN ({s}, {s})); ({s} LIKE {l}); ({a} IS NULL)
                    ({p} AND {p}); ({p} OR {p}); ({p} XOR {p}); (NOT {p}); ({n} IS NOT TRUE)"""));

    /** Categories without operands: small integers, comparison operators, interval units and LIKE patterns. */
    private static final Map<Character, List<String>> TERMINALS = Map.of(
            'i', splitTemplates("-2; -1; 0; 1; 2; 3; 7; 40"),
            'c', splitTemplates("=; <>; <; <=; >; >=; <=>"),
            'u', splitTemplates("MICROSECOND; SECOND; HOUR; DAY; WEEK; MONTH; YEAR"),
            'l', splitTemplates("'a%'; '%b'; '_'; '%e%'; 'A_%'; '%\\_%'; 'a'; '%'"));

    private static List<String> splitTemplates(String text) {
        return List.of(text.split("; |\n"));
    }

    String generateExpression(char category, int depth) {
        if (TERMINALS.containsKey(category)) {
            return schemas.chooseElement(TERMINALS.get(category));
        }
        if (category == ANY) {
            return generateExpression(
                    schemas.chooseElement(List.of(NUMBER, NUMBER, STRING, STRING, DATE_TIME, TIME, PREDICATE)), depth);
        }
        if (depth <= 0) {
            return category == PREDICATE ? "(" + generateColumnPredicate() + ")" : generateOperand(category);
        }
        return OPERAND.matcher(schemas.chooseElement(TEMPLATES.get(category)))
                .replaceAll(operand -> Matcher.quoteReplacement(
                        generateExpression(operand.group(1).charAt(0), depth - random.nextInt(1, 3))));
    }

    /** Returns a comparison of a column with values of its own type, which an index can serve and which cannot fail. */
    String generateColumnPredicate() {
        return generatePredicate(this::generateLiteral);
    }

    /** Like {@link #generateColumnPredicate}, with values of other types and strings that are hard to convert. */
    String generateMixedPredicate() {
        SqlLiterals literals = new SqlLiterals(schemas, random);
        return generatePredicate(type -> SqlLiterals.formatLiteral(literals.generateValue(type)));
    }

    private String generatePredicate(Function<ColumnType, String> literalGenerator) {
        Column column = schemas.chooseElement(
                random.nextBoolean() || table.declaredIndexes().isEmpty()
                        ? table.declaredColumns()
                        : table.getIndexColumns(schemas.chooseElement(table.declaredIndexes())));
        Supplier<String> literals = () -> literalGenerator.apply(column.type());
        return column.name()
                + switch (column.type().kind() == TypeKind.JSON ? 0 : random.nextInt(7)) {
                    case 0 -> random.nextBoolean() ? " IS NULL" : " IS NOT NULL";
                    case 1 -> " BETWEEN " + literals.get() + " AND " + literals.get();
                    // In MySQL, IN with a TIME literal or parameter misses rows that = finds.
                    case 2 -> {
                        String list = Stream.generate(literals).limit(4).collect(joining(", ", " IN (", ")"));
                        yield column.type().kind() == TypeKind.TIME ? list.replaceAll("(TIME )?'", "\"") : list;
                    }
                    default -> " " + generateExpression('c', 0) + " " + literals.get();
                };
    }

    private String generateOperand(char category) {
        Predicate<TypeKind> filter = switch (category) {
            case NUMBER ->
                random.nextInt(12) == 0
                        ? kind -> kind.isText() || kind.isTemporal() || kind.isEnumOrSet()
                        : TypeKind::isNumeric;
            case STRING ->
                random.nextInt(12) == 0
                        ? kind -> kind.isBinary() || kind.isExactNumeric() || kind.isEnumOrSet()
                        : TypeKind::isText;
            default -> kind -> kind.isTemporal() && (kind == TypeKind.TIME) == (category == TIME);
        };
        List<Column> columns = table.declaredColumns().stream()
                .filter(column -> filter.test(column.type().kind()))
                .toList();
        if (!columns.isEmpty() && random.nextInt(4) != 0) {
            return schemas.chooseElement(columns).name();
        }
        return generateLiteral(schemas.generateType(schemas.chooseElement(
                Arrays.stream(TypeKind.values()).filter(filter).toList())));
    }

    private String generateLiteral(ColumnType type) {
        Object value = schemas.generateValue(type);
        return SqlLiterals.formatLiteral(
                type.kind().isTemporal() && random.nextBoolean()
                        ? Text.of(ValueFormat.format(value, type.scale(), ZoneOffset.UTC))
                        : value);
    }
}
