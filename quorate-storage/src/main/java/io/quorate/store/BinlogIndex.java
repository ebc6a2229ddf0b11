package io.quorate.store;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ByteReader;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How the log entries map to the files and the transactions of the binary log (journal/binary-log.md). It is the same on
 * every node at one index, and valid until its read view is closed.
 */
public final class BinlogIndex {
    public static final String KEY_PREFIX = "binlog/";

    /** The size at which a file ends. A reader finds a position by encoding its file from the start. */
    public static final long FILE_BYTES = 8 << 20;

    static final int MAX_FILE_COUNT = 1 << 16;
    static final String FILE_PREFIX = KEY_PREFIX + "file/";
    static final String LAST_FILE_KEY = KEY_PREFIX + "last-file";
    static final String STATEMENT_COUNT_PREFIX = KEY_PREFIX + "statement-count/";

    private final StoreVersion version;

    BinlogIndex(StoreVersion version) {
        this.version = version;
    }

    /** Returns the number of the file that the next entry continues, or 0 below group version 4. */
    public long getLastFileNumber() {
        byte[] record = version.readMetadata(LAST_FILE_KEY);
        return record == null ? 0 : new ByteReader(record).readVarLong();
    }

    public @Nullable BinlogFile findFile(long number) {
        byte[] record = version.readMetadata(FILE_PREFIX + number);
        return record == null ? null : BinlogFile.decode(number, record);
    }

    /** Returns the oldest file that meets {@code condition}, which every later file must also meet, or null. */
    public @Nullable BinlogFile findFirstFile(Predicate<BinlogFile> condition) {
        long high = getLastFileNumber();
        long low = Math.max(1, high - MAX_FILE_COUNT + 1);
        BinlogFile found = null;
        while (low <= high) {
            BinlogFile file = requireNonNull(findFile((low + high) >>> 1));
            if (condition.test(file)) {
                found = file;
                high = file.number() - 1;
            } else {
                low = file.number() + 1;
            }
        }
        return found;
    }

    /** Returns the newest file that does not meet the {@code condition} of {@link #findFirstFile}, or null. */
    public @Nullable BinlogFile findFileBefore(Predicate<BinlogFile> condition) {
        BinlogFile next = findFirstFile(condition);
        return findFile(next == null ? getLastFileNumber() : next.number() - 1);
    }

    /** Returns the number of DDL statements, by log index, of each entry that ever had several. */
    public NavigableMap<Long, Integer> listStatementCounts() {
        NavigableMap<Long, Integer> counts = new TreeMap<>();
        version.listMetadata(STATEMENT_COUNT_PREFIX)
                .forEach((index, record) -> counts.put(Long.valueOf(index), (int) Database.decodeNumber(record)));
        return counts;
    }
}
