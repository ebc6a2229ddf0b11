package io.quorate.migration.shadow;

import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.migration.sort.SortBuffer;
import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;
import io.quorate.store.bulk.KeyspaceView;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.EntrySink;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The pass over the source table, which converts its rows and computes the digests that the parts must have. */
final class Backfill implements Pass {
    private static final int ROWS_PER_LIMITED_ROW = 2;

    private final BuildContext context;
    private final Task.Kind kind;
    private final Keyspace source;
    private final InitialSource initialSource;

    /** {@code kind} is {@code SCAN} or {@code RESCAN}. */
    Backfill(BuildContext context, Task.Kind kind, InitialSource initialSource) {
        this.context = context;
        this.kind = kind;
        this.initialSource = initialSource;
        source = context.keyspaces().source();
    }

    @Override
    public Task.Kind getKind() {
        return kind;
    }

    @Override
    public int getPartNumber() {
        return Task.SOURCE;
    }

    @Override
    public Frontier getCompletedFrontier() {
        return kind == Task.Kind.SCAN
                ? context.work().getScannedFrontier()
                : context.work().getRescannedFrontier();
    }

    @Override
    public Frontier getLimit() {
        return kind == Task.Kind.SCAN ? Frontier.ALL_KEYS : context.work().getRepeatLimit(Task.SOURCE);
    }

    @Override
    public byte[] findTaskStart(ReadView view, KeyRange remaining) throws IOException {
        KeyspaceView rows = KeyspaceView.of(view, source);
        context.progress().setEstimatedRowCount(initialSource.estimateRowCount(rows, context.work()));
        return context.findTaskStart(
                rows,
                remaining,
                kind == Task.Kind.RESCAN || initialSource.isBelowAllRows(remaining) ? 0 : ROWS_PER_LIMITED_ROW);
    }

    @Override
    public PreparedTask prepareTask(PreparedTask.Source taskSource) throws IOException {
        return taskSource.prepareRead(source, null);
    }
}
