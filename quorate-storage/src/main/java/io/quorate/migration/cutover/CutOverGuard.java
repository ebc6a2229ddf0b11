package io.quorate.migration.cutover;

import io.quorate.base.Majority;
import io.quorate.migration.Migration;
import io.quorate.migration.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the cut-overs of different tables from together leaving out a majority, after which no replica could be
 * promoted. A node's own reports cannot: it learns that it was left out only when it applies the cut-over. Not thread-safe.
 */
public final class CutOverGuard {
    private record Attempt(List<String> leftOutNodes, CompletableFuture<?> outcome) {}

    private final Supplier<List<Migration>> appliedMigrations;
    private final List<Attempt> openAttempts = new ArrayList<>();

    public CutOverGuard(Supplier<List<Migration>> appliedMigrations) {
        this.appliedMigrations = appliedMigrations;
    }

    /**
     * Returns why a cut-over without {@code leftOutNodes} must wait, or null if it may start.
     *
     * @param servedIndexes the index that each voter is known to serve
     */
    public @Nullable String findWaitReason(List<String> leftOutNodes, Map<String, Long> servedIndexes) {
        if (leftOutNodes.isEmpty()) {
            return null;
        }
        // In this order, a cut-over that is just being applied is in at least one of the two lists.
        openAttempts.removeIf(attempt -> attempt.outcome().isDone());
        List<Migration> migrations = appliedMigrations.get();
        List<String> completeNodes = servedIndexes.entrySet().stream()
                .filter(voter -> !leftOutNodes.contains(voter.getKey()))
                .filter(voter -> migrations.stream()
                        .noneMatch(migration -> isLeftOut(voter.getKey(), voter.getValue(), migration)))
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(ArrayList::new));
        if (!Majority.isReached(completeNodes.size(), servedIndexes.size())) {
            return "ready nodes are still left out of another cut-over";
        }
        openAttempts.forEach(attempt -> completeNodes.removeAll(attempt.leftOutNodes()));
        return Majority.isReached(completeNodes.size(), servedIndexes.size())
                ? null
                : "another migration is cutting over";
    }

    /** {@code outcome} completes once the cut-over is applied or abandoned. */
    public void recordStart(List<String> leftOutNodes, CompletableFuture<?> outcome) {
        if (!leftOutNodes.isEmpty()) {
            openAttempts.add(new Attempt(leftOutNodes, outcome));
        }
    }

    private static boolean isLeftOut(String node, long servedIndex, Migration migration) {
        return migration.stage() instanceof Stage.Completed completed
                && servedIndex < completed.logIndex()
                && completed.leftOutNodes().contains(node);
    }
}
