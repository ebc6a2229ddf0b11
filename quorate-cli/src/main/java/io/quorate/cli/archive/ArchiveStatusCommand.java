package io.quorate.cli.archive;

import io.quorate.base.OperationException;
import io.quorate.base.Parallel;
import io.quorate.cli.common.TextFormat;
import io.quorate.cli.common.TextTable;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.archive.ArchiveApi;
import io.quorate.node.archive.format.Archive;
import io.quorate.node.archive.format.CommitTimes;
import io.quorate.node.archive.format.Timeline;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code quorate archive status}. */
@Command(
        name = "status",
        description = "Show the times that can be restored, and the lag. The exit code is 1 if a group has an error.")
final class ArchiveStatusCommand extends ReadingCommand {
    record Result(List<GroupStatus> groups) {}

    /** {@code enabled} is null without a primary, and {@code windows} if the archive is unknown or unreadable. */
    record GroupStatus(
            String name,
            @Nullable Boolean enabled,
            @Nullable String location,
            @Nullable Long retentionSeconds,
            @Nullable Long backupIntervalSeconds,
            @Nullable Double lagSeconds,
            @Nullable Long archivedIndex,
            @Nullable String backupNode,
            @Nullable List<RestorableWindow> windows,
            List<String> gaps,
            List<String> errors) {}

    record RestorableWindow(
            String groupId, Instant from, Instant until, long firstIndex, long lastIndex, long baseBackupCount) {}

    @Parameters(
            arity = "0..1",
            paramLabel = "GROUP",
            description = "One or more groups, comma-separated (default: all).")
    private @Nullable String groups;

    /** Bounds the memory of the listings. */
    private final Semaphore listingPermits = new Semaphore(8);

    @Override
    protected void runCommand() {
        List<GroupStatus> statuses = Parallel.mapAll(selectGroups(groups), this::readGroup);
        TextTable table = new TextTable("GROUP", "ENABLED", "LAG", "FROM", "UNTIL", "INDEXES", "GROUP_ID", "LOCATION");
        StringBuilder notes = new StringBuilder();
        for (GroupStatus status : statuses) {
            String lag = TextFormat.formatSeconds(status.lagSeconds());
            String location = Objects.requireNonNullElse(status.location(), "-");
            List<RestorableWindow> windows = Objects.requireNonNullElse(status.windows(), List.of());
            if (windows.isEmpty()) {
                table.addRow(status.name(), status.enabled(), lag, "-", "-", "-", "-", location);
            }
            for (RestorableWindow window : windows) {
                String indexes = window.firstIndex() + "-" + window.lastIndex();
                table.addRow(
                        status.name(),
                        status.enabled(),
                        lag,
                        window.from(),
                        window.until(),
                        indexes,
                        window.groupId(),
                        location);
            }
            Stream.of(
                            Stream.ofNullable(status.backupNode()).map(node -> node + " is writing a base backup"),
                            status.gaps().stream(),
                            status.errors().stream())
                    .flatMap(Function.identity())
                    .forEach(note -> notes.append(status.name())
                            .append(": ")
                            .append(note)
                            .append('\n'));
            if (!status.errors().isEmpty()) {
                setFailure(OperationException.Kind.FAILED);
            }
        }
        printResult(new Result(statuses), table + notes.toString());
    }

    private GroupStatus readGroup(GroupConfig group) {
        Optional<ArchiveApi.Status> status = findStatus(group, ArchiveApi.STATUS);
        Optional<String> location = findLocation(group, status);
        List<String> errors =
                new ArrayList<>(status.map(ArchiveApi.Status::errors).orElse(List.of()));
        List<RestorableWindow> windows = null;
        List<String> gaps = List.of();
        if (location.isPresent()) {
            listingPermits.acquireUninterruptibly();
            try (Archive archive = openArchive(group, status)) {
                List<Timeline> timelines = archive.listTimelines();
                windows = timelines.stream()
                        .flatMap(ArchiveStatusCommand::describeWindows)
                        .toList();
                gaps = timelines.stream()
                        .flatMap(timeline -> timeline.describeGaps(0).stream())
                        .toList();
            } catch (OperationException e) {
                errors.add(e.getMessage());
            } finally {
                listingPermits.release();
            }
        }
        return new GroupStatus(
                group.name(),
                status.map(primary -> primary.location() != null).orElse(null),
                location.orElse(null),
                status.map(ArchiveApi.Status::retention)
                        .map(Duration::toSeconds)
                        .orElse(null),
                status.map(ArchiveApi.Status::backupInterval)
                        .map(Duration::toSeconds)
                        .orElse(null),
                status.map(ArchiveApi.Status::lagSeconds).orElse(null),
                status.map(ArchiveApi.Status::archivedIndex).orElse(null),
                status.map(ArchiveApi.Status::backupNode).orElse(null),
                windows,
                gaps,
                errors);
    }

    private static Stream<RestorableWindow> describeWindows(Timeline timeline) {
        return timeline.listWindows().stream()
                .map(window -> new RestorableWindow(
                        NodeStatus.formatGroupId(timeline.getGroupId()),
                        CommitTimes.toInstant(window.base().timeMicros()),
                        CommitTimes.toInstant(window.getLastTimeMicros()),
                        window.base().index(),
                        window.getLastIndex(),
                        timeline.listBases().stream()
                                .filter(base ->
                                        base.index() >= window.base().index() && base.index() <= window.getLastIndex())
                                .count()));
    }
}
