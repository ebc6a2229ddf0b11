package io.quorate.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.Names;
import io.quorate.cluster.local.LaunchOptions;
import io.quorate.testing.SeededDefect;
import io.quorate.workload.client.WriteOutcome;
import io.quorate.workload.faults.Fault;
import io.quorate.workload.faults.FaultBench;
import io.quorate.workload.faults.FaultReport;
import io.quorate.workload.faults.FaultSettings;
import io.quorate.workload.faults.MigrationScenario;
import io.quorate.workload.group.TemporaryGroup;
import io.quorate.workload.history.Promise;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the fault benchmark on the product, and on nodes that are patched with a defect which it must detect. */
class FaultBenchIT {
    /** Without this, a group that another defect has made lose committed entries can stop before the history is complete. */
    private static final SeededDefect IGNORE_LOST_COMMITS =
            new SeededDefect("io.quorate.replication.message.NodeReport", "Math.max(commitIndex, appliedIndex)", "0");

    @TempDir
    private Path directory;

    @Test
    void keepsEveryPromiseUnderEveryFault() {
        FaultReport report = runBench(
                TestGroups.startGroup(
                        directory, LaunchOptions.forTemporaryCluster().withExtraJvmOptions(FaultBench.NODE_OPTIONS)),
                createSettings(
                        Fault.values().length, 75, List.of(Fault.values()), List.of(MigrationScenario.values())));

        assertThat(report.checks()).hasSizeGreaterThan(Promise.values().length).allMatch(Check::passed);
        assertThat(report.writes()).containsKeys(WriteOutcome.values());
        assertThat(report.primaryReads()).isPositive();
        assertThat(report.indexAudits()).isPositive();
    }

    @Test
    void checksHistoryAndReportsNodeThatExitsBeforeTheFinalReads() {
        try (TemporaryGroup group = TestGroups.startGroup(directory, LaunchOptions.forTemporaryCluster())) {
            FaultReport report = FaultBench.runWithExternalFaults(
                    group,
                    new FaultSettings(2000, 450, 450, 1, 0, 0, List.of(), List.of(), null, System.err::println),
                    () -> {
                        group.getFaultInjector().killNode("g1-n3");
                        return true;
                    });

            assertThat(report.checks())
                    .hasSizeGreaterThan(Promise.values().length)
                    .filteredOn(check -> !check.passed())
                    .singleElement()
                    .asString()
                    .contains("recovery_after_faults", "node g1-n3 exited");
        }
    }

    @Test
    void detectsDroppedTombstone() throws IOException {
        SeededDefect defect = new SeededDefect(
                "io.quorate.migration.shadow.ChangeRecorder",
                "oldEntries.deleteEntry(part.number(), keyspaces.getKeyspace(part), batch);",
                "");

        assertDetected(defect, Fault.KILL_REPLICA, Promise.P4_MIGRATION_KEEPS_EVERY_ROW);
    }

    @Test
    void detectsBuildThatFailsVerificationAndIsRepeated() throws IOException {
        SeededDefect defect = new SeededDefect(
                "io.quorate.store.bulk.FileIngester",
                "if (remaining.isEmpty()) {",
                "if (remaining.isEmpty() || System.setProperty(\"has.lost.file\", \"true\") == null) {");

        assertThat(listFailedChecks(List.of(defect), createSettings(0, 0, List.of(), List.of())))
                .containsExactly("node_verification");
    }

    @Test
    void detectsIndexEntryWithoutRow() throws IOException {
        SeededDefect defect =
                new SeededDefect("io.quorate.store.TableWriter", "if (oldKey.length() > 0) {", "if (false) {");

        assertThat(listFailedChecks(List.of(defect), createSettings(Fault.PAUSE_REPLICA)))
                .contains("group_check");
    }

    @Test
    void detectsPauseThatIsAcknowledgedWithoutEffect() throws IOException {
        SeededDefect defect = new SeededDefect(
                "io.quorate.migration.Controls",
                "case PAUSE -> new Controls(true,",
                "case PAUSE -> new Controls(false,");

        assertDetected(
                List.of(defect),
                createSettings(
                        4, 0, List.of(Fault.KILL_PRIMARY_AFTER_PAUSE), List.of(MigrationScenario.DUPLICATE_WITH_WAIT)),
                Promise.P4_MIGRATION_KEEPS_EVERY_ROW);
    }

