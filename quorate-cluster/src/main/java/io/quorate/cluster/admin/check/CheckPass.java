package io.quorate.cluster.admin.check;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The unfinished keyspaces of one pass. They take turns, so the first range of every keyspace, which shows an emptied
 * table, is compared before the second range of any.
 */
public record CheckPass(List<ScanPosition> positions) {
    private static final int POSITIONS_PER_STEP = 32;

    public boolean isFinished() {
        return positions.isEmpty();
    }

    public List<ScanPosition> listNextPositions() {
        return positions.stream().limit(POSITIONS_PER_STEP).toList();
    }

    /** Returns the pass after a step over {@link #listNextPositions} that left {@code remaining}. */
    public CheckPass advancePositions(List<ScanPosition> remaining) {
        // Several deleted keyspaces of one table have the same replacements.
        Set<Long> keyspaceIds = new HashSet<>();
        return new CheckPass(Stream.concat(positions.stream().skip(POSITIONS_PER_STEP), remaining.stream())
                .filter(position -> keyspaceIds.add(position.keyspaceId()))
                .sorted(Comparator.comparing(position -> !position.isAtFirstRange()))
                .toList());
    }
}
