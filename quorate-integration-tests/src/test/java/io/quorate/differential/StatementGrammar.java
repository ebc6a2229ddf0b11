package io.quorate.differential;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Generates and mutates statements by the rules in {@code grammar.txt}. */
final class StatementGrammar {
    private static final Path RULE_FILE = Path.of("src/test/resources/differential/grammar.txt");
    private static final Pattern REFERENCE = Pattern.compile("\\$(\\w+)(\\??)");

    /** Below this depth only the first alternative of a rule is chosen, which does not recurse. */
    private static final int MAX_DEPTH = 6;

    private final Map<String, List<String>> rules = new LinkedHashMap<>();
    private final List<String> tokens;

    StatementGrammar() throws IOException {
        String text = Files.readString(RULE_FILE).replaceAll("(?m)^#.*\n", "").strip();
        for (String rule : text.split("\n+(?=\\w)", -1)) {
            String[] nameAndBody = rule.split(":\\s+", 2);
            rules.put(nameAndBody[0], List.of(nameAndBody[1].split("; |\n +")));
        }
        tokens = rules.values().stream()
                .flatMap(List::stream)
                .flatMap(alternative -> Stream.of(alternative.split(" ")))
                .filter(token -> !token.contains("$"))
                .toList();
    }

    String generateText(String ruleName, Random random) {
        return expandRule(ruleName, 0, random).replaceAll(" +", " ").strip();
    }

    /** Deletes, repeats, swaps, replaces or inserts one token after the first. */
    String mutateText(String text, Random random) {
        List<String> mutated = new ArrayList<>(List.of(text.split(" ")));
        mutated.add("");
        int index = random.nextInt(1, mutated.size());
        String token = tokens.get(random.nextInt(tokens.size()));
        switch (random.nextInt(5)) {
            case 0 -> mutated.remove(index);
            case 1 -> mutated.add(index, mutated.get(random.nextInt(mutated.size())));
            case 2 -> Collections.swap(mutated, index, Math.max(1, index - 1));
            case 3 -> mutated.set(index, token);
            default -> mutated.add(index, token);
        }
        return String.join(" ", mutated).strip();
    }

    private String expandRule(String name, int depth, Random random) {
        List<String> alternatives = requireNonNull(rules.get(name), name);
        return REFERENCE
                .matcher(alternatives.get(depth > MAX_DEPTH ? 0 : random.nextInt(alternatives.size())))
                .replaceAll(reference -> reference.group(2).isEmpty() || (depth <= MAX_DEPTH && random.nextInt(3) == 0)
                        ? Matcher.quoteReplacement(expandRule(reference.group(1), depth + 1, random))
                        : "");
    }
}
