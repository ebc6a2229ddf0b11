package io.quorate.cli;

import static io.quorate.testing.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cli.common.TextFormat;
import io.quorate.cluster.ClusterFile;
import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.local.LocalTopology;
import io.quorate.cluster.local.PortReservation;
import io.quorate.testing.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

/** Commands against a cluster file whose processes are not running. */
class MainTest {
    @TempDir
    Path directory;

    private PortReservation ports;

    @BeforeEach
    void initializeCluster() {
        ports = PortReservation.reservePorts(2);
        ClusterFile.write(new LocalTopology(2, 1, 1, MemoryProfile.SMALL, ports.getLayout()).createConfig(directory));
        runOnCluster("init").assertExitCode(0);
    }

    @AfterEach
    void releasePorts() {
        ports.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            status g9                                              | 2 | unknown group 'g9'
            status --timeout soon                                  | 2 | 'soon' is not a duration
            backup create g1 s3://127.0.0.1/bucket                 | 2 | is a URL
            backup create g1 file:/backups                         | 2 | is a URL
            backup create g1 user@127.0.0.1:/backups               | 2 | is a URL
            backup restore gs://127.0.0.1/bucket --to g1-n1        | 2 | is a URL
            backup restore g1-2027-01-08T03:00:00/ --to g1-n1      | 1 | is not a complete backup
            backup restore ./s3:/bucket --to g1-n1                 | 1 | is not a complete backup
            status --format xml                                    | 2 | --format
            drain                                                  | 2 | exactly one of --zone
            drain --zone z                                         | 2 | matches 'z'
            drain --zone a                                         | 3 | would lose its majority
            failover g1 --yes                                      | 3 | no majority, reachable=0/5
            group create all                                       | 3 | expected every node to be running
            fault delay-apply g1-n1 2s                             | 3 | Connection refused
            migration start ALTER --database d                     | 2 | pass --groups
            migration start ALTER --database d --groups all        | 3 | no coordinator is reachable
            migration start ALTER --database d --groups g1 --id a/ | 2 | 'a/' is not a name
            migration start ALTER --database d --groups all --canary -1 | 2 | canary=-1
            migration throttle m1 --max-rows-per-second -1         | 2 | =-1, expected at least 0
            migration strat                                        | 2 | Start a migration and print its id
            status --problem                                       | 2 | Possible solutions: --problems
            switchover                                             | 2 | Run 'quorate switchover --help'
            user add shop --timeout 100ms                          | 3 | cannot change user shop in groups g1,g2
            bench faults --cut-over-percent 101                    | 2 | =101, expected 0 to 100
            bench load --group g1,g2                               | 2 | unknown group 'g1,g2'
            bench main-job --no-faults --cold --node-memory 2GiB   | 2 | need a temporary or supervised group
            bench load --cold --servers 127.0.0.1:1                | 2 | need a temporary or supervised group
            bench load --cold --supervised                         | 2 | --cold needs node_memory in
            bench long-copy --supervised --node-memory 2GiB        | 2 | supervised nodes use node_memory=none
            bench load --node-memory 512MiB                        | 2 | '512MiB', expected at least 1GiB
            bench load --launcher /bin/sh                          | 2 | starts only a temporary group
            bench main-job --no-faults --t0 5s                     | 2 | cannot be combined
            """)
    void reportsCauseAndExitCode(String arguments, int expectedExitCode, String expectedMessage) {
        assertThat(runOnCluster(arguments).assertExitCode(expectedExitCode).stderr())
                .contains(expectedMessage)
                .doesNotContain("\tat ");
    }

    @Test
    void refusesUrlAsClusterFileAndInIt() throws IOException {
        Path file = directory.resolve("cluster.yaml");
        Files.writeString(file, "credentials_directory: s3://127.0.0.1/bucket\n", StandardOpenOption.APPEND);

        for (String argument : List.of("file://" + file, file.toString())) {
            assertThat(runCommand("init", "--cluster", argument)
                            .assertExitCode(2)
                            .stderr())
                    .contains("is a URL");
        }
    }

    @Test
    void listsUnreachableNodesAndRoutersInStatus() {
        JsonNode status = runOnCluster("status --format json").assertExitCode(0).parseJson();

        assertThat(status.at("/groups/0/primary").isNull()).isTrue();
        assertThat(status.at("/groups/0/epoch").isNull()).isTrue();
        assertThat(status.at("/groups/1/nodes")).hasSize(5);
        assertThat(status.at("/routers/0/write_address").asString())
                .isEqualTo("127.0.0.1:" + ports.getLayout().serviceBasePort());
    }

    @Test
    void refusesLocalClusterThatCannotFitWithoutCreatingFiles() {
        Path clusterDirectory = directory.resolve("large");

        CommandResult result = runCommand("local", "up", "--dir", clusterDirectory.toString(), "--groups", "1000000");

        assertThat(result.assertExitCode(3).stderr()).contains("groups fit on this machine");
        assertThat(clusterDirectory).doesNotExist();
    }

    @Test
    void offersFormatAndTimeoutOnEveryCommand() {
        assertThat(listLeafCommands(Main.createCommandLine()))
                .isNotEmpty()
                .allSatisfy(command -> assertThat(command.getCommandSpec().optionsMap())
                        .as(command.getCommandSpec().qualifiedName())
                        .containsKeys("--format", "--timeout", "--help"));
    }

    @Test
    void printsUsageErrorAsJson() {
        JsonNode error =
                runOnCluster("switchover --format json").assertExitCode(2).parseJson();
        assertThat(error.toString()).contains("invalid", "Missing required parameter");
    }

    @Test
    void printsHelpOfNestedCommand() {
        assertThat(runCommand("help", "migration", "start").assertExitCode(0).stdout())
                .contains("Usage: quorate migration start");
    }

    @Test
    void offersNoClusterOptionOnDemo() {
        assertThat(runCommand("demo", "--help").assertExitCode(0).stdout())
                .contains("--seed")
                .doesNotContain("--cluster");
    }

    @Test
    void treatsEmptyClusterOptionAsMissing() {
        assertThat(runCommand("status", "--cluster=").assertExitCode(2).stderr())
                .contains("no cluster file");
    }

    @Test
    void escapesTerminalControlCharacters() {
        assertThat(TextFormat.escapeControlCharacters("a\u001b[2J\nb")).isEqualTo("a\\x1b[2J\nb");
    }

    private static Stream<CommandLine> listLeafCommands(CommandLine command) {
        return command.getSubcommands().isEmpty()
                ? Stream.of(command)
                : command.getSubcommands().values().stream().flatMap(MainTest::listLeafCommands);
    }

    private CommandResult runOnCluster(String arguments) {
        return runCommand(Stream.concat(
                        Arrays.stream(arguments.split(" ")),
                        Stream.of("--cluster=" + directory.resolve("cluster.yaml")))
                .toArray(String[]::new));
    }
}
