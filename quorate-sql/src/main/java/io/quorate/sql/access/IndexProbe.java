package io.quorate.sql.access;

import io.quorate.language.expression.EvaluationContext;
import io.quorate.store.Cursor;
import io.quorate.store.ReadView;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses between indexes for the values of one execution. It reads their key ranges round-robin, without fetching
 * rows, and the index whose ranges end first wins. The cost is proportional to the size of the smallest.
 */
final class IndexProbe implements AutoCloseable {
    private final AccessPath path;
    private final ReadView view;
    private final Iterator<KeyRange> ranges;
    private @Nullable Cursor cursor;

    private IndexProbe(AccessPath path, ReadView view, EvaluationContext context) {
        this.path = path;
        this.view = view;
        this.ranges = path.buildRanges(context).iterator();
    }

    /** Returns the candidate with the fewest entries, or the first if all have more than {@code maxEntryCount}. */
    static AccessPath findSmallest(
            List<AccessPath> candidates, int maxEntryCount, ReadView view, EvaluationContext context) {
        List<IndexProbe> probes = candidates.stream()
                .map(path -> new IndexProbe(path, view, context))
                .toList();
        try {
            for (int count = 0; count < maxEntryCount; count++) {
                context.recordWork(1);
                for (IndexProbe probe : probes) {
                    if (!probe.readEntry(context)) {
                        return probe.path;
                    }
                }
            }
            return candidates.getFirst();
        } finally {
            probes.forEach(IndexProbe::close);
        }
    }

    private boolean readEntry(EvaluationContext context) {
        while (cursor == null || !cursor.next()) {
            if (!ranges.hasNext()) {
                return false;
            }
            close();
            cursor = path.openCursor(view, ranges.next(), context);
        }
        return true;
    }

    @Override
    public void close() {
        if (cursor != null) {
            cursor.close();
        }
    }
}
