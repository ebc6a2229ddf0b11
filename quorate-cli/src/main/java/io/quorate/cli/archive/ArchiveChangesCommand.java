package io.quorate.cli.archive;

import io.quorate.base.Parallel;
import io.quorate.cli.common.TextTable;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.archive.ArchiveApi;
import io.quorate.node.archive.format.Archive;
import io.quorate.node.archive.format.CommitTimes;
import io.quorate.node.archive.format.SegmentCodec;
import io.quorate.node.archive.format.Timeline;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code quorate archive changes}. */
@Command(
        name = "changes",
        description = "List a table's large writes and DDL, to find the index before which to restore.")
final class ArchiveChangesCommand extends ReadingCommand {
    private static final int DOWNLOAD_CONCURRENCY = 8;

    record Result(List<TableChange> changes, List<String> gaps) {}

    /** {@code rowCount} is null for DDL. */
    record TableChange(
            String groupId,
            long index,
            Instant time,
            @Nullable String account,
            @Nullable Long rowCount,
            String description) {}

    @Parameters(paramLabel = "GROUP", description = "The group.")
    private String groupName = "";

    @Option(
            names = "--table",
            required = true,
            paramLabel = "DATABASE.TABLE",
            description = "The name that the table had then.")
    private String table = "";

    @Option(names = "--since", required = true, paramLabel = "TIME", description = "ISO 8601, with an offset.")
    private String since = "";

    @Option(
            names = "--min-rows",
            paramLabel = "N",
            description = "Omit writes of fewer rows. Transactions of under 10 rows are never listed.")
    private long minRowCount;

    @Override
    protected void runCommand() {
        String tableName = parseTableName("--table", table).toString();
        Instant start = parseTime("--since", since);
        long startMicros = CommitTimes.toMicros(start);
        GroupConfig group = getCluster().getGroup(groupName);
        Optional<ArchiveApi.Status> status = findStatus(group, ArchiveApi.FLUSH);
        status.ifPresent(primary -> primary.errors().forEach(error -> printDiagnostic("warning: " + error)));
        // Overlapping segments repeat changes.
        Set<TableChange> changes = ConcurrentHashMap.newKeySet();
        List<String> gaps = new ArrayList<>();
        try (Archive archive = openArchive(group, status)) {
            for (Timeline timeline : archive.listTimelines()) {
                gaps.addAll(timeline.describeGaps(startMicros));
                String groupId = NodeStatus.formatGroupId(timeline.getGroupId());
                Parallel.runAll(
                        timeline.listSegments().stream()
                                .filter(segment -> segment.hasChanges() && segment.lastTimeMicros() >= startMicros)
                                .toList(),
                        DOWNLOAD_CONCURRENCY,
                        segment -> SegmentCodec.readChanges(archive, segment).stream()
                                .filter(change -> change.table().equals(tableName)
                                        && !change.time().isBefore(start))
                                .filter(change -> change.rowCount() == null || change.rowCount() >= minRowCount)
                                .forEach(change -> changes.add(new TableChange(
                                        groupId,
                                        change.index(),
                                        change.time(),
                                        change.account(),
                                        change.rowCount(),
                                        change.description()))));
            }
        }
        gaps.forEach(gap -> printDiagnostic("warning: the list may be incomplete: " + gap));
        List<TableChange> sorted = changes.stream()
                .sorted(Comparator.comparing(TableChange::time)
                        .thenComparingLong(TableChange::index)
                        .thenComparing(TableChange::description, Comparator.reverseOrder()))
                .toList();
        TextTable text = new TextTable("INDEX", "TIME", "GROUP_ID", "ACCOUNT", "CHANGE");
        sorted.forEach(change -> text.addRow(
                change.index(),
                change.time(),
                change.groupId(),
                Objects.requireNonNullElse(change.account(), "-"),
                change.description()));
        printResult(new Result(sorted, gaps), text.toString());
    }
}
