package io.quorate.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The counts and differences of one differential test. Thread-safe. */
final class ComparisonReport {
    private static final int PRINTED_REFUSAL_COUNT = 20;

    /** A part of the message of each error 1235 that the generators are known to cause. */
    private static final List<String> UNSUPPORTED_FEATURES = readUnsupportedFeatures();

    private final List<String> differences = new ArrayList<>();
    private final Map<Exemption, Integer> exemptionCounts = new EnumMap<>(Exemption.class);
    private final Map<String, Integer> refusalCounts = new HashMap<>();
    private int matchCount;

    private static List<String> readUnsupportedFeatures() {
        try {
            return Files.readAllLines(Path.of("src/test/resources/differential/unsupported.txt"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    synchronized void addMatch() {
        matchCount++;
    }

    synchronized void addExemption(Exemption exemption) {
        exemptionCounts.merge(exemption, 1, Integer::sum);
    }

    /** Counts an error 1235 with {@code message}. */
    synchronized void addRefusal(String message) {
        addExemption(
                UNSUPPORTED_FEATURES.stream().anyMatch(message::contains)
                        ? Exemption.UNSUPPORTED
                        : Exemption.UNLISTED_UNSUPPORTED);
        refusalCounts.merge(message, 1, Integer::sum);
    }

    /** Also prints {@code description}, so that a long run shows it at once. */
    synchronized void addDifference(String description) {
        differences.add(description);
        System.out.println(description);
    }

    /** Prints the counts, and fails if there is a difference or an exemption is too frequent. */
    synchronized void assertAgreement() {
        int statementCount = matchCount
                + differences.size()
                + exemptionCounts.values().stream().mapToInt(Integer::intValue).sum();
        System.out.printf(
                "compared=%d matches=%d differences=%d exemptions=%s%n",
                statementCount, matchCount, differences.size(), exemptionCounts);
        refusalCounts.entrySet().stream()
                .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
                .limit(PRINTED_REFUSAL_COUNT)
                .forEach(refusal -> System.out.printf("refused=%d %s%n", refusal.getValue(), refusal.getKey()));
        assertThat(differences)
                .withFailMessage(
                        () -> differences.size() + " differences, of which the first is " + differences.getFirst())
                .isEmpty();
        assertThat(matchCount).isPositive();
        assertThat(refusalCounts.values().stream()
                                .mapToDouble(Integer::doubleValue)
                                .sum()
                        / statementCount)
                .as("fraction of listed and unlisted errors 1235")
                .isLessThanOrEqualTo(Exemption.UNSUPPORTED.maxFraction);
        exemptionCounts.forEach((exemption, count) -> assertThat((double) count / statementCount)
                .as("fraction of %s", exemption)
                .isLessThanOrEqualTo(exemption.maxFraction));
    }
}
