package io.quorate.sql.plan;

import io.quorate.language.syntax.Window;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sorted rows of one partition of a window. Peers are the rows with equal keys of ORDER BY.
 *
 * @param peerGroups for each row, the index of its group of peers
 * @param peerStarts for each group, the index of its first row, followed by the number of rows
 */
record WindowPartition(List<@Nullable Object[]> rows, int[] peerGroups, int[] peerStarts) {
    static WindowPartition of(List<@Nullable Object[]> rows, BitSet peerStarts) {
        int[] starts = peerStarts.stream().toArray();
        int[] groups = new int[rows.size()];
        for (int group = 0; group + 1 < starts.length; group++) {
            Arrays.fill(groups, starts[group], starts[group + 1], group);
        }
        return new WindowPartition(rows, groups, starts);
    }

    int getPeerStart(int index) {
        return peerStarts[peerGroups[index]];
    }

    /** Returns the index after the last peer of the row at {@code index}. */
    int getPeerEnd(int index) {
        return peerStarts[peerGroups[index] + 1];
    }

    int getFrameStart(Window window, int index) {
        return Math.clamp((window.countsRows() ? index : getPeerStart(index)) + window.startOffset(), 0, rows.size());
    }

    /** Returns the index after the last row of the frame. */
    int getFrameEnd(Window window, int index) {
        return Math.clamp((window.countsRows() ? index + 1 : getPeerEnd(index)) + window.endOffset(), 0, rows.size());
    }
}
