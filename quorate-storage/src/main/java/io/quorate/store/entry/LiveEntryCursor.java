package io.quorate.store.entry;

import java.io.IOException;
import java.util.List;

/**
 * Merges a few cursors, and keeps the newest version of each key unless it is a tombstone. Most entries come from one
 * cursor, so they are kept in key order, where such an entry costs one comparison.
 */
public final class LiveEntryCursor extends EntryCursor {
    private static final class Source {
        final EntryCursor cursor;
        final int age;
        /** The first eight bytes of the current key. */
        long prefix;

        Source(EntryCursor cursor, int age) {
            this.cursor = cursor;
            this.age = age;
        }

        int compareKey(Source other) {
            return prefix != other.prefix
                    ? Long.compareUnsigned(prefix, other.prefix)
                    : cursor.compareKey(other.cursor.getArray(), other.cursor.keyLength);
        }
    }

    private final List<EntryCursor> cursors;
    /** The first {@code sourceCount} have a current entry, and are sorted by its key and then by age. */
    private final Source[] sources;

    private int sourceCount;
    private boolean isStarted;

    /** Takes ownership of {@code cursors}, which are ordered from the newest. Equal keys within one cursor are all kept. */
    public LiveEntryCursor(List<EntryCursor> cursors) {
        this.cursors = cursors;
        sources = new Source[cursors.size()];
    }

    @Override
    public boolean advance() throws IOException {
        if (sourceCount == 0) {
            return !isStarted && startSources();
        }
        Source first = sources[0];
        boolean hasEntry = advanceSource(first);
        if (hasEntry && !first.cursor.tombstone && (sourceCount == 1 || first.compareKey(sources[1]) < 0)) {
            selectEntry(first.cursor);
            return true;
        }
        restoreOrder(0, hasEntry);
        return selectLiveEntry();
    }

    @Override
    public void close() throws IOException {
        for (EntryCursor cursor : cursors) {
            cursor.close();
        }
    }

    private boolean startSources() throws IOException {
        isStarted = true;
        sourceCount = sources.length;
        for (int index = sources.length - 1; index >= 0; index--) {
            sources[index] = new Source(cursors.get(index), index);
            restoreOrder(index, advanceSource(sources[index]));
        }
        return selectLiveEntry();
    }

    /** Skips the older versions of the lowest key, and that key if it is deleted. */
    private boolean selectLiveEntry() throws IOException {
        while (sourceCount > 0) {
            boolean hasOlderVersion = sourceCount > 1 && sources[0].compareKey(sources[1]) == 0;
            if (!hasOlderVersion && !sources[0].cursor.tombstone) {
                selectEntry(sources[0].cursor);
                return true;
            }
            int skippedIndex = hasOlderVersion ? 1 : 0;
            restoreOrder(skippedIndex, advanceSource(sources[skippedIndex]));
        }
        return false;
    }

    private void selectEntry(EntryCursor source) throws IOException {
        if (source.isValueOmitted) {
            source.loadValue();
        }
        shareEntry(source);
    }

    private static boolean advanceSource(Source source) throws IOException {
        EntryCursor cursor = source.cursor;
        if (!cursor.advance()) {
            return false;
        }
        source.prefix = KeyPrefix.readPrefix(cursor.getArray(), 0, cursor.keyLength);
        return true;
    }

    /** Moves the source that has advanced to its position, or removes it unless {@code hasEntry}. */
    private void restoreOrder(int advancedIndex, boolean hasEntry) {
        Source source = sources[advancedIndex];
        int index = advancedIndex;
        for (; index + 1 < sourceCount && (!hasEntry || precedes(sources[index + 1], source)); index++) {
            sources[index] = sources[index + 1];
        }
        sources[index] = source;
        sourceCount -= hasEntry ? 0 : 1;
    }

    private static boolean precedes(Source left, Source right) {
        int comparison = left.compareKey(right);
        return comparison < 0 || (comparison == 0 && left.age < right.age);
    }
}
