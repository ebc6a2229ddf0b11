package io.quorate.store.check;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one node holds in a key range.
 *
 * @param entries excludes the index entries that were found to match no row
 * @param nextKey the first key that was not read, in hexadecimal; null if the range was read to its end
 * @param mismatchCount the rows that lack an index entry, or the index entries that match no row
 * @param keyHashes of the keys in {@code entries}; empty unless the query was detailed
 */
public record RangeDigest(EntryDigest entries, @Nullable String nextKey, long mismatchCount, List<Long> keyHashes) {}
