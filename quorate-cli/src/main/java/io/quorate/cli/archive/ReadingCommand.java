package io.quorate.cli.archive;

import io.quorate.base.OperationException;
import io.quorate.cli.common.ClusterCommand;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.archive.ArchiveApi;
import io.quorate.node.archive.format.Archive;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that reads an archive itself, and so works while the group is down. */
abstract class ReadingCommand extends ClusterCommand {
    @Option(
            names = "--from",
            paramLabel = "DIRECTORY|s3://BUCKET/PREFIX",
            description = "The archive (default: the group's).")
    private @Nullable String location;

    @Mixin
    private ArchiveSecrets secrets = new ArchiveSecrets();

    /** Returns the primary's answer to {@code endpoint}, or nothing if the group has no primary that can answer it. */
    final Optional<ArchiveApi.Status> findStatus(GroupConfig group, Endpoint<Empty, ArchiveApi.Status> endpoint) {
        GroupView view = getClient().readGroup(group);
        if (!view.hasReachableMajority()
                || view.listStatuses().stream().allMatch(status -> status.state() == NodeStatus.State.EMPTY)) {
            return Optional.empty();
        }
        try {
            return Optional.of(getClient().callPrimary(group, endpoint, Empty.INSTANCE, getTimeout()));
        } catch (OperationException e) {
            printDiagnostic("warning: " + e.getMessage());
            return Optional.empty();
        }
    }

    final Optional<String> findLocation(GroupConfig group, Optional<ArchiveApi.Status> status) {
        return Optional.ofNullable(location)
                .map(ArchiveSecrets::parseLocation)
                .or(() -> status.map(ArchiveApi.Status::location))
                .or(() -> LocationFiles.findLocation(getCluster(), group.name()));
    }

    final Archive openArchive(GroupConfig group, Optional<ArchiveApi.Status> status) {
        String selected = findLocation(group, status)
                .orElseThrow(() -> OperationException.ofRefusal(
                        "no archive of group %s is known; pass --from, or run 'quorate archive enable'"
                                .formatted(group.name())));
        Archive archive = new Archive(secrets.readAccess(getCluster(), selected), group.name(), () -> {});
        try {
            archive.checkDescriptor();
            return archive;
        } catch (OperationException e) {
            archive.close();
            throw e;
        }
    }

    static ArchiveApi.TableName parseTableName(String option, String text) {
        Matcher matcher = Pattern.compile("(`(?:[^`]|``)+`|[^.`]+)\\.(`(?:[^`]|``)+`|[^.`]+)")
                .matcher(text);
        if (!matcher.matches()) {
            throw OperationException.ofInvalidInput(
                    "invalid %s '%s': expected DATABASE.TABLE, with backticks around a name that has a period"
                            .formatted(option, text));
        }
        UnaryOperator<String> unquote = name ->
                name.startsWith("`") ? name.substring(1, name.length() - 1).replace("``", "`") : name;
        return new ArchiveApi.TableName(unquote.apply(matcher.group(1)), unquote.apply(matcher.group(2)));
    }

    /** Requires an offset, because a restore in the wrong time zone would look like a success. */
    static Instant parseTime(String option, String text) {
        try {
            return OffsetDateTime.parse(text.strip().replace(' ', 'T')).toInstant();
        } catch (DateTimeParseException _) {
            throw OperationException.ofInvalidInput(
                    "invalid %s '%s': expected ISO 8601 with an offset, such as 2027-01-10T09:30:00Z"
                            .formatted(option, text));
        }
    }
}
