package io.quorate.migration.shadow;

import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.migration.sort.RunMerger;
import io.quorate.migration.sort.SortedRun;
import io.quorate.store.ReadView;
import io.quorate.store.bulk.KeyspaceView;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import io.quorate.store.entry.LiveEntryCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the table files of a part that the scan does not produce in key order: from its sorted runs and the backlog of
 * its changes, or from a source index that has the same entries.
 */
final class PartLoader implements Pass {
    private static final int ENTRIES_PER_LIMITED_ROW = 8;

    private final BuildContext context;
    private final Part part;
    private final RunMerger.@Nullable Section section;

    /** With a null {@code section}, no run has entries in the remaining keys. */
    private PartLoader(BuildContext context, Part part, RunMerger.@Nullable Section section) {
        this.context = context;
        this.part = part;
        this.section = section;
    }

    /** Requires that the scan is complete. */
    static void loadPart(BuildContext context, Part part, TaskScheduler scheduler) throws IOException {
        List<SortedRun> runs = context.work().listRuns(part.number());
        if (!runs.isEmpty()) {
            long maxTaskBytes = context.limits()
                    .getMaxMergeTaskBytes(runs, context.environment().throttle().getMaxRowsPerSecond());
            new RunMerger(
                            context.manifest().getDirectory(),
                            context.environment().throttle(),
                            context.workers(),
                            context)
                    .visitSections(
                            "merge-" + part.number(),
                            runs,
                            context.limits().getMergeLimits(context.getTaskBytes(), maxTaskBytes),
                            section -> {
                                if (!section.ranges().isEmpty()) {
                                    scheduler.runPass(new PartLoader(context, part, section));
                                }
                            });
            SortedRun.deleteRuns(runs);
        }
        scheduler.runPass(new PartLoader(context, part, null));
    }

    @Override
    public Task.Kind getKind() {
        return Task.Kind.LOAD;
    }

    @Override
    public int getPartNumber() {
        return part.number();
    }

    @Override
    public Frontier getCompletedFrontier() {
        return context.work().getWrittenFrontier(part.number());
    }

    @Override
    public Frontier getLimit() {
        return section == null
                ? Frontier.ALL_KEYS
                : new Frontier(section.ranges().getFirst().start());
    }

    @Override
    public byte[] findTaskStart(ReadView view, KeyRange remaining) throws IOException {
        if (!part.needsSort()) {
            return context.findTaskStart(
                    KeyspaceView.of(view, context.keyspaces().getIdenticalIndex(part)),
                    remaining,
                    ENTRIES_PER_LIMITED_ROW);
        }
        byte[] runStart = section == null
                ? remaining.start()
                : section.ranges().reversed().stream()
                        .map(KeyRange::start)
                        .filter(key -> remaining.isBelowEnd(key, 0, key.length))
                        .findFirst()
                        .orElseThrow();
        KeyRange backlog = DeltaSection.BACKLOG.toDeltaRange(part.number(), new KeyRange(runStart, remaining.end()));
        return DeltaSection.toShadowKey(
                context.findTaskStart(KeyspaceView.of(view, context.keyspaces().delta()), backlog, 0));
    }

    @Override
    public PreparedTask prepareTask(PreparedTask.Source source) throws IOException {
        return part.needsSort()
                ? source.prepareMerge(section == null ? List.of() : section.runs())
                : source.prepareRead(context.keyspaces().getIdenticalIndex(part), null);
    }
}
