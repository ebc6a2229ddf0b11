package io.quorate.replication.budget;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.replication.LogPosition;
import io.quorate.replication.Member;
import io.quorate.replication.Membership;
import io.quorate.replication.NodeId;
import io.quorate.replication.ReplicationStatus;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import io.quorate.replication.TrustState;
import io.quorate.replication.budget.DiskDecision.Participation;
import io.quorate.replication.budget.FileSystemSpace.Threshold;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Node n1 of five. Each entry takes one byte, and the reserve is 1,000 bytes. */
class DiskPolicyTest {
    private static final long RESERVE_BYTES = 1000;
    private static final long AMPLE_BYTES = 1_000_000;
    private static final long LAST_INDEX = 5000;
    private static final long MIN_LOG_BYTES = 100;

    private final DiskPolicy policy = new DiskPolicy(new NodeId("n1"));
    private long baseIndex;
    private long maxLogBytes = 10_000;
    private long nowMillis;
    private Role role = Role.REPLICA;
    private long appliedIndex = LAST_INDEX;
    private FileSystemSpace separateLogSpace;

    @Test
    void keepsWhatTheOldestMemberWithinTheBudgetLacks() {
        assertThat(makeDecision(AMPLE_BYTES).trimIndex())
                .as("before any report")
                .isZero();
        reportStoredIndexes(1000, 3000, LAST_INDEX, LAST_INDEX);
        assertThat(makeDecision(AMPLE_BYTES).trimIndex()).isEqualTo(1000);
        maxLogBytes = 3000;
        assertThat(makeDecision(AMPLE_BYTES).trimIndex()).isEqualTo(3000);
        reportStoredIndexes(1000, LAST_INDEX, LAST_INDEX, LAST_INDEX);
        assertThat(makeDecision(AMPLE_BYTES).trimIndex()).isEqualTo(LAST_INDEX - MIN_LOG_BYTES);
    }

    @Test
    void keepsTheNewestHeldEntriesThatFitTheBudgetAndTheDisk() {
        maxLogBytes = 500;
        reportStoredIndexes(LAST_INDEX, LAST_INDEX, LAST_INDEX, LAST_INDEX);
        policy.setHolds(List.of(new LogHold(4000, 10_000), new LogHold(1000, 10_000)));
        assertThat(makeDecision(AMPLE_BYTES).trimIndex()).isEqualTo(1000);
        assertThat(makeDecision(900).trimIndex())
                .as("1,100 bytes short of space")
                .isEqualTo(1100);
        baseIndex = 4500;
        assertThat(makeDecision(900).trimIndex()).as("on a full disk").isEqualTo(LAST_INDEX);
        baseIndex = 0;

        policy.setHolds(List.of(new LogHold(1000, 3000)));
        assertThat(makeDecision(AMPLE_BYTES).trimIndex()).isEqualTo(2000);
        policy.setHolds(List.of(new LogHold(LAST_INDEX, 3000)));
        assertThat(makeDecision(AMPLE_BYTES).trimIndex()).isEqualTo(LAST_INDEX - MIN_LOG_BYTES);
    }

    @Test
    void keepsUpToOneReserveOfLogForARunningMemberWhileSpaceIsLow() {
        baseIndex = LAST_INDEX - 600;
        reportStoredIndexes(LAST_INDEX - 500, LAST_INDEX, LAST_INDEX, LAST_INDEX);
        assertThat(makeDecision(900).trimIndex()).isEqualTo(LAST_INDEX - 500);
        assertThat(makeDecision(200).trimIndex())
                .as("without space for deletions")
                .isEqualTo(LAST_INDEX);

        nowMillis += 6000;
        assertThat(makeDecision(900).trimIndex()).as("for an absent member").isEqualTo(LAST_INDEX);
    }

    @Test
    void releasesTheLogBeforePausingBuildsAndDeletesABuildLast() {
        reportStoredIndexes(0, LAST_INDEX, LAST_INDEX, LAST_INDEX);
        DiskDecision first = makeDecision(1100);
        assertThat(first.trimIndex()).isEqualTo(LAST_INDEX - MIN_LOG_BYTES);
        assertThat(first.buildBytes()).isPositive();
        assertThat(first.deletesBuild()).isFalse();

        baseIndex = first.trimIndex();
        assertThat(makeDecision(1900)).matches(decision -> decision.reclaimsSpace() && decision.buildBytes() > 0);
        nowMillis += 60_000;
        assertThat(makeDecision(1400)).matches(decision -> decision.buildBytes() < 0 && !decision.deletesBuild());
        assertThat(makeDecision(1100).deletesBuild()).isFalse();
        nowMillis += 5000;
        assertThat(makeDecision(1100)).matches(decision -> decision.deletesBuild() && decision.growthBytes() == 100);
        assertThat(makeDecision(1100).deletesBuild()).isFalse();
    }

    @Test
    void givesTheReserveOnlyToARequiredSnapshotAndKeepsTheBuildThatItBrings() {
        baseIndex = LAST_INDEX;
        assertThat(makeDecision(10_000))
                .matches(decision -> decision.buildBytes() == 8500 && decision.snapshotBytes() == 8500);

        appliedIndex = 0;
        assertThat(makeDecision(10_000))
                .matches(decision -> decision.buildBytes() == 0 && decision.snapshotBytes() == 9500);
        makeDecision(600);
        appliedIndex = LAST_INDEX;
        nowMillis += 30_000;
        assertThat(makeDecision(600).deletesBuild()).isFalse();
    }

