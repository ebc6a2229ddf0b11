package io.quorate.cli;

import static io.quorate.testing.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.local.LocalProcess;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.SampleTable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code quorate local} on the directory of a running cluster. */
class LocalCommandsIT {
    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1).withRouters(1);

    @Test
    void restartsNodeAndClusterWithTheirData() throws Exception {
        Path directory = cluster.getCluster().getDirectory();
        SampleTable.recreateTable(cluster, "g1");
        assertThat(List.of("client.cnf", "nodes/g1-n1/data", "nodes/g1-n1/pid", "nodes/g1-n1/node.log"))
                .allMatch(name -> Files.exists(directory.resolve(name)));

        cluster.getProcess("g1-n2").kill();
        runCommand("local", "start-node", "--dir=" + directory, "g1-n2").assertExitCode(0);
        assertThat(cluster.getProcess("g1-n2").isRunning()).isTrue();

        cluster.getProcess("g1-n3").pause();
        runCommand("local", "down", "--dir=" + directory).assertExitCode(0);
        assertThat(cluster.getCluster().listProcesses()).noneMatch(LocalProcess::isRunning);

        // A reused pid must be neither signalled nor taken for a running node.
        Files.writeString(
                directory.resolve("nodes/g1-n1/pid"),
                Long.toString(ProcessHandle.current().pid()));
        String summary = runCommand("local", "up", "--dir=" + directory)
                .assertExitCode(0)
                .stdout();

        cluster.waitUntilHealthy("g1");
        assertThat(SampleTable.readQuantityType(cluster, "g1")).isEqualTo("INT");
        String password = cluster.getCluster().getCredentials().adminPassword();
        assertThat(Pattern.compile("jdbc:\\S+").matcher(summary).results())
                .hasSize(2)
                .allSatisfy(url -> DriverManager.getConnection(url.group() + "&password=" + password)
                        .close());
        assertThat(cluster.runCommand("fault", "delay-apply", "g1-n1", "2s")
                        .assertExitCode(3)
                        .stderr())
                .contains("--enable-fault-injection");
    }
}
