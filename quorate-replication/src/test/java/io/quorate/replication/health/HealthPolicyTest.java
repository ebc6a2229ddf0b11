package io.quorate.replication.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.replication.NodeId;
import io.quorate.replication.health.HealthReport.Availability;
import io.quorate.replication.health.HealthSample.Load;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class HealthPolicyTest {
    private static final int INTERVAL_MILLIS = 500;
    private static final NodeId N2 = new NodeId("n2");
    private static final NodeId N3 = new NodeId("n3");
    private static final NodeId N4 = new NodeId("n4");
    private static final Availability AVAILABLE = new Availability(true, true, true);
    private static final Load LIGHT_LOAD = new Load(400, 8000, 400, 5 << 20);
    private static final HealthSample HEALTHY = new HealthSample(0, 1000, 300, LIGHT_LOAD);

    private final HealthPolicy policy = new HealthPolicy();
    private final Map<NodeId, HealthReport> peers = new HashMap<>(Map.of(N2, createReport(HEALTHY, AVAILABLE)));
    private boolean isPrimary = true;
    private long nowMillis;

    private static HealthReport createReport(HealthSample summary, Availability availability) {
        return new HealthReport(summary, availability, null, 0);
    }

    private static HealthSample createSlowSample(Resource resource) {
        return switch (resource) {
            case PROCESSOR -> new HealthSample(65, 1000, 300, LIGHT_LOAD);
            case DISK_READS -> new HealthSample(0, 1000, 20_000, LIGHT_LOAD);
            case LOG_SYNCS -> new HealthSample(0, 100_000, 300, LIGHT_LOAD);
        };
    }

    /** Returns the last decision. */
    private HealthDecision runFor(long durationMillis, HealthSample sample) {
        HealthDecision decision = HealthDecision.INITIAL;
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
            nowMillis += INTERVAL_MILLIS;
            peers.forEach((id, report) -> policy.recordReport(id, HealthReport.decode(report.encode()), nowMillis));
            decision = policy.makeDecision(sample, isPrimary, AVAILABLE, nowMillis);
        }
        return decision;
    }

    @ParameterizedTest
    @EnumSource
    void handsOverWithinFourSecondsAndReportsTheResource(Resource resource) {
        runFor(5000, HEALTHY);

        HealthDecision decision = runFor(4000, createSlowSample(resource));

        assertThat(decision.handoverTargets()).containsExactly(N2);
        assertThat(decision.getSlowness().resource()).isEqualTo(resource);
        assertThat(decision.report().availability().acceptsPrimaryRole()).isFalse();
        assertThat(HealthReport.decode(decision.report().encode())).isEqualTo(decision.report());
    }

    @ParameterizedTest
    @EnumSource
    void toleratesRepeatedStallsThatAffectFiveSamples(Resource resource) {
        for (int count = 0; count < 10; count++) {
            assertThat(runFor(2500, createSlowSample(resource)).isRecentlySlow())
                    .isFalse();
            runFor(1000, HEALTHY);
        }
    }

    @Test
    void toleratesOneLongPause() {
        runFor(1000, createSlowSample(Resource.PROCESSOR));
        nowMillis += 60_000;

        assertThat(runFor(500, createSlowSample(Resource.PROCESSOR)).isRecentlySlow())
                .isFalse();
    }

    @Test
    void detectsPauseThatRecursEverySecond() {
        HealthSample paused = new HealthSample(33, 1000, 300, LIGHT_LOAD);
        for (int count = 0; count < 3; count++) {
            runFor(500, paused);
            runFor(500, HEALTHY);
        }

        assertThat(runFor(500, paused).handoverTargets()).containsExactly(N2);
    }

    @ParameterizedTest
    @EnumSource
    void ignoresPeerWithAnySlowResource(Resource peerResource) {
        peers.put(N2, createReport(createSlowSample(peerResource), AVAILABLE));

        for (Resource resource : Resource.values()) {
            assertThat(runFor(10_000, createSlowSample(resource)).isRecentlySlow())
                    .isFalse();
        }
    }

    static Stream<Arguments> listDelaysWithoutHealthierPeer() {
        return Stream.of(
                Arguments.argumentSet(
                        "the peer is only a little faster",
                        new HealthSample(0, 30_000, 300, LIGHT_LOAD),
                        new HealthSample(0, 10_000, 300, LIGHT_LOAD)),
                Arguments.argumentSet(
                        "peak load on a host that withholds three of eight cores",
                        new HealthSample(30, 1000, 300, new Load(4000, 5000, 0, 0)),
                        HEALTHY),
                Arguments.argumentSet(
                        "the load has used up a quota that the peer has too",
                        new HealthSample(50, 1000, 300, new Load(500, 500, 0, 0)),
                        new HealthSample(0, 1000, 300, new Load(100, 500, 0, 0))),
                Arguments.argumentSet(
                        "a saturated host delays the busiest of its nodes",
                        new HealthSample(65, 0, 300, new Load(100, 150, 0, 0)),
                        new HealthSample(0, 0, 300, new Load(50, 400, 0, 0))),
                Arguments.argumentSet(
                        "a saturated host delays the probe of the disk",
                        new HealthSample(0, 0, 20_000, new Load(100, 200, 0, 0)),
                        HEALTHY),
                Arguments.argumentSet(
                        "the load saturates a disk like the peer's",
                        new HealthSample(0, 1000, 100_000, new Load(400, 8000, 1600, 6 << 20)),
                        new HealthSample(0, 1000, 5000, LIGHT_LOAD)),
                Arguments.argumentSet(
                        "a build saturates the disk",
                        new HealthSample(0, 200_000, 300, new Load(2000, 8000, 0, 300 << 20)),
                        HEALTHY),
                Arguments.argumentSet(
                        "the probe waits for a processor behind the load",
                        new HealthSample(0, 1000, 20_000, new Load(7900, 8000, 0, 0)),
                        HEALTHY));
    }

    @ParameterizedTest
    @MethodSource("listDelaysWithoutHealthierPeer")
    void keepsPrimaryWhoseDelayWouldMoveWithItsLoad(HealthSample own, HealthSample peer) {
        peers.put(N2, createReport(peer, AVAILABLE));

        HealthDecision decision = runFor(60_000, own);

        assertThat(decision.isRecentlySlow()).isFalse();
        assertThat(decision.handoverTargets()).isEmpty();
    }

    @Test
    void ignoresPeersThatAreSilentOrReceiveNoWrites() {
        runFor(500, HEALTHY);
        peers.clear();
        peers.put(N3, createReport(HEALTHY, new Availability(false, false, false)));

        assertThat(runFor(10_000, createSlowSample(Resource.LOG_SYNCS)).isRecentlySlow())
                .isFalse();
    }

    @Test
    void reportsSlownessWithoutHandoverIfHealthierPeerDeclinesTheRole() {
        peers.put(N2, createReport(HEALTHY, new Availability(true, true, false)));

        HealthDecision decision = runFor(4000, createSlowSample(Resource.DISK_READS));

        assertThat(decision.handoverTargets()).isEmpty();
        assertThat(decision.getSlowness().describeCause())
                .isEqualTo("slow disk reads: read_latency=20.0ms, against 0.3ms on n2");
    }

    @ParameterizedTest
    @CsvSource({
        "1000, 20000, 0, false",
        "1000, 20000, 400, true",
        "1000, 60000, 0, true",
        "30000, 300, 0, false",
        "100000, 300, 0, true"
    })
    void movesBusyPrimaryOnlyIfItsRequestsWaitOrTheDelayIsSevere(
            long syncMicros, long readMicros, long readsPerSecond, boolean expectsHandover) {
        peers.put(N3, createReport(HEALTHY, AVAILABLE));
        peers.put(N4, createReport(HEALTHY, AVAILABLE));

        HealthDecision decision =
                runFor(5000, new HealthSample(0, syncMicros, readMicros, new Load(4000, 8000, readsPerSecond, 0)));

        assertThat(decision.getSlowness()).isNotNull();
        assertThat(decision.handoverTargets()).hasSize(expectsHandover ? 3 : 0);
    }

    @Test
    void movesBusyPrimaryWhoseFsyncsAreNeededForCommits() {
        assertThat(runFor(5000, new HealthSample(0, 30_000, 300, new Load(4000, 8000, 0, 0)))
                        .handoverTargets())
                .containsExactly(N2);
    }

    @ParameterizedTest
    @CsvSource({"20000, false", "60000, true"})
    void divertsReadsToMinorityOfReplicasOnlyAfterSevereDelay(long readMicros, boolean expectsDiversion) {
        isPrimary = false;
        HealthSample slow = new HealthSample(0, 1000, readMicros, LIGHT_LOAD);
        peers.put(N3, new HealthReport(slow, AVAILABLE, new Slowness(Resource.DISK_READS, readMicros, N2, 300), 0));

        assertThat(runFor(4000, slow).divertsReads()).isEqualTo(expectsDiversion);
    }

    @Test
    void prefersNetworkVolumeOfOneMillisecondToDiskOfFewReads() {
        peers.put(N2, createReport(new HealthSample(0, 1000, 1000, LIGHT_LOAD), AVAILABLE));

        assertThat(runFor(4000, new HealthSample(0, 1000, 500_000, new Load(1500, 4000, 800, 6 << 20)))
                        .handoverTargets())
                .containsExactly(N2);
    }

    @Test
    void prefersPeerWithMostProcessorTime() {
        peers.put(N3, createReport(new HealthSample(0, 1000, 300, new Load(400, 9000, 0, 0)), AVAILABLE));

        assertThat(runFor(4000, createSlowSample(Resource.PROCESSOR)).handoverTargets())
                .containsExactly(N3, N2);
    }

    @Test
    void waitsAfterHandoverOfAnotherNodeEvenIfThatFallsSilent() {
        policy.recordReport(N3, new HealthReport(HEALTHY, AVAILABLE, null, 10_000), nowMillis);

        assertThat(runFor(9500, createSlowSample(Resource.PROCESSOR)).handoverTargets())
                .isEmpty();
        assertThat(runFor(500, createSlowSample(Resource.PROCESSOR)).handoverTargets())
                .containsExactly(N2);
    }

    @Test
    void avoidsPrimaryRoleTwiceAsLongAfterEachHandover() {
        for (long avoidanceMillis : new long[] {60_000, 120_000, 240_000}) {
            runFor(4000, createSlowSample(Resource.PROCESSOR));
            policy.recordHandover(nowMillis);

            assertThat(runFor(HealthPolicy.RECOVERY_MILLIS + avoidanceMillis, HEALTHY)
                            .isRecentlySlow())
                    .isTrue();
            assertThat(runFor(500, HEALTHY).isRecentlySlow()).isFalse();
        }
    }

    @ParameterizedTest
    @EnumSource
    void divertsReadsOfReplicaUntilItRecoversUnlessOnlyFsyncsAreSlow(Resource resource) {
        isPrimary = false;

        HealthDecision decision = runFor(4000, createSlowSample(resource));

        assertThat(decision.divertsReads()).isEqualTo(resource != Resource.LOG_SYNCS);
        assertThat(decision.handoverTargets()).isEmpty();
        assertThat(runFor(HealthPolicy.RECOVERY_MILLIS + 500, HEALTHY).divertsReads())
                .isFalse();
    }

    @Test
    void keepsReadsIfOnlyThePrimaryIsHealthier() {
        isPrimary = false;
        peers.put(N2, createReport(HEALTHY, new Availability(true, false, false)));

        HealthDecision decision = runFor(4000, createSlowSample(Resource.PROCESSOR));

        assertThat(decision.getSlowness()).isNotNull();
        assertThat(decision.divertsReads()).isFalse();
    }
}
