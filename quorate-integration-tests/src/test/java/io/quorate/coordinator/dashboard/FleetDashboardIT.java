package io.quorate.coordinator.dashboard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.ClusterFile;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.local.LocalTopology;
import io.quorate.cluster.local.PortReservation;
import io.quorate.cluster.security.Credentials;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Two real coordinators and a browser in front of their own real group and 120 mock groups. It saves screenshots in {@code target}. */
class FleetDashboardIT {
    private static final int GROUP_COUNT = 120;
    private static final String STATEMENT = "ALTER TABLE orders MODIFY customer_id BIGINT NOT NULL";

    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1).withNodesPerGroup(1).withCoordinators(2);

    @Test
    void keepsUnfinishedWorkAndUserStateThroughZoneLoss(@TempDir Path profileDirectory) throws Exception {
        assumeTrue(HeadlessBrowser.findDriver().isPresent(), "chromedriver is not in PATH");
        ClusterConfig config = cluster.getConfig();
        Credentials credentials = cluster.getCluster().getCredentials();
        try (PortReservation ports = PortReservation.reservePorts(GROUP_COUNT + 1)) {
            List<GroupConfig> mockGroups = new LocalTopology(
                            GROUP_COUNT + 1, 0, 0, MemoryProfile.SMALL, ports.getLayout())
                    .createConfig(cluster.getCluster().getDirectory())
                    .groups()
                    .subList(1, GROUP_COUNT + 1);
            try (MockFleet fleet = new MockFleet(config.withGroups(mockGroups), credentials, "g1-n1");
                    HeadlessBrowser browser =
                            new HeadlessBrowser(HeadlessBrowser.findDriver().orElseThrow(), profileDirectory)) {
                ClusterFile.write(config.withGroups(Stream.concat(config.groups().stream(), mockGroups.stream())
                        .toList()));
                mockGroups.forEach(group -> fleet.migrations.etaSeconds.put(
                        group.name(), group.name().equals("g77") ? 95.0 : 5.0));
                browser.openPage("http://admin:%s@%s/"
                        .formatted(
                                credentials.readDashboardPassword(),
                                config.getCoordinator("c2").httpAddress()));
                checkUnfinishedWork(fleet, browser);
                cluster.getProcess("c1").kill();
                checkZoneLoss(fleet, browser);
                cluster.getProcess("g1-n1").kill();
                checkOutdatedRollouts(browser);
                cluster.getProcess("c2").kill();
                browser.waitForText("#connection", "Outdated");
                assertThat(browser.readText("#summary")).isEqualTo("state unknown");
                assertThat(browser.readText("#connection")).containsPattern("last updated \\d\\d:\\d\\d:\\d\\d");
            }
        }
    }

    private void checkUnfinishedWork(MockFleet fleet, HeadlessBrowser browser) throws Exception {
        browser.waitForText("#summary", "601/601");
        startMigration("halted", "g2,g3,g4", 2);
        browser.waitForText("#migrations", "2 running");
        Polling.waitUntil("the rollout has halted", () -> {
            fleet.migrations.failBackfills("g3");
            fleet.migrations.finishBackfills("g2");
            return cluster.runCommand("status", "--problems")
                    .stdout()
                    .contains("new_layout=[g2], old_layout=[g3,g4]; to accept");
        });
        startMigration(
                "widen",
                IntStream.rangeClosed(2, GROUP_COUNT + 1)
                        .mapToObj(number -> "g" + number)
                        .collect(Collectors.joining(",")),
                100);
        for (int index = 0; index < 6; index++) {
            startMigration("later-" + index, "g10,g11", 1);
        }

        browser.waitForText("#migrations", "Unfinished migrations (8)");
        browser.waitForText("#migrations", "slowest: g77");
        browser.waitForText("#problems", "quorate migration retry halted");
        browser.waitForText(".tile[href='#g11']", "running 50%");
        browser.saveScreenshot(Path.of("target/dashboard-rollouts.png"));
    }

    /** The tile of g60 and the selected problem both move. */
    private void checkZoneLoss(MockFleet fleet, HeadlessBrowser browser) throws Exception {
        browser.executeScript("""
    document.querySelector(arguments[0]).focus();
    getSelection().selectAllChildren(document.querySelector('#problems tr[data-key^=rollout] code'));
    document.querySelector('#migrations .scroll').scrollTop = 100;""", ".tile[href='#g60']");
        fleet.stopNodes(node -> node.zone().equals("b") || node.id().matches("g60-n[123]"));

        browser.waitForText("#problems", "all 200 nodes are unreachable");
        browser.waitForText(".tile:first-child", "g60");
        assertThat(browser.readText(":focus")).contains("g60");
        assertThat(browser.executeScript("return getSelection().toString()", "").asString())
                .isEqualTo("quorate migration retry halted");
        assertThat(browser.executeScript("return document.querySelector(arguments[0]).scrollTop", "#migrations .scroll")
                        .asInt())
                .isEqualTo(100);
        cluster.runCommand("status", "--problems").assertExitCode(1);
        browser.saveScreenshot(Path.of("target/dashboard-zone-loss.png"));
    }

    private static void checkOutdatedRollouts(HeadlessBrowser browser) throws Exception {

        browser.waitForText("#problems", "figures are outdated");
        assertThat(browser.countElements(".migration.stale")).isEqualTo(8);
        assertThat(browser.readText("#migrations")).doesNotContain("ETA");
        browser.saveScreenshot(Path.of("target/dashboard-outdated.png"));
    }

    private void startMigration(String id, String groups, int maxConcurrentGroups) {
        cluster.runCommand(
                        "migration",
                        "start",
                        STATEMENT,
                        "--database=shop",
                        "--id=" + id,
                        "--groups=" + groups,
                        "--max-concurrent-groups=" + maxConcurrentGroups)
                .assertExitCode(0);
    }
}
