package io.quorate.workload.history;

import io.quorate.workload.Findings;

/** P5: a node that cannot reach a majority acknowledges no write and completes no promotion. */
final class MajorityChecker {
    private MajorityChecker() {}

    static void checkHistory(History history, Findings violations) {
        for (History.Minority minority : history.minorities()) {
            if (minority.failoverSucceeded()) {
                violations.add("a failover succeeded in " + minority);
            }
            history.writes().stream()
                    .filter(write -> write.isAcknowledged() && minority.nodes().contains(write.node()))
                    .filter(write -> minority.time().contains(write.time().startNanos())
                            && minority.time().contains(write.time().endNanos()))
                    .forEach(write -> violations.add("%s in %s".formatted(write, minority)));
        }
    }
}
