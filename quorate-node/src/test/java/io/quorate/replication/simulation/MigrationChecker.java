package io.quorate.replication.simulation;

import static io.quorate.replication.simulation.SafetyChecker.require;

import io.quorate.migration.Migration;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.Stage;
import io.quorate.replication.Member;
import io.quorate.replication.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks that every node ends each migration in the same way, and that each cut-over was permitted. */
final class MigrationChecker {
    private final SafetyChecker checker;
    private final Map<Long, TableLayout> layoutsByIndex = new HashMap<>();
    private final Map<Long, String> outcomesByBuildId = new HashMap<>();
    private final Map<Long, Set<NodeId>> completeNodesByBuildId = new HashMap<>();
    private final Map<Long, Long> startNanosByAttempt = new HashMap<>();

    MigrationChecker(SafetyChecker checker) {
        this.checker = checker;
    }

    void checkTables(Tables tables) {
        TableLayout expected = layoutsByIndex.putIfAbsent(tables.appliedIndex(), tables.layout());
        require(
                expected == null || expected.equals(tables.layout()),
                "P3: nodes have different layouts at one index",
                tables);
    }

    /** Returns the time since a primary first saw this attempt of {@code migration}. */
    Duration measureElapsedTime(Migration migration, long nowNanos) {
        return Duration.ofNanos(
                nowNanos - startNanosByAttempt.computeIfAbsent(migration.attemptIndex(), _ -> nowNanos));
    }

    void recordCompleteBuild(long buildId, NodeId node) {
        completeNodesByBuildId.computeIfAbsent(buildId, _ -> new HashSet<>()).add(node);
    }

    void checkCutOverDecision(long buildId, List<Member> voters) {
        Set<NodeId> completeNodes = completeNodesByBuildId.getOrDefault(buildId, Set.of());
        long completeCount = voters.stream()
                .filter(voter -> completeNodes.contains(voter.id()))
                .count();
        require(
                completeCount > voters.size() / 2,
                "P4: a cut-over is decided before a majority is ready",
                completeNodes);
    }

    void checkCutOver(Stage.Running stage, SimulatedBuild build, TableLayout layout) {
        long buildId = stage.buildId();
        require(stage.plan().layoutVersion() == layout.version(), "P4: a cut-over undoes an overtaking change", stage);
        if (stage.plan().getMethod() == MigrationPlan.Method.METADATA) {
            checkOutcome(buildId, "overtaking changes");
            return;
        }
        if (stage.plan().getMethod() == MigrationPlan.Method.REWRITE) {
            require(build.isComplete(buildId), "P4: a node cuts over to an incomplete shadow table", build);
        } else if (!build.isComplete(buildId)) {
            checker.countEvent("cut-overs during a node's validation");
        }
        require(!layout.hasConflict(), "P4: a cut-over drops a row that does not fit", buildId);
        checkOutcome(buildId, "cut-overs");
    }

    void checkOutcome(long buildId, String outcome) {
        String previous = outcomesByBuildId.putIfAbsent(buildId, outcome);
        require(
                previous == null || previous.equals(outcome),
                "P4: a migration is both completed and rolled back",
                buildId);
        if (previous == null) {
            checker.countEvent(outcome);
        }
    }
}
