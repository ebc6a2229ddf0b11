package io.quorate.node.sql;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Spreads the connections of routers over the event loops (journal/write-tail.md). One of them can carry a large share of
 * all statements, and cannot move once it has streams. Thread-safe.
 */
final class RouterLoopBalancer {
    /** Counts one connection on its loop. */
    final class Assignment {
        private final String host;
        private final int loopIndex;
        private boolean isReleased;

        private Assignment(String host, int loopIndex) {
            this.host = host;
            this.loopIndex = loopIndex;
        }

        int getLoopIndex() {
            return loopIndex;
        }

        /** Only the first call has an effect. */
        void release() {
            synchronized (RouterLoopBalancer.this) {
                if (!isReleased) {
                    isReleased = true;
                    totalCounts[loopIndex]--;
                    countsByHost.get(loopIndex).computeIfPresent(host, (_, count) -> count == 1 ? null : count - 1);
                }
            }
        }
    }

    private final List<Map<String, Integer>> countsByHost = new ArrayList<>();
    private final int[] totalCounts;

    RouterLoopBalancer(int loopCount) {
        totalCounts = new int[loopCount];
        for (int index = 0; index < loopCount; index++) {
            countsByHost.add(new HashMap<>());
        }
    }

    /**
     * Selects the loop with the fewest connections from {@code host}, because routers differ in their load, and then with
     * the fewest in total. The last such loop wins, because direct sessions use the first ones.
     */
    synchronized Assignment assignLoop(String host) {
        int loopIndex = IntStream.range(0, totalCounts.length)
                .boxed()
                .min(Comparator.<Integer>comparingInt(index -> countsByHost.get(index).getOrDefault(host, 0))
                        .thenComparingInt(index -> totalCounts[index])
                        .thenComparing(Comparator.reverseOrder()))
                .orElseThrow();
        totalCounts[loopIndex]++;
        countsByHost.get(loopIndex).merge(host, 1, Integer::sum);
        return new Assignment(host, loopIndex);
    }
}
