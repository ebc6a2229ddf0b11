package io.quorate.store;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;

/** Writes the records of the {@link BinlogIndex}, which depend only on applied entries. Only the apply thread uses it. */
final class BinlogIndexRecorder {
    /** Stands for the events that surround the rows of an entry. */
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private long fileNumber;
    private long fileBytes;
    private long fileFirstIndex;
    private long previousFileFirstIndex;
    private boolean hasUnwrittenChange;

    BinlogIndexRecorder(Database database) {
        byte[] record = database.readMetadata(BinlogIndex.LAST_FILE_KEY);
        if (record != null) {
            ByteReader reader = new ByteReader(record);
            fileNumber = reader.readVarLong();
            fileBytes = reader.readVarLong();
            fileFirstIndex = readFirstIndex(database, fileNumber);
            previousFileFirstIndex = readFirstIndex(database, fileNumber - 1);
        }
    }

    private static long readFirstIndex(Database database, long number) {
        byte[] record = database.readMetadata(BinlogIndex.FILE_PREFIX + number);
        return record == null ? 0 : BinlogFile.decode(number, record).firstIndex();
    }

    /** Returns 0 during the first file. */
    long getPreviousFileFirstIndex() {
        return previousFileFirstIndex;
    }

    /** Counts the records of the {@link LogHistory} toward the size of the file, which bounds the history that one file needs. */
    void recordHistoryBytes(long byteCount) {
        fileBytes += byteCount;
        hasUnwrittenChange = true;
    }

    void startFile(long firstIndex, long timeMicros, Batch batch) {
        fileNumber++;
        fileBytes = 0;
        previousFileFirstIndex = fileFirstIndex;
        fileFirstIndex = firstIndex;
        hasUnwrittenChange = true;
        batch.putMetadata(
                BinlogIndex.FILE_PREFIX + fileNumber, new BinlogFile(fileNumber, firstIndex, timeMicros).encode());
        if (fileNumber > BinlogIndex.MAX_FILE_COUNT) {
            batch.deleteMetadata(BinlogIndex.FILE_PREFIX + (fileNumber - BinlogIndex.MAX_FILE_COUNT));
        }
    }

    /** The entry that fills a file ends it, so the last file is always small. */
    void recordEntry(long index, int payloadBytes, long timeMicros, Batch batch) {
        if (fileNumber == 0) {
            return;
        }
        fileBytes += ENTRY_OVERHEAD_BYTES + payloadBytes;
        hasUnwrittenChange = true;
        if (fileBytes >= BinlogIndex.FILE_BYTES) {
            startFile(index + 1, timeMicros, batch);
        }
    }

    /** A new epoch or membership starts a file, which a restored group and a node with a new snapshot then have whole. */
    void recordControlEntry(long index, long timeMicros, Batch batch) {
        if (fileBytes > 0) {
            startFile(index, timeMicros, batch);
        }
        recordEntry(index, 0, timeMicros, batch);
    }

    void recordStatementCount(long index, int statementCount, Batch batch) {
        if (statementCount > 1) {
            batch.putMetadata(BinlogIndex.STATEMENT_COUNT_PREFIX + index, statementCount);
        }
    }

    void writeChange(Batch batch) {
        if (hasUnwrittenChange) {
            ByteWriter writer = new ByteWriter(2 * Long.BYTES);
            writer.writeVarLong(fileNumber);
            writer.writeVarLong(fileBytes);
            batch.putMetadata(BinlogIndex.LAST_FILE_KEY, writer.toByteArray());
            hasUnwrittenChange = false;
        }
    }
}
