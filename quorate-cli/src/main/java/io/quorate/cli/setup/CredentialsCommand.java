package io.quorate.cli.setup;

import io.quorate.base.AtomicFiles;
import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.base.Parallel;
import io.quorate.cli.common.ClusterCommand;
import io.quorate.cluster.ClusterFile;
import io.quorate.cluster.ProcessConfig;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.ProcessApi;
import io.quorate.cluster.security.AdminTokens;
import io.quorate.cluster.security.Credentials;
import io.quorate.cluster.security.TokenRotation;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code quorate credentials}. */
@Command(
        name = "credentials",
        description = "Export the credentials of one host, or rotate the admin token.",
        subcommands = {CredentialsCommand.Export.class, CredentialsCommand.RotateToken.class})
public final class CredentialsCommand {
    @Command(name = "export", description = "Write the cluster file and only the credentials that one host needs.")
    static final class Export extends ClusterCommand {
        record Result(List<String> processes, List<String> files) {}

        @Option(names = "--host", required = true, paramLabel = "HOST", description = "A host of the cluster file.")
        private String host = "";

        @Option(
                names = "--dir",
                required = true,
                paramLabel = "DIR",
                description = "The output directory, to be copied to that host.")
        private Path outputDirectory = Path.of("");

        @Override
        protected void runCommand() throws IOException {
            List<ProcessConfig> processes = getCluster().listProcesses().stream()
                    .filter(process -> process.listAddresses().stream()
                            .anyMatch(address -> address.host().equals(host)))
                    .toList();
            if (processes.isEmpty()) {
                throw OperationException.ofInvalidInput("--host=%s, but %s lists no process on that host"
                        .formatted(host, getCluster().file()));
            }
            Credentials credentials = Credentials.read(getCluster());
            Path clusterFile = outputDirectory.resolve(getCluster().file().getFileName());
            Path target = ClusterFile.getDefaultCredentialsDirectory(clusterFile);
            List<Path> files = credentials.listRequiredFiles(processes).stream()
                    .map(credentials.directory()::relativize)
                    .toList();
            requireNoOtherFiles(target, files);
            for (Path file : files) {
                AtomicFiles.copyFile(credentials.directory().resolve(file), target.resolve(file));
            }
            AtomicFiles.copyFile(getCluster().file(), clusterFile);
            List<String> ids = processes.stream().map(ProcessConfig::id).toList();
            printResult(
                    new Result(
                            ids,
                            files.stream()
                                    .map(file -> target.resolve(file).toString())
                                    .toList()),
                    "wrote the configuration of host %s to %s: processes=%s"
                            .formatted(host, outputDirectory, String.join(",", ids)));
        }

        private void requireNoOtherFiles(Path target, List<Path> files) throws IOException {
            if (Files.exists(target)) {
                try (Stream<Path> existing = Files.walk(target, FileVisitOption.FOLLOW_LINKS)) {
                    existing.filter(file -> Files.isRegularFile(file) && !files.contains(target.relativize(file)))
                            .findFirst()
                            .ifPresent(file -> {
                                throw OperationException.ofRefusal(
                                        "--dir holds %s, which host %s must not get; use one directory for each host"
                                                .formatted(file, host));
                            });
                }
            }
        }
    }

    @Command(
            name = "rotate-token",
            description =
                    "Replace the admin token without downtime. Exits with 4 when hosts need the changed files; copy them and repeat it.")
    static final class RotateToken extends ClusterCommand {
        private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
        private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
        private static final Duration DEFAULT_STEP_TIMEOUT = Duration.ofSeconds(10);

        record RotationResult(List<String> unreachableProcesses) {}

        private enum TokenState {
            LOADED,
            OUTDATED,
            /** The process refuses connections, and reads the files at its start. */
            STOPPED,
            /** The process is paused or cut off, or its host is down. It may still accept the old token. */
            UNREACHABLE
        }

        @Override
        protected void runCommand() {
            Credentials credentials = Credentials.read(getCluster());
            TokenRotation rotation = new TokenRotation(credentials);
            Map<TokenState, List<String>> ids;
            do {
                ids = waitUntilLoaded(credentials.adminTokens().computeFingerprints(), rotation);
                rotation.advanceRotation();
            } while (rotation.isInProgress());
            // These processes do not delay the steps, because a lost host must not keep the old token valid.
            if (ids.containsKey(TokenState.UNREACHABLE)) {
                // Not OUTCOME_UNKNOWN, at which a script repeats the command and so rotates again.
                throw new OperationException(
                        OperationException.Kind.FAILED,
                        "the reachable processes accept only the new admin token, but processes=%s do not answer and may accept the old one: copy files=%s to their hosts"
                                .formatted(ids.get(TokenState.UNREACHABLE), rotation.listTokenFiles()));
            }
            List<String> unreachable = ids.getOrDefault(TokenState.STOPPED, List.of());
            printResult(
                    new RotationResult(unreachable),
                    unreachable.isEmpty()
                            ? "every process accepts only the new admin token"
                            : "the reachable processes accept only the new admin token; unreachable_processes=%s need files=%s"
                                    .formatted(unreachable, rotation.listTokenFiles()));
        }

        /** Waits until every reachable process has the {@code expected} tokens, and returns the ids by state. */
        private Map<TokenState, List<String>> waitUntilLoaded(
                AdminTokens.Fingerprints expected, TokenRotation rotation) {
            Deadline deadline = Deadline.after(getTimeout(DEFAULT_STEP_TIMEOUT));
            while (true) {
                Map<TokenState, List<String>> ids = Parallel.mapAll(
                                getCluster().listProcesses(),
                                process -> Map.entry(readTokenState(process, expected), process.id()))
                        .stream()
                        .collect(Collectors.groupingBy(
                                Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
                if (!ids.containsKey(TokenState.OUTDATED)) {
                    if (!ids.containsKey(TokenState.LOADED)) {
                        throw OperationException.ofRefusal("cannot rotate the admin token: no process is reachable");
                    }
                    return ids;
                }
                if (deadline.isExpired()) {
                    throw new OperationException(
                            OperationException.Kind.OUTCOME_UNKNOWN,
                            "the rotation is unfinished: copy files=%s to the hosts of processes=%s, and repeat this command"
                                    .formatted(rotation.listTokenFiles(), ids.get(TokenState.OUTDATED)));
                }
                deadline.sleepAtMost(POLL_INTERVAL);
            }
        }

        private TokenState readTokenState(ProcessConfig process, AdminTokens.Fingerprints expected) {
            AdminTokens.Fingerprints actual;
            try {
                actual = getClient()
                        .getAdminClient()
                        .call(process.httpAddress(), ProcessApi.IDENTIFY, Empty.INSTANCE, REQUEST_TIMEOUT)
                        .adminTokens();
            } catch (OperationException e) {
                if (e.getKind() != OperationException.Kind.UNREACHABLE) {
                    return TokenState.OUTDATED;
                }
                return isConnectionRefused(e) ? TokenState.STOPPED : TokenState.UNREACHABLE;
            }
            if (actual == null) {
                throw OperationException.ofRefusal(
                        "cannot rotate the admin token: process %s runs release 0.1.0; upgrade it first"
                                .formatted(process.id()));
            }
            return actual.equals(expected) ? TokenState.LOADED : TokenState.OUTDATED;
        }

        /** Netty also reports timeouts as {@code ConnectException}. */
        private static boolean isConnectionRefused(OperationException failure) {
            return failure.getMessage().contains("Connection refused");
        }
    }
}
