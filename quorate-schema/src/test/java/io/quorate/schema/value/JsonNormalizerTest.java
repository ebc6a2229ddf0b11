package io.quorate.schema.value;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.RowMemory;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAccumulator;
import org.junit.jupiter.api.Test;

class JsonNormalizerTest {
    private static final String[] STRINGS = {"", "a", "b", "ab", "é", "\"", "\\", "\n", "\1", "😀", "zz", "\177"};

    private record Document(String input, String expected) {}

    private final Random random = new Random(1);

    @Test
    void sortsAndDeduplicatesTheKeysOfNestedObjects() {
        for (int count = 0; count < 3000; count++) {
            Document document = generateDocument(0);

            assertThat(JsonText.normalizeDocument(document.input(), "a test")).hasToString(document.expected());
        }
    }

    @Test
    void escapesOnlyQuotesBackslashesAndControlCharacters() {
        assertThat(JsonText.quoteString("é\"\\\b\f\n\r\t\37/😀"))
                .isEqualTo("\"é\\\"\\\\\\b\\f\\n\\r\\t\\" + "u001f/😀\"");
    }

    @Test
    void reservesTheMemoryOfAGrowingResult() {
        LongAccumulator reservedBytes = new LongAccumulator(Math::max, 0);
        try (RowMemory.Scope _ = RowMemory.openScope(reservedBytes::accumulate)) {
            Text result = JsonText.normalizeDocument("[" + "1e14,".repeat(10_000) + "0]", "a test");

            assertThat(reservedBytes.get()).isEqualTo(result.bytes().length).isGreaterThan(150_000);
        }
    }

    private Document generateDocument(int depth) {
        int kind = random.nextInt(depth < 4 ? 4 : 2);
        if (kind < 2) {
            String scalar = kind == 0 ? Integer.toString(random.nextInt()) : JsonText.quoteString(generateString());
            return new Document(scalar, scalar);
        }
        boolean isObject = kind == 2;
        StringJoiner input = new StringJoiner(",", isObject ? "{" : "[", isObject ? "}" : "]");
        StringJoiner expected = new StringJoiner(", ", isObject ? "{" : "[", isObject ? "}" : "]");
        Map<String, String> members = new TreeMap<>(JsonText.KEY_ORDER);
        for (int count = random.nextInt(7); count > 0; count--) {
            Document value = generateDocument(depth + 1);
            String key = generateString();
            input.add((isObject ? JsonText.quoteString(key) + ":" : "") + value.input());
            if (isObject) {
                members.put(key, JsonText.quoteString(key) + ": " + value.expected());
            } else {
                expected.add(value.expected());
            }
        }
        members.values().forEach(expected::add);
        return new Document(input.toString(), expected.toString());
    }

    private String generateString() {
        return STRINGS[random.nextInt(STRINGS.length)];
    }
}
