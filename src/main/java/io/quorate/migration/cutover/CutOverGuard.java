package io.quorate.migration.cutover;

import io.quorate.migration.Migration;
import io.quorate.migration.Stage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the cut-overs of different tables from together leaving out a majority, after which no replica could be
 * promoted. A node's own reports cannot: it learns that it was left out only when it applies the cut-over. Not thread-safe.
 */
public final class CutOverGuard {
    private final Supplier<List<Migration>> appliedMigrations;
    private CompletableFuture<?> lastCutOver = CompletableFuture.completedFuture(null);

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
        if (!lastCutOver.isDone()) {
            return "another migration is cutting over";
        }
        List<Migration> migrations = appliedMigrations.get();
        long completeCount = servedIndexes.entrySet().stream()
                .filter(voter -> !leftOutNodes.contains(voter.getKey()))
                .filter(voter -> migrations.stream()
                        .noneMatch(migration -> isLeftOut(voter.getKey(), voter.getValue(), migration)))
                .count();
        return completeCount > servedIndexes.size() / 2 ? null : "ready nodes are still left out of another cut-over";
    }

    /** {@code outcome} completes once the cut-over is applied or abandoned. */
    public void recordStart(List<String> leftOutNodes, CompletableFuture<?> outcome) {
        if (!leftOutNodes.isEmpty()) {
            lastCutOver = outcome;
        }
    }

    private static boolean isLeftOut(String node, long servedIndex, Migration migration) {
        return migration.stage() instanceof Stage.Completed completed
                && servedIndex < completed.logIndex()
                && completed.leftOutNodes().contains(node);
    }
}
