package io.quorate.workload;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** One validity condition of a run, with its measured value and examples of any violations. */
public record Check(String name, boolean passed, double value, String limit, List<String> examples) {
    public static Check requireAtMost(String name, double value, double limit) {
        return new Check(name, value <= limit, value, "at most " + formatNumber(limit), List.of());
    }

    public static Check requireAtLeast(String name, double value, double limit) {
        return new Check(name, value >= limit, value, "at least " + formatNumber(limit), List.of());
    }

    public static Check requireNone(String name, Findings.Summary... findings) {
        long count = Stream.of(findings).mapToLong(Findings.Summary::count).sum();
        return new Check(
                name,
                count == 0,
                (double) count,
                "0",
                Stream.of(findings)
                        .flatMap(summary -> summary.examples().stream())
                        .toList());
    }

    /** Returns this check with a description of its value. */
    public Check withExample(String example) {
        return new Check(name, passed, value, limit, List.of(example));
    }

    public static boolean areAllPassed(List<Check> checks) {
        return checks.stream().allMatch(Check::passed);
    }

    public static String formatTable(List<Check> checks) {
        StringBuilder text = new StringBuilder();
        for (Check check : checks) {
            text.append("  %s  %-44s %12s  (limit: %s)%n"
                    .formatted(check.passed ? "PASS" : "FAIL", check.name, formatNumber(check.value), check.limit));
            check.examples.forEach(example -> text.append("        %s%n".formatted(example)));
        }
        return text.toString();
    }

    private static String formatNumber(double value) {
        return String.format(Locale.ROOT, value == Math.rint(value) ? "%.0f" : "%.3f", value);
    }
}
