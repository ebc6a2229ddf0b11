package io.quorate.replication.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.SeededDefect;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SimulatorTest {
    private static final int MIN_EVENT_COUNT = 300;

    /** The rarest event occurs about 280 times in {@link #SEED_COUNT} seeds, and every protocol change alters the runs. */
    private static final int EXTRA_SEED_COUNT = 750;

    private static final long SEED_COUNT = 3000;
    private static final String PROTOCOL = "io.quorate.replication.protocol.";

    private static final String REPLICA = "io.quorate.node.replica.";

    @Test
    void keepsEveryPromiseAndRecoversInEverySeed() {
        Map<String, Long> coverage = Simulator.runSeeds(0, SEED_COUNT + EXTRA_SEED_COUNT);

        assertThat(List.of(
                        "acknowledged writes",
                        "early acknowledgements",
                        "unknown outcomes",
                        "confirmed reads",
                        "promotions",
                        "snapshots",
                        "transfer progress reports",
                        "cut-overs",
                        "cut-overs during a node's validation",
                        "overtaking changes",
                        "migration rollbacks",
                        "nodes left out of a cut-over",
                        "replacements",
                        "disks with lost state",
                        "undetectable rollbacks"))
                .allSatisfy(name -> assertThat(coverage.get(name)).isGreaterThan(MIN_EVENT_COUNT));
        assertThat(coverage).containsKeys("uses of trust-disk", "rejected writes", "handovers of slow primaries");
    }

    @Test
    void replaysSeedsIdentically() {
        assertThat(Simulator.runSeeds(0, 50)).isEqualTo(Simulator.runSeeds(0, 50));
    }

    static Stream<Named<SeededDefect>> listDefects() {
        return Stream.of(
                createDefect(
                        "an early acknowledgement behind a cut-over",
                        REPLICA + "CommitReplies",
                        "&& awaitingApply.isEmpty() &&",
                        "&&"),
                createDefect(
                        "a step-down acknowledges uncommitted writes",
                        REPLICA + "CommitReplies",
                        "unqueued.getLast().getIndex() > commitIndex",
                        "false"),
                createDefect(
                        "an unknown outcome is reported as a refusal",
                        REPLICA + "CommitReplies",
                        "ErrorCode.OUTCOME_UNKNOWN",
                        "ErrorCode.WRITE_REFUSED"),
                createDefect(
                        "a rejected write is acknowledged",
                        REPLICA + "CommitReplies",
                        "(SqlException error) -> error",
                        "(SqlException error) -> null"),
                createDefect("no visibility barrier", REPLICA + "CommitReplies", "lastAcknowledged = commit;", ""),
                createDefect(
                        "a read that does not wait for apply",
                        REPLICA + "CommitPipeline",
                        "threshold() <= appliedIndex",
                        "threshold() >= 0"),
                createDefect(
                        "a reply that waits for apply after a step-down",
                        REPLICA + "CommitReplies",
                        "failCommits(awaitingApply, cause);",
                        ""),
                createDefect(
                        "apply beyond the commit index",
                        REPLICA + "ApplyFeeder",
                        "Math.min(maxCount, commitTime.lastIndex() - queuedIndex)",
                        "maxCount"),
                createDefect(
                        "promotion by applied index",
                        "io.quorate.replication.message.NodeReport",
                        "basePosition : lastPosition",
                        "basePosition : new LogPosition(lastPosition.epoch(), Math.min(appliedIndex, lastPosition.index()))"),
                createDefect(
                        "acknowledgement before fsync",
                        PROTOCOL + "AppendReceiver",
                        "Math.min(matchIndex, log.getSyncs().getDurableIndex())",
                        "matchIndex"),
                createDefect(
                        "a stale node votes",
                        "io.quorate.replication.TrustState",
                        "case EMPTY, BEHIND_WITNESS, DAMAGED -> STALE;",
                        "case EMPTY -> STALE; case BEHIND_WITNESS, DAMAGED -> this;"),
                createDefect(
                        "an unverified node counts toward a bare majority",
                        "io.quorate.replication.Membership",
                        "voterCount > 1 ? majority + 1 : majority",
                        "majority"),
                createDefect(
                        "an inherited entry commits by itself",
                        PROTOCOL + "PrimaryRole",
                        "if (durableIndex >= startIndex) {",
                        "{"),
                createDefect(
                        "a promise before fsync",
                        PROTOCOL + "Promise",
                        "!replied && node.log.getSyncs().isSynced(syncSequence)",
                        "!replied"),
                createDefect(
                        "a node that awaits a snapshot counts toward a commit",
                        PROTOCOL + "ReplicaRun",
                        "if (!reply.report().isAwaitingSnapshot()) {",
                        "if (true) {"),
                createDefect(
                        "an installed snapshot is not recorded in the log",
                        PROTOCOL + "ReplicationEngine",
                        "node.log.recordTablesAtBase();",
                        ""),
                createDefect(
                        "an earlier readmission verifies a node",
                        PROTOCOL + "LocalTrust",
                        "&& member.nonce() == nonce",
                        ""),
                createDefect(
                        "a cut-over without a ready majority",
                        "io.quorate.migration.cutover.CutOverDecider",
                        "Majority.isReached(count, voters.size())",
                        "count >= voters.size() / 2"),
                createDefect(
                        "a left-out node applies the cut-over",
                        "io.quorate.migration.MigrationStateMachine",
                        "!environment.prepareCutOver(running, index)",
                        "false"),
                createDefect(
                        "a read without confirmation",
                        PROTOCOL + "ReadConfirmer",
                        "ReplicaRun::getRound",
                        "_ -> rounds.getCurrentRound()"),
                createDefect(
                        "no read barrier after a start",
                        PROTOCOL + "NodeContext",
                        "listener.onReadBarrier(index)",
                        "listener.onReadBarrier(0)"),
                createDefect(
                        "two promises for one epoch",
                        PROTOCOL + "ReplicationEngine",
                        "if (epoch > node.getEpoch()) {",
                        "if (epoch > node.getEpoch() || (epoch == node.getEpoch() && role instanceof ReplicaRole)) {"),
                createDefect(
                        "a commit index beyond the matched log",
                        PROTOCOL + "AppendReceiver",
                        "Math.min(append.commitIndex(), matchIndex)",
                        "Math.min(append.commitIndex(), log.getLastIndex())"));
    }

    private static Named<SeededDefect> createDefect(
            String name, String className, String original, String replacement) {
        return Named.of(name, new SeededDefect(className, original, replacement));
    }

    @ParameterizedTest
    @MethodSource("listDefects")
    void reportsViolatedPromiseForSeededDefect(SeededDefect defect, @TempDir Path overlayDirectory) throws Exception {
        try (URLClassLoader loader = defect.createClassLoader(overlayDirectory)) {
            Method search = loader.loadClass(Simulator.class.getName()).getMethod("findViolatedPromise", long.class);

            Optional<?> violation = (Optional<?>) search.invoke(null, 10 * SEED_COUNT);
            assertThat(violation).isPresent();
        }
    }
}
