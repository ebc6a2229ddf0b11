package io.quorate.store.sst;

import io.quorate.store.entry.KeyPrefix;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The table files of one sorted run, in the order of their keys. A search compares the first eight bytes of the keys in
 * two arrays, and reads a whole key only if those are equal (journal/run-probes.md). Immutable.
 */
final class FileRun {
    /**
     * @param smallestSequence the only sequence number of an ingested file, whose entries store 0
     * @param file null if it could not be opened, which fails the lookups that need it
     */
    record Member(
            byte[] smallestKey,
            byte[] largestKey,
            long smallestSequence,
            @Nullable TableFile file) {}

    private final Member[] members;
    private final long[] smallestPrefixes;
    private final long[] largestPrefixes;

    FileRun(List<Member> files) {
        members = files.toArray(Member[]::new);
        smallestPrefixes = files.stream()
                .mapToLong(member -> KeyPrefix.readPrefix(member.smallestKey))
                .toArray();
        largestPrefixes = files.stream()
                .mapToLong(member -> KeyPrefix.readPrefix(member.largestKey))
                .toArray();
    }

    List<Member> listMembers() {
        return Arrays.asList(members);
    }

    int getFileCount() {
        return members.length;
    }

    Member getMember(int fileNumber) {
        return members[fileNumber];
    }

    /** Returns the first file, in the order of the scan, that is not entirely before the range. It may not exist. */
    int findFirstFile(FileQuery query) {
        int low = 0;
        for (int high = members.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (query.descending() ? startsBelowEnd(middle, query) : endsBelowStart(middle, query)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return query.descending() ? low - 1 : low;
    }

    /** Returns whether the file exists and its keys span a part of the range. */
    boolean overlapsRange(int fileNumber, FileQuery query) {
        return fileNumber >= 0
                && fileNumber < members.length
                && !endsBelowStart(fileNumber, query)
                && startsBelowEnd(fileNumber, query);
    }

    private boolean startsBelowEnd(int fileNumber, FileQuery query) {
        if (smallestPrefixes[fileNumber] != query.endPrefix()) {
            return Long.compareUnsigned(smallestPrefixes[fileNumber], query.endPrefix()) < 0;
        }
        byte[] key = members[fileNumber].smallestKey;
        return query.range().isBelowEnd(key, 0, key.length);
    }

    private boolean endsBelowStart(int fileNumber, FileQuery query) {
        if (largestPrefixes[fileNumber] != query.startPrefix()) {
            return Long.compareUnsigned(largestPrefixes[fileNumber], query.startPrefix()) < 0;
        }
        byte[] key = members[fileNumber].largestKey;
        return query.range().isBelowStart(key, 0, key.length);
    }
}
