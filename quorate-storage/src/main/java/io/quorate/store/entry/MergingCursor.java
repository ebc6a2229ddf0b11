package io.quorate.store.entry;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Merges cursors with a tournament tree of losers. Entries with equal keys appear in the order of their cursors. */
public final class MergingCursor extends EntryCursor {
    private static final int NOT_STARTED = -1;

    private final EntryCursor[] sources;
    private final boolean[] exhausted;
    private final int sharedLength;
    /** The 63 key bits of each source that follow the {@code sharedLength} bytes that all keys start with. */
    private final long[] prefixes;
    /**
     * Node {@code n} has children {@code 2n} and {@code 2n + 1}; source {@code s} is node {@code sources.length + s}.
     */
    private final int[] losers;
    /** By node, the prefix of its loser, so that no load in a replay depends on the comparison before it. */
    private final long[] loserPrefixes;

    private int winner = NOT_STARTED;

    /** Takes ownership of {@code cursors}, whose keys must be within {@code range}. */
    public MergingCursor(List<? extends EntryCursor> cursors, KeyRange range) {
        byte[] end = range.end();
        sharedLength = end == null ? 0 : Math.max(0, Arrays.mismatch(range.start(), end));
        sources = cursors.toArray(EntryCursor[]::new);
        exhausted = new boolean[sources.length];
        prefixes = new long[sources.length];
        losers = new int[sources.length];
        loserPrefixes = new long[sources.length];
    }

    @Override
    public boolean advance() throws IOException {
        if (sources.length == 0) {
            return false;
        }
        winner = winner == NOT_STARTED ? buildSubtree(1) : replaceWinner();
        shareEntry(sources[winner]);
        return !exhausted[winner];
    }

    @Override
    public void close() throws IOException {
        for (EntryCursor source : sources) {
            source.close();
        }
    }

    private int buildSubtree(int node) throws IOException {
        if (node >= sources.length) {
            advanceSource(node - sources.length);
            return node - sources.length;
        }
        int left = buildSubtree(2 * node);
        int right = buildSubtree(2 * node + 1);
        boolean leftWins = precedes(left, right);
        losers[node] = leftWins ? right : left;
        loserPrefixes[node] = prefixes[losers[node]];
        return leftWins ? left : right;
    }

    private int replaceWinner() throws IOException {
        int candidate = winner;
        advanceSource(candidate);
        long prefix = prefixes[candidate];
        for (int node = (sources.length + candidate) >> 1; node > 0; node >>= 1) {
            int opponent = losers[node];
            long opponentPrefix = loserPrefixes[node];
            // The outcome is unpredictable, so swap with a mask instead of a branch.
            long mask = (opponentPrefix - prefix) >> (Long.SIZE - 1);
            if (opponentPrefix == prefix && precedes(opponent, candidate)) {
                mask = -1;
            }
            long prefixSwap = (opponentPrefix ^ prefix) & mask;
            loserPrefixes[node] = opponentPrefix ^ prefixSwap;
            prefix ^= prefixSwap;
            int swap = (opponent ^ candidate) & (int) mask;
            losers[node] = opponent ^ swap;
            candidate ^= swap;
        }
        return candidate;
    }

    private void advanceSource(int sourceIndex) throws IOException {
        EntryCursor source = sources[sourceIndex];
        if (source.advance()) {
            prefixes[sourceIndex] =
                    KeyPrefix.readPrefix(source.getArray(), sharedLength, source.keyLength - sharedLength) >>> 1;
        } else {
            prefixes[sourceIndex] = Long.MAX_VALUE;
            exhausted[sourceIndex] = true;
        }
    }

    private boolean precedes(int left, int right) {
        if (prefixes[left] != prefixes[right]) {
            return prefixes[left] < prefixes[right];
        }
        if (exhausted[left] || exhausted[right]) {
            return !exhausted[left];
        }
        int comparison = sources[left].compareKey(sources[right].getArray(), sources[right].keyLength);
        return comparison < 0 || (comparison == 0 && left < right);
    }
}
