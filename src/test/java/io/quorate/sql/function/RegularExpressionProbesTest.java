package io.quorate.sql.function;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.junit.jupiter.api.Test;

class RegularExpressionProbesTest {
    private static final List<String> TOKENS = List.of("""
            a b a{2} . | | ( ( ( ) ) ) ) ){0,2} (?: (?= (?! (?<= (?<! (?> (?<n> (?i) (?i: * + ? ^ $ \\b \\z \\1 \\k<n>
            [ [^ ] [)|$] []^] [[a](] \\) \\| \\\\ \\Q \\E \\Q|)\\E \\x{61} \\p{L} \\c[
            """.split("\\s+"));
    private static final List<String> CHARACTERS = List.of("a", "a", "b", "A", ")", "|", "]", "^", "=", "?", "(");

    @Test
    void keepsMatchesOfRandomPatterns() {
        Random random = new Random(1);
        int changedPatternCount = 0;
        for (int i = 0; i < 100_000; i++) {
            Pattern pattern;
            try {
                pattern = Pattern.compile(generateText(random, TOKENS));
            } catch (PatternSyntaxException _) {
                continue;
            }
            Pattern probed = RegularExpressionProbes.compilePattern(pattern.pattern(), 0);
            changedPatternCount += probed.pattern().equals(pattern.pattern()) ? 0 : 1;
            for (int j = 0; j < 5; j++) {
                String text = generateText(random, CHARACTERS);
                assertThat(listMatches(probed, text))
                        .as("pattern=%s probed=%s text=%s", pattern, probed, text)
                        .isEqualTo(listMatches(pattern, text));
            }
        }
        assertThat(changedPatternCount).isGreaterThan(2_000);
    }

    private static String generateText(Random random, List<String> parts) {
        return random.ints(random.nextInt(8), 0, parts.size())
                .mapToObj(parts::get)
                .collect(joining());
    }

    private static List<String> listMatches(Pattern pattern, String text) {
        return pattern.matcher(text)
                .results()
                .map(match -> match.start() + "-" + match.end())
                .toList();
    }
}