    @Test
    void detectsTwoStepTableSwap() throws IOException {
        SeededDefect defect =
                new SeededDefect("io.quorate.store.Applier", "editor.replaceTable(target, autoIncrement);", """
                editor.replaceTable(getCatalog().findTable(target.id()).withName(target.database(), "old"), autoIncrement);
                getTables().commitCatalog(editor, batch);
                writeBatch();
                java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);
                editor = getTables().editCatalog(groupVersion);
                editor.replaceTable(target, autoIncrement);
                """);

        assertDetected(defect, Fault.PAUSE_REPLICA, Promise.P3_ONE_LAYOUT_PER_READ);
    }

    @Test
    void detectsPromotionThatCountsRestoredMachine() throws IOException {
        SeededDefect defect = new SeededDefect(
                "io.quorate.replication.Membership", "voterCount > 1 ? majority + 1 : majority", "majority");

        assertDetected(
                List.of(defect, IGNORE_LOST_COMMITS),
                createSettings(Fault.RESTORED_MACHINE_IN_MAJORITY),
                Promise.P1_ACKNOWLEDGED_WRITES_SURVIVE,
                Promise.P5_REFUSAL_WITHOUT_MAJORITY);
    }

    @Test
    void detectsCommitByMinority() throws IOException {
        SeededDefect defect = new SeededDefect(
                "io.quorate.replication.Membership", "verifiedCount >= majority", "verifiedCount >= 2");

        assertDetected(
                List.of(defect, IGNORE_LOST_COMMITS),
                createSettings(Fault.ISOLATE_PRIMARY_WITH_REPLICA),
                Promise.P2_SINGLE_PRIMARY,
                Promise.P5_REFUSAL_WITHOUT_MAJORITY,
                Promise.LINEARIZABLE_PRIMARY);
    }

    @Test
    void detectsPartiallyAppliedTransaction() throws IOException {
        SeededDefect defect = new SeededDefect(
                "io.quorate.store.Tables", "while (body.hasRemaining()) {", "if (body.hasRemaining()) {");

        assertDetected(defect, Fault.PAUSE_REPLICA, Promise.ATOMIC_TRANSACTIONS);
    }

    @Test
    void detectsReadsBeforeRestartedNodeHasCaughtUp() throws IOException {
        SeededDefect defect =
                new SeededDefect("io.quorate.node.replica.ReadGate", "return hasAppliedBarrier && (", "return (");

        assertDetected(defect, Fault.OLD_DISK_IN_MAJORITY, Promise.MONOTONIC_REPLICA_READS);
    }

    @Test
    void detectsStatementsThatMissAnAcknowledgedWriteWhichIsNotYetApplied() throws IOException {
        SeededDefect slowApply = new SeededDefect("io.quorate.store.Applier", "public void writeBatch() {", """
                public void writeBatch() {
                    try { Thread.sleep(10); } catch (InterruptedException e) { throw new AssertionError(e); }
                """);
        SeededDefect staleScan =
                new SeededDefect("io.quorate.transaction.LockingCursor", "this::addWrittenKey", "_ -> false");
        SeededDefect staleRead = new SeededDefect(
                "io.quorate.node.replica.CommitPipeline", "if (request.awaitsApply()) {", "if (false) {");
        assertDetected(
                List.of(slowApply, staleScan, staleRead),
                createSettings(Fault.PAUSE_REPLICA),
                Promise.P1_ACKNOWLEDGED_WRITES_SURVIVE,
                Promise.LINEARIZABLE_PRIMARY);
    }

    private void assertDetected(SeededDefect defect, Fault fault, Promise... violated) throws IOException {
        assertDetected(List.of(defect), createSettings(fault), violated);
    }

    private void assertDetected(List<SeededDefect> defects, FaultSettings settings, Promise... violated)
            throws IOException {
        assertThat(listFailedChecks(defects, settings))
                .containsAll(Stream.of(violated).map(Names::formatConstant).toList());
    }

    private List<String> listFailedChecks(List<SeededDefect> defects, FaultSettings settings) throws IOException {
        return runBench(TestGroups.startPatchedGroup(directory, defects), settings).checks().stream()
                .filter(check -> !check.passed())
                .map(Check::name)
                .toList();
    }

    private static FaultSettings createSettings(
            int roundCount, int cutOverPercent, List<Fault> faults, List<MigrationScenario> scenarios) {
        return new FaultSettings(
                2000, 450, 0, 1, roundCount, cutOverPercent, faults, scenarios, null, System.err::println);
    }

    private static FaultSettings createSettings(Fault fault) {
        return createSettings(1, 75, List.of(fault), List.of(MigrationScenario.POSTPONED));
    }

    private static FaultReport runBench(TemporaryGroup group, FaultSettings settings) {
        try (group) {
            return FaultBench.runWithFaults(group, settings);
        }
    }
}
