package io.quorate.node.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.check.CheckPass;
import io.quorate.node.check.ExternalOpenGuard.Response;
import io.quorate.platform.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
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

    private ComparisonRecord createRecord(long appliedIndex) {
        return new ComparisonRecord(() -> directory, appliedIndex, PassProgress.INITIAL);
    }

    @Test
    void acceptsTablesThatStoreTheirCoverageWithoutAFile() {
        ComparisonRecord record = new ComparisonRecord(() -> directory, 105, STATE.progress());
        CheckState laterRepair = new CheckState(
                new PassProgress(2, new CheckPass(List.of()), 201, Set.of(), Map.of("n2", 201L)),
                STATE.openFindings(),
                new CheckState.Reference("n1", 200, null));

        assertThat(record.confirmCoverage(STATE.withReference(new CheckState.Reference("n1", 100, Set.of("n3"))), "n2"))
                .isTrue();
        assertThat(record.confirmCoverage(laterRepair, "n2")).isFalse();
    }

    @Test
    void storesTheComparisonWithThePresentTables() throws IOException {
        Path oldTables = Files.createDirectory(directory.resolve("old"));
        Path newTables = Files.createDirectory(directory.resolve("new"));
        AtomicReference<Path> tables = new AtomicReference<>(oldTables);
        ComparisonRecord record = new ComparisonRecord(tables::get, 50, PassProgress.INITIAL);
        tables.set(newTables);
        record.recordComparison(102);
        record.confirmCoverage(STATE, "n2");

        assertThat(new ComparisonRecord(() -> newTables, 50, PassProgress.INITIAL).confirmCoverage(STATE, "n2"))
                .isTrue();
        assertThat(new ComparisonRecord(() -> oldTables, 50, PassProgress.INITIAL).confirmCoverage(STATE, "n2"))
                .isFalse();
    }

    @Test
    void endsTheSuspensionIfNoComparedVoterCanServe() {
        Response uncompared = new Response(true, -1, false, false);
        Response damaged = new Response(false, -1, false, true);
        Response intact = new Response(false, -1, false, false);

        assertThat(isEveryVoterSuspended(Optional.of(STATE), Map.of("n1", uncompared, "n2", uncompared)))
                .isTrue();
        assertThat(isEveryVoterSuspended(Optional.of(STATE), Map.of("n1", uncompared, "n2", damaged)))
                .isTrue();
        assertThat(isEveryVoterSuspended(Optional.of(STATE), Map.of("n1", intact, "n2", uncompared)))
                .isFalse();
        assertThat(isEveryVoterSuspended(Optional.of(STATE), Map.of("n2", uncompared)))
                .isFalse();
        Optional<CheckState> finishedRepair = Optional.of(STATE.withReference(null));
        assertThat(isEveryVoterSuspended(finishedRepair, Map.of("n1", uncompared, "n2", uncompared)))
                .isTrue();
        assertThat(isEveryVoterSuspended(finishedRepair, Map.of("n1", uncompared, "n2", damaged)))
                .isFalse();
        assertThat(isEveryVoterSuspended(finishedRepair, Map.of("n1", uncompared, "n2", uncompared, "n3", intact)))
                .isFalse();
        assertThat(isEveryVoterSuspended(Optional.empty(), Map.of("n1", uncompared, "n2", uncompared)))
                .isFalse();
        assertThat(isEveryVoterSuspended(Optional.empty(), Map.of("n1", uncompared, "n2", uncompared, "n3", damaged)))
                .isFalse();
    }

    private static boolean isEveryVoterSuspended(Optional<CheckState> state, Map<String, Response> origins) {
        return ExternalOpenGuard.isEveryVoterSuspended(Set.of("n1", "n2", "n3"), state, _ -> origins);
    }

    @Test
    void requiresAComparisonSinceTheChoiceAndKeepsItUntilTheTablesAreLost() {
        ComparisonRecord record = createRecord(50);
        record.recordComparison(99);
        assertThat(record.confirmCoverage(STATE, "n2")).isFalse();
        assertThat(record.confirmCoverage(STATE, "n3")).isTrue();
        assertThat(record.confirmCoverage(STATE.withReference(null), "n2")).isTrue();

        record.recordComparison(102);
        assertThat(record.confirmCoverage(STATE, "n2")).isTrue();

        assertThat(createRecord(50).confirmCoverage(STATE, "n2")).isTrue();
        // Tables that were never flushed start at index 0 after a crash.
        assertThat(createRecord(0).confirmCoverage(STATE, "n2")).isTrue();
        Directories.deleteRecursively(directory);
        assertThat(createRecord(0).confirmCoverage(STATE, "n2")).isFalse();
    }

    @Test
    void acceptsOnlyTheChosenNodeForTablesThatHaveAppliedTheChoice() {
        assertThat(createRecord(0).confirmCoverage(STATE, "n1")).isFalse();
        assertThat(createRecord(105).confirmCoverage(STATE, "n2")).isFalse();
        assertThat(createRecord(105).confirmCoverage(STATE, "n1")).isTrue();
    }
}
