package io.quorate.coordinator.dashboard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.quorate.cluster.Address;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.SampleTable;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class DashboardIT {
    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(2).withCoordinators(1);

    @BeforeAll
    static void requireBrowser() {
        assumeTrue(HeadlessBrowser.findDriver().isPresent(), "chromedriver is not in PATH");
    }

    @Test
    void showsProblemsRolloutTopologyAndLostConnection(@TempDir Path profileDirectory) throws Exception {
        Address address = cluster.getConfig().getCoordinator("c1").httpAddress();
        HttpURLConnection anonymous = (HttpURLConnection)
                URI.create("http://" + address + "/").toURL().openConnection();
        assertThat(anonymous.getResponseCode()).isEqualTo(401);
        SampleTable.recreateTable(cluster, "g1");
        SampleTable.recreateTable(cluster, "g2");
        String markup = "<b id=injected>bold</b>";
        cluster.runJsonCommand(
                "migration",
                "start",
                SampleTable.NARROW_QUANTITY + " COMMENT '" + markup + "'",
                "--database=shop",
                "--groups=all",
                "--postpone-cut-over");
        List<String> killed = cluster.listReplicas("g2").subList(0, 2);
        killed.forEach(id -> cluster.getProcess(id).kill());

        try (HeadlessBrowser browser =
                new HeadlessBrowser(HeadlessBrowser.findDriver().orElseThrow(), profileDirectory)) {
            browser.openPage("http://admin:%s@%s/"
                    .formatted(cluster.getCluster().getCredentials().readDashboardPassword(), address));

            browser.waitForText("#problems", "quorate node run " + killed.getFirst());
            browser.waitForText(".tile:first-child", "g2");
            browser.waitForText("#migrations", "2 ready");
            browser.waitForText("#events", "promotion");
            assertThat(browser.readText("#migrations")).contains(markup);
            assertThat(browser.countElements("#injected")).isZero();
            assertThat(browser.countElements(".plot")).isEqualTo(3);

            browser.clickElement(".tile[href='#g2']");
            browser.waitForText(".node.unreachable", "applied unknown");

            cluster.getProcess(cluster.waitForPrimary("g2")).kill();
            browser.waitForText("#migrations", "last report");

            cluster.getProcess("c1").kill();
            browser.waitForText("#connection", "Outdated");
        }
    }
}
