package io.quorate.node.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.check.CheckPass;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ComparisonRecordTest {
    /** A repair chose n1 at index 100, and a pass has since covered n1 and n2. */
    private static final CheckState STATE = new CheckState(
            new PassProgress(1, new CheckPass(List.of()), 101, Set.of(), Map.of("n1", 101L, "n2", 101L)),
            new OpenFindings(List.of()),
            new CheckState.Reference("n1", 100, null));

    @TempDir
    Path directory;

    @Test
    void requiresAComparisonSinceTheChoiceAndKeepsItUntilTheTablesAreLost() {
        ComparisonRecord record = new ComparisonRecord(directory, 50);
        record.recordComparison(99);
        assertThat(record.confirmCoverage(STATE, "n2")).isFalse();
        assertThat(record.confirmCoverage(STATE, "n3")).isTrue();
        assertThat(record.confirmCoverage(STATE.withReference(null), "n2")).isTrue();

        record.recordComparison(102);
        assertThat(record.confirmCoverage(STATE, "n2")).isTrue();

        assertThat(new ComparisonRecord(directory, 50).confirmCoverage(STATE, "n2"))
                .isTrue();
        assertThat(new ComparisonRecord(directory, 0).confirmCoverage(STATE, "n2"))
                .isFalse();
    }

    @Test
    void acceptsOnlyTheChosenNodeForTablesThatHaveAppliedTheChoice() {
        assertThat(new ComparisonRecord(directory, 0).confirmCoverage(STATE, "n1"))
                .isFalse();
        assertThat(new ComparisonRecord(directory, 105).confirmCoverage(STATE, "n2"))
                .isFalse();
        assertThat(new ComparisonRecord(directory, 105).confirmCoverage(STATE, "n1"))
                .isTrue();
    }
}
