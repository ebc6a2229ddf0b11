package io.quorate.workload.table;

import io.quorate.workload.Findings;
import io.quorate.workload.PagedLongArray;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * A consumer's copy of the table, as one hash of each row, which starts with the loaded rows. The image before each change
 * must equal the copy, so a lost, repeated or reordered change is found even if a later one overwrites it. One thread applies
 * the changes, and any may read the checksum.
 */
public final class ChangeReplay {
    private static final long UNCHANGED = 0;
    private static final long ABSENT = 1;

    private final TableModel model;
    private final Findings findings;
    private final PagedLongArray rowHashes = new PagedLongArray();
    private final LongAdder checksumChange = new LongAdder();
    private RowHasher hasher;

    public ChangeReplay(TableModel model, Findings findings) {
        this.model = model;
        this.findings = findings;
        hasher = new RowHasher(model, false);
    }

    /** Later images have the target layout. */
    public void applyMigration() {
        hasher = new RowHasher(model, true);
    }

    /** The images have the values of a binary log. {@code before} is null for an insert, and {@code after} for a delete. */
    public void applyChange(@Nullable Object @Nullable [] before, @Nullable Object @Nullable [] after) {
        if (before != null) {
            applyImage(before, true);
        }
        if (after != null) {
            applyImage(after, false);
        }
    }

    /** Returns the sum of the hashes of the copy's rows, less {@link RowHasher#sumLoadedRows}. */
    public long getChecksumChange() {
        return checksumChange.sum();
    }

    private void applyImage(@Nullable Object[] image, boolean isRemoved) {
        if (image.length != hasher.getColumnCount()) {
            findings.add(
                    "a row image has column_count=%d, expected %d".formatted(image.length, hasher.getColumnCount()));
            return;
        }
        @Nullable Object[] values = hasher.convertImage(image);
        int row = hasher.getRowNumber(values);
        long hash = hasher.hashRow(values);
        if (row < 0 || getHash(row) != (isRemoved ? hash : ABSENT)) {
            findings.add("the %s image of row %d does not follow from the earlier changes: %.400s"
                    .formatted(isRemoved ? "old" : "new", row, Arrays.toString(values)));
        }
        if (row >= 0) {
            rowHashes.set(row, isRemoved ? ABSENT : hash);
        }
        checksumChange.add(isRemoved ? -hash : hash);
    }

    private long getHash(int row) {
        long hash = rowHashes.get(row);
        if (hash != UNCHANGED) {
            return hash;
        }
        return model.getLedger().isLoaded(row) ? hasher.hashLoadedRow(row) : ABSENT;
    }
}
