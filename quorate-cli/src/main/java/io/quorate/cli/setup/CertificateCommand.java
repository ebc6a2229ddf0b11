package io.quorate.cli.setup;

import io.quorate.cli.common.ClusterCommand;
import io.quorate.cluster.ProcessConfig;
import io.quorate.cluster.security.CertificateAuthority;
import io.quorate.cluster.security.Credentials;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code quorate certificate}. Running processes reload the changed files within seconds. */
@Command(
        name = "certificate",
        description = "Rotate certificates without downtime.",
        subcommands = {
            CertificateCommand.Rotate.class,
            CertificateCommand.AddAuthority.class,
            CertificateCommand.RemoveOldAuthorities.class
        })
public final class CertificateCommand {
    /** A subcommand that changes files in the credentials directory. */
    abstract static class UpdateCommand extends ClusterCommand {
        record Result(List<String> changedFiles) {}

        abstract List<Path> updateFiles(Credentials credentials);

        @Override
        protected final void runCommand() {
            List<String> files = updateFiles(Credentials.read(getCluster())).stream()
                    .map(Path::toString)
                    .toList();
            printResult(
                    new Result(files),
                    "copy the changed files to the hosts that use them:\n" + String.join("\n", files));
        }
    }

    @Command(name = "rotate", description = "Issue a new key and certificate for processes.")
    static final class Rotate extends UpdateCommand {
        @Parameters(paramLabel = "ID", description = "Nodes, routers or coordinators (default: all).")
        private List<String> ids = new ArrayList<>();

        @Override
        List<Path> updateFiles(Credentials credentials) {
            List<ProcessConfig> processes = ids.isEmpty()
                    ? getCluster().listProcesses()
                    : ids.stream().map(getCluster()::getProcess).toList();
            CertificateAuthority.open(credentials).issueCertificates(processes);
            return processes.stream()
                    .map(process -> credentials.getIdentityFile(process.id()))
                    .toList();
        }
    }

    @Command(
            name = "add-authority",
            description = "Create a new certificate authority, trusted alongside the current one.")
    static final class AddAuthority extends UpdateCommand {
        @Override
        List<Path> updateFiles(Credentials credentials) {
            CertificateAuthority.create(credentials);
            return List.of(credentials.getAuthorityFile(), credentials.getTrustStoreFile());
        }
    }

    @Command(
            name = "remove-old-authorities",
            description = "Trust only the newest authority. Refused until every certificate is rotated.")
    static final class RemoveOldAuthorities extends UpdateCommand {
        @Override
        List<Path> updateFiles(Credentials credentials) {
            CertificateAuthority.open(credentials)
                    .removeOtherAuthorities(getCluster().listProcesses());
            return List.of(credentials.getAuthorityFile(), credentials.getTrustStoreFile());
        }
    }
}
