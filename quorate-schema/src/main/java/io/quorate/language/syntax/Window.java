package io.quorate.language.syntax;

import java.util.List;

/**
 * The OVER clause of a window function.
 *
 * @param countsRows whether the frame is one of ROWS. In one of RANGE, offset 0 includes the peers of the current row.
 * @param startOffset the distance of the frame's first row from the current row, which is negative for PRECEDING
 * @param endOffset that of its last row
 */
public record Window(
        List<Node> partitionBy,
        List<Statement.OrderItem> orderBy,
        boolean countsRows,
        long startOffset,
        long endOffset) {
    /** An offset beyond any partition. */
    public static final long UNBOUNDED = 1L << Integer.SIZE;
}