    @Test
    void countsUpToAQuarterOfTheReserveThatACompactionHoldsAsSpaceForGrowth() {
        assertThat(new FileSystemSpace(900, RESERVE_BYTES, 200).getBytesAbove(Threshold.GROWTH))
                .isEqualTo(100);
        assertThat(new FileSystemSpace(400, RESERVE_BYTES, 900).getBytesAbove(Threshold.GROWTH))
                .isEqualTo(-350);
        assertThat(new FileSystemSpace(400, RESERVE_BYTES, 900).getBytesAbove(Threshold.REPLICATION))
                .isEqualTo(-100);
    }

    @Test
    void accountsForASeparateLogFileSystem() {
        reportStoredIndexes(0, LAST_INDEX, LAST_INDEX, LAST_INDEX);
        separateLogSpace = new FileSystemSpace(AMPLE_BYTES, RESERVE_BYTES);
        assertThat(makeDecision(1100)).matches(decision -> decision.trimIndex() == 0 && decision.buildBytes() == -400);

        separateLogSpace = new FileSystemSpace(900, RESERVE_BYTES);
        DiskDecision decision = makeDecision(AMPLE_BYTES);
        assertThat(decision.trimIndex()).isEqualTo(LAST_INDEX - MIN_LOG_BYTES);
        assertThat(decision.buildBytes()).isEqualTo(AMPLE_BYTES - 1500);
        assertThat(decision.growthBytes()).isEqualTo(-100);
    }

    @Test
    void limitsGrowthToWhatAMajorityCanStore() {
        reportHeadrooms(-500, -500, 300, 700);
        assertThat(makeDecision(AMPLE_BYTES).growthBytes()).isEqualTo(300);
        policy.setAdmittedBytes(200);
        assertThat(makeDecision(AMPLE_BYTES).growthBytes()).isEqualTo(100);

        nowMillis += 10_000;
        reportHeadrooms(-500, -400, 300);
        assertThat(makeDecision(AMPLE_BYTES).growthBytes())
                .as("without the silent n5")
                .isEqualTo(-400);
    }

    @Test
    void limitsDeletionsToTheReserveOfAMajority() {
        reportHeadrooms(-100, -100, -100, AMPLE_BYTES);
        assertThat(makeDecision(AMPLE_BYTES).deletionBytes()).isEqualTo(650);
    }

    @Test
    void withdrawsOnlyWhileAMajorityOfOthersHasSpace() {
        reportHeadrooms(AMPLE_BYTES, AMPLE_BYTES, AMPLE_BYTES, -1);
        assertThat(makeDecision(200).participation()).isEqualTo(Participation.NORMAL);
        nowMillis += 5000;
        assertThat(makeDecision(900).participation()).isEqualTo(Participation.REPLICA_ONLY);
        assertThat(makeDecision(900).replicationBytes()).isEqualTo(400);
        assertThat(makeDecision(200).participation()).isEqualTo(Participation.SUSPENDED);
        assertThat(makeDecision(600).participation()).isEqualTo(Participation.SUSPENDED);

        reportHeadrooms(AMPLE_BYTES, AMPLE_BYTES, -1, -1);
        assertThat(makeDecision(200).participation()).isEqualTo(Participation.NORMAL);
        assertThat(makeDecision(200).replicationBytes()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void handsOverWithAHeadroomThatIsPositiveButAdmitsNoWrite() {
        reportHeadrooms(AMPLE_BYTES, AMPLE_BYTES, AMPLE_BYTES, AMPLE_BYTES);
        makeDecision(RESERVE_BYTES + 1);
        nowMillis += 5000;

        assertThat(makeDecision(RESERVE_BYTES + 1).participation()).isEqualTo(Participation.REPLICA_ONLY);
        assertThat(makeDecision(200).participation()).as("during a compaction").isEqualTo(Participation.REPLICA_ONLY);
    }

    @Test
    void suspendsAPrimaryOnlyAfterFiveSecondsBelowHalfOfTheReserve() {
        role = Role.PRIMARY;
        makeDecision(900);
        nowMillis += 5000;
        reportHeadrooms(100, 100, 100, 100);
        assertThat(makeDecision(400).participation()).as("during a compaction").isEqualTo(Participation.NORMAL);

        nowMillis += 5000;
        assertThat(makeDecision(400).participation()).isEqualTo(Participation.SUSPENDED);
    }

    private void reportStoredIndexes(long... indexes) {
        deliverReports(LongStream.of(indexes)
                .mapToObj(index -> new StorageReport(index, AMPLE_BYTES))
                .toList());
    }

    private void reportHeadrooms(long... headrooms) {
        deliverReports(LongStream.of(headrooms)
                .mapToObj(bytes -> new StorageReport(LAST_INDEX, bytes))
                .toList());
    }

    private void deliverReports(List<StorageReport> reports) {
        for (int index = 0; index < reports.size(); index++) {
            policy.onReport(
                    new NodeId("n" + (index + 2)),
                    StorageReport.decode(reports.get(index).encode()),
                    nowMillis);
        }
    }

    private DiskDecision makeDecision(long freeBytes) {
        Membership membership = new Membership(IntStream.rangeClosed(1, 5)
                .mapToObj(number -> new Member(new NodeId("n" + number), "", true, 1, 1))
                .toList());
        ReplicationStatus status = new ReplicationStatus(
                1,
                new RoleState(role, 1, null),
                TrustState.VERIFIED,
                1,
                baseIndex,
                new LogPosition(1, LAST_INDEX),
                LAST_INDEX,
                false,
                LAST_INDEX,
                appliedIndex,
                membership,
                List.of(),
                null,
                0,
                false);
        DiskUsage usage = new DiskUsage(
                new FileSystemSpace(freeBytes, RESERVE_BYTES),
                separateLogSpace,
                new UnitEntryLog(baseIndex, LAST_INDEX),
                MIN_LOG_BYTES,
                maxLogBytes);
        return policy.makeDecision(status, usage, nowMillis);
    }
}
