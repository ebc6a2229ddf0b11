package io.quorate.cli.setup;

import io.quorate.cli.common.ClusterCommand;
import io.quorate.cluster.security.ClientOptionFile;
import io.quorate.cluster.security.Credentials;
import java.nio.file.Path;
import java.util.UUID;
import picocli.CommandLine.Command;

/** {@code quorate init}. */
@Command(
        name = "init",
        description = "Generate the cluster id and credentials, and a certificate for each process that has none.")
public final class InitCommand extends ClusterCommand {
    record Result(UUID clusterId, boolean created, String credentialsDirectory, String clientOptionFile) {}

    @Override
    protected void runCommand() {
        boolean created = !Credentials.isInitialized(getCluster());
        Credentials credentials = Credentials.initialize(getCluster());
        Path optionFile = ClientOptionFile.getPath(getCluster());
        printResult(
                new Result(
                        credentials.clusterId(),
                        created,
                        credentials.directory().toString(),
                        optionFile.toString()),
                """
                %s cluster %s; all %d processes have a certificate
                credentials: %s
                MySQL option file: %s""".formatted(
                                created ? "initialized" : "kept the credentials of",
                                credentials.clusterId(),
                                getCluster().listProcesses().size(),
                                credentials.directory(),
                                optionFile));
    }
}
