package io.quorate.node.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.Deadline;
import io.quorate.commit.CommitService;
import io.quorate.migration.BuildReport;
import io.quorate.migration.Controls;
import io.quorate.migration.LocalBuilds;
import io.quorate.migration.Migration;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.Stage;
import io.quorate.migration.StoredMigrations;
import io.quorate.migration.cutover.BuildOrder;
import io.quorate.migration.cutover.CutOverGuard;
import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.shadow.ShadowProgress;
import io.quorate.node.migration.MigrationMessage.Report;
import io.quorate.node.replica.Replica;
import io.quorate.replication.Member;
import io.quorate.replication.Membership;
import io.quorate.replication.NodeId;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import io.quorate.store.Store;
import io.quorate.store.StoreFixture;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A pause of the test's thread can only shorten the sequence of steps; it fails neither bound. */
class CatchUpDelayTest {
    private static final Duration EXPECTED_DELAY = Duration.ofSeconds(2);
    private static final NodeId PRIMARY = new NodeId("n1");
    private static final NodeId LAGGING_NODE = new NodeId("n2");

    private final Replica replica = createProxy(Replica.class, (_, method, _) -> switch (method.getName()) {
        case "getNodeId" -> PRIMARY;
        case "getRoleState" -> new RoleState(Role.PRIMARY, 1, PRIMARY);
        case "getMembership" ->
            new Membership(List.of(new Member(PRIMARY, "", true, 1, 0), new Member(LAGGING_NODE, "", true, 1, 0)));
        default -> throw new UnsupportedOperationException("method=" + method.getName());
    });
    private final ReportExchange reports = new ReportExchange(replica, null, null, new Pacer());
    private int reportCount;

    @Test
    void startsABuildAfterTwoSecondsWhileAVoterCatchesUp(@TempDir Path directory) throws InterruptedException {
        try (StoreFixture fixture = new StoreFixture(directory.resolve("store"));
                LocalBuilds builds =
                        new LocalBuilds(fixture.getStore(), null, new Pacer(), directory.resolve("builds"), () -> {})) {
            Store store = fixture.getStore();
            StoredMigrations stored = StoredMigrations.register(store, builds, _ -> {});
            MigrationPlanner planner = new MigrationPlanner(store, stored::getMigrations, reports, builds);
            EntryCommitter committer = new EntryCommitter(
                    createProxy(CommitService.class, (_, _, arguments) -> {
                        fixture.applyPayload((byte[]) arguments[1]);
                        return null;
                    }),
                    null);
            MigrationSpec spec = planner.createSpec("m1", "shop", "ALTER TABLE items ADD KEY (label)", false);
            Supplier<Migration> migration =
                    () -> stored.getMigrations().findById(spec.id()).orElseThrow();
            Semaphore endedSteps = new Semaphore(0);
            reports.receiveMessage(PRIMARY, encodeReport(100, List.of()));
            reportProgress();

            Deadline earliestStart = Deadline.after(EXPECTED_DELAY);
            reportProgress();
            var _ = new MigrationSubmitter(stored::getMigrations, planner, committer)
                    .submitMigration(1, spec, Controls.DEFAULT);
            MigrationDriver driver = new MigrationDriver(
                    new MigrationDriver.Services(
                            replica,
                            stored,
                            planner,
                            committer,
                            reports,
                            builds,
                            null,
                            endedSteps::release,
                            null,
                            _ -> false,
                            () -> BuildOrder.ALL_NODES),
                    1,
                    () -> 1,
                    new CutOverGuard(List::of));
            driver.advanceMigration(migration.get());
            Deadline latestStart = Deadline.after(EXPECTED_DELAY);
            boolean wasStartDue = false;
            while (!(migration.get().stage() instanceof Stage.Running)) {
                assertThat(wasStartDue)
                        .as("a step waited after delay=%s", EXPECTED_DELAY)
                        .isFalse();
                assertThat(driver.getWaitReason()).contains("catching up");
                endedSteps.acquire();
                wasStartDue = latestStart.isExpired();
                reportProgress();
                driver.advanceMigration(migration.get());
            }

            assertThat(earliestStart.isExpired())
                    .as("the start followed delay=%s", EXPECTED_DELAY)
                    .isTrue();
        }
    }

    /** Advances the lagging node's build of a migration that has ended on the primary. */
    private void reportProgress() {
        reportCount++;
        ShadowProgress progress =
                new ShadowProgress(ShadowProgress.Phase.BACKFILL, 0, 0, reportCount / 100.0, null, 0, null);
        reports.receiveMessage(LAGGING_NODE, encodeReport(30, List.of(new BuildReport(10, progress, null))));
    }

    private static byte[] encodeReport(long appliedIndex, List<BuildReport> builds) {
        return new Report(1, 1, 0, appliedIndex, Duration.ZERO, 1L << 40, builds).encode();
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
