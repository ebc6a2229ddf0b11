package io.quorate.differential;

import io.quorate.schema.SqlQuoting;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares random regular expressions on random subjects, and each character class on many code points. */
final class RegularExpressionRun {
    private static final int PATTERNS_PER_SEED = 100;
    private static final int SUBJECT_COUNT = 100;
    private static final List<String> COLLATIONS = List.of("utf8mb4_0900_ai_ci", "utf8mb4_bin");
    private static final List<String> CHARACTERS = splitCharacters("aaaabbbAB1_ -&]^.:éÉkKıIσςΣ😀𐐀𐐨\n\n\r\013\205");

    /** Matches with these can get error 1235, so only some seeds have them. */
    private static final List<String> RARE_CHARACTERS = splitCharacters("ßẞsSſİiﬁf" + Character.toString(0x301));

    private static final List<String> CLASSES = splitWords("""
            \\d \\D \\s \\S \\w \\W [:alpha:] [:^alpha:] [:alnum:] [:digit:] [:xdigit:] [:space:] [:blank:] [:cntrl:] [:punct:]""");
    private static final List<String> RANGES = splitWords("a-b A-Z 0-9 à-ÿ Α-Ω K-a !-/ ς-σ ℀-⅏");
    private static final List<String> QUANTIFIERS = splitWords("* + ? {2} {0} {0,2} {1,} {2,3}");
    private static final List<String> ASSERTIONS = splitWords("^ ^ $ $ \\b \\B \\A \\z");
    private static final List<String> MUTATIONS =
            splitWords("[ ] ( ) { } - - & ^ $ * + ? \\ | : , (?i) \\1 \\Q \\p{L}");

    private final ServerPair servers;
    private Random random = new Random(0);
    private List<String> characters = CHARACTERS;

    RegularExpressionRun(Connection quorate, Connection mysql, ComparisonReport report) {
        servers = new ServerPair(quorate, mysql, "regular_expressions", report);
        compareStatement("CREATE TABLE t (id INT PRIMARY KEY, subject VARCHAR(20))");
    }

    /** The ranges have the same properties in Unicode 15.1 and 16, the versions of the reference server and of Java. */
    void compareCharacters() {
        int[] codePoints = Stream.of(
                        IntStream.range(0, 0x360),
                        IntStream.range(0x370, 0x530),
                        IntStream.range(0x1E00, 0x20B0),
                        IntStream.range(0x2100, 0x2180),
                        IntStream.range(0x3000, 0x3100),
                        IntStream.range(0xFF00, 0xFFF0),
                        IntStream.range(0x10400, 0x10450))
                .flatMapToInt(range -> range)
                .toArray();
        storeSubjects(Arrays.stream(codePoints).mapToObj(Character::toString).toList());
        for (String collation : COLLATIONS) {
            Stream.concat(CLASSES.stream(), RANGES.stream())
                    .forEach(members -> comparePattern("[" + members + "]", collation));
            Stream.of(".", "^$").forEach(pattern -> comparePattern(pattern, collation));
        }
        Stream.of("[[:upper:]]", "[[:lower:]]").forEach(pattern -> comparePattern(pattern, COLLATIONS.getLast()));
        for (int index = 0x80; index < codePoints.length; index += 16) {
            comparePattern("[%c-%c]".formatted(codePoints[index], codePoints[index + 15]), COLLATIONS.getFirst());
        }
    }

    void compareRandomPatterns(long seed) {
        random = Seeds.createRandom(seed);
        boolean hasRareCharacters = seed % 20 == 0;
        characters = hasRareCharacters ? RARE_CHARACTERS : CHARACTERS;
        for (int i = 0; i < PATTERNS_PER_SEED; i++) {
            if (i == 0 || hasRareCharacters) {
                storeSubjects(Stream.generate(() -> repeatPart(0, 6, () -> chooseElement(characters)))
                        .limit(hasRareCharacters ? 2 : SUBJECT_COUNT)
                        .toList());
            }
            List<String> pattern = new ArrayList<>(splitCharacters(generateSequence(2, true)));
            if (random.nextInt(40) == 0) {
                pattern.add(random.nextInt(pattern.size() + 1), chooseElement(MUTATIONS));
            }
            comparePattern(String.join("", pattern), chooseElement(COLLATIONS));
        }
    }

    private String generateSequence(int depth, boolean mayRepeat) {
        return repeatPart(depth == 2 ? 1 : 0, 4, () -> switch (random.nextInt(depth == 0 ? 10 : 12)) {
            case 0, 1 -> chooseElement(ASSERTIONS);
            case 2 -> depth == 2 ? "" : "|";
            case 10 -> chooseElement(List.of("(?=", "(?!")) + generateSequence(depth - 1, mayRepeat) + ")";
            case 11 -> chooseElement(List.of("(?<=", "(?<!")) + generateSequence(depth - 1, false) + ")";
            default -> {
                String operand = generateOperand(depth, mayRepeat);
                yield !mayRepeat || random.nextInt(operand.endsWith(")") ? 12 : 3) != 0
                        ? operand
                        : operand
                                + chooseElement(QUANTIFIERS)
                                + (!operand.endsWith(")") && random.nextInt(3) == 0 ? "?" : "");
            }
        });
    }

    private String generateOperand(int depth, boolean mayRepeat) {
        return switch (random.nextInt(depth == 0 ? 6 : 8)) {
            case 0 -> ".";
            case 1 -> chooseElement(CLASSES).replaceFirst("\\[.*", "[$0]");
            case 2 ->
                chooseElement(List.of("[", "[", "[^", "[]", "[-", "[^-"))
                        + repeatPart(
                                1,
                                3,
                                () -> random.nextBoolean()
                                        ? generateLiteral()
                                        : chooseElement(random.nextBoolean() ? CLASSES : RANGES))
                        + chooseElement(List.of("]", "]", "-]"));
            case 6, 7 -> chooseElement(List.of("(", "(?:")) + generateSequence(depth - 1, mayRepeat) + ")";
            default -> generateLiteral();
        };
    }

    private String generateLiteral() {
        return chooseElement(characters).replaceFirst("[-\\]^.:]", "\\\\$0");
    }

    private String repeatPart(int minCount, int maxCount, Supplier<String> generator) {
        return Stream.generate(generator)
                .limit(random.nextInt(minCount, maxCount + 1))
                .collect(Collectors.joining());
    }

    private String chooseElement(List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private void storeSubjects(List<String> subjects) {
        compareStatement("DELETE FROM t");
        compareStatement(IntStream.range(0, subjects.size())
                .mapToObj(id -> "(%d, %s)".formatted(id, SqlQuoting.quoteString(subjects.get(id))))
                .collect(Collectors.joining(", ", "INSERT INTO t VALUES ", "")));
    }

    private void comparePattern(String pattern, String collation) {
        compareStatement("SELECT subject COLLATE %s REGEXP %s AS e FROM t ORDER BY id"
                .formatted(collation, SqlQuoting.quoteString(pattern)));
    }

    private void compareStatement(String sql) {
        servers.compareStatement(sql, false, "regular expressions");
    }

    private static List<String> splitCharacters(String text) {
        return text.codePoints().mapToObj(Character::toString).toList();
    }

    private static List<String> splitWords(String text) {
        return List.of(text.split(" "));
    }
}
