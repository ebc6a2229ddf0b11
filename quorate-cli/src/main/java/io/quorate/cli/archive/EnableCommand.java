package io.quorate.cli.archive;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.archive.ArchiveAccess;
import io.quorate.cluster.admin.archive.ArchiveApi;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code quorate archive enable}. */
@Command(name = "enable", description = "Start to archive the log and base backups, or change the settings.")
final class EnableCommand extends SettingsCommand {
    private static final Duration DEFAULT_RETENTION = Duration.ofDays(7);
    private static final Duration DEFAULT_BACKUP_INTERVAL = Duration.ofHours(6);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** Outlasts the retries after a failover or a restart. */
    private static final Duration ERROR_TIMEOUT = Duration.ofSeconds(30);

    @Option(
            names = "--to",
            required = true,
            paramLabel = "DIRECTORY|s3://BUCKET/PREFIX",
            description = "A directory must be mounted on every node's host.")
    private String location = "";

    @Option(
            names = "--retention",
            paramLabel = "DURATION",
            description = "How far back a restore can go (default: unchanged, at first 7d).")
    private @Nullable Duration retention;

    @Option(
            names = "--backup-interval",
            paramLabel = "DURATION",
            description = "The time between base backups (default: unchanged, at first 6h).")
    private @Nullable Duration backupInterval;

    @Option(names = "--wait", description = "Return once a restore is possible.")
    private boolean waits;

    @Mixin
    private ArchiveSecrets secrets = new ArchiveSecrets();

    @Override
    protected void runCommand() {
        String target = ArchiveSecrets.parseLocation(location);
        selectGroups();
        ClusterClient client = getClient();
        if (secrets.createMissingKey(getCluster(), target)) {
            printDiagnostic("created the key %s. Keep a copy outside this cluster: nothing can be restored without it."
                    .formatted(secrets.getKeyFile(getCluster())));
        }
        ArchiveAccess access = secrets.readAccess(getCluster(), target);
        Deadline deadline = startOptionalDeadline();
        changeGroups("enabled", group -> {
            client.callPrimary(group, ArchiveApi.ENABLE, createRequest(group, access), getTimeout());
            LocationFiles.writeLocation(getCluster(), group.name(), target);
            secrets.saveS3OptionsPath(getCluster(), target);
            if (waits) {
                waitUntilRestorable(group, deadline);
            }
        });
    }

    /** An omitted option keeps the group's setting, because a shorter retention deletes objects at once. */
    private ArchiveApi.EnableRequest createRequest(GroupConfig group, ArchiveAccess access) {
        ArchiveApi.Status status = getClient().callPrimary(group, ArchiveApi.STATUS, Empty.INSTANCE, getTimeout());
        Optional<Duration> knownRetention =
                Optional.ofNullable(retention).or(() -> Optional.ofNullable(status.retention()));
        return new ArchiveApi.EnableRequest(
                access,
                knownRetention.orElse(DEFAULT_RETENTION),
                Optional.ofNullable(backupInterval)
                        .or(() -> Optional.ofNullable(status.backupInterval()))
                        .orElse(DEFAULT_BACKUP_INTERVAL),
                knownRetention.isEmpty());
    }

    private void waitUntilRestorable(GroupConfig group, Deadline deadline) {
        Deadline errorDeadline = Deadline.after(ERROR_TIMEOUT);
        while (true) {
            ArchiveApi.Status status = getClient().callPrimary(group, ArchiveApi.STATUS, Empty.INSTANCE, getTimeout());
            if (status.restorable()) {
                return;
            }
            if (status.location() == null) {
                throw OperationException.ofFailure("the archive was disabled meanwhile");
            }
            if (status.errors().isEmpty()) {
                errorDeadline = Deadline.after(ERROR_TIMEOUT);
            }
            if (deadline.isExpired() || (errorDeadline.isExpired() && status.backupNode() == null)) {
                throw OperationException.ofFailure("the archive is enabled, but has no base backup yet: "
                        + (status.errors().isEmpty() ? "timeout" : String.join("; ", status.errors())));
            }
            deadline.sleepAtMost(POLL_INTERVAL);
        }
    }
}
