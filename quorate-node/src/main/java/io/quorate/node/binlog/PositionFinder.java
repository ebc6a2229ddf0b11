package io.quorate.node.binlog;

import io.quorate.base.Deadline;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.node.changes.Change;
import io.quorate.sql.api.BinaryLog;
import io.quorate.store.BinlogFile;
import io.quorate.store.ReadView;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes positions by encoding the events before them. It continues from its last result. Thread-safe. */
final class PositionFinder {
    /** An entry can be applied before this node has written it. */
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

    private final BinlogSource source;
    private @Nullable BinlogCursor lastCursor;

    PositionFinder(BinlogSource source) {
        this.source = source;
    }

    /** Returns the position after the entry at {@code index}, or throws error 1236. */
    synchronized BinaryLog.Position findPosition(long groupId, long index) {
        BinlogCursor cursor = openCursor(groupId, index);
        lastCursor = null;
        try {
            Deadline deadline = Deadline.after(WRITE_TIMEOUT);
            while (true) {
                cursor.writeFileEvents();
                if (cursor.getNextIndex() > index) {
                    break;
                }
                if (deadline.isExpired()) {
                    throw new IOException("log index=%d is not on its disk after timeout=%d s"
                            .formatted(index, WRITE_TIMEOUT.toSeconds()));
                }
                // An entry above the size of a file ends its file, so the cursor starts after it.
                List<Change> changes = cursor.readChanges(index, Integer.MAX_VALUE);
                changes.forEach(cursor::writeChange);
                if (changes.isEmpty()) {
                    deadline.sleepAtMost(POLL_INTERVAL);
                }
            }
        } catch (IOException e) {
            throw BinlogSource.createReadError(e);
        }
        lastCursor = cursor;
        return new BinaryLog.Position(FileEvents.formatName(cursor.getFileNumber()), cursor.getPosition());
    }

    private BinlogCursor openCursor(long groupId, long index) {
        BinlogFile file;
        try (ReadView view = source.store().openReadView()) {
            file = view.getHistory().getBinlogIndex().findFileBefore(candidate -> candidate.firstIndex() > index + 1);
        }
        if (file == null) {
            throw new SqlException(
                    ErrorCode.BINLOG_UNREADABLE,
                    "The binary log starts after log index=" + index + "; take a new snapshot");
        }
        BinlogCursor last = lastCursor;
        return last != null
                        && last.getGroupId() == groupId
                        && last.getFileNumber() == file.number()
                        && last.getNextIndex() <= index + 1
                ? last
                : source.openCursor(groupId, file, BinlogCursor.Listener.NONE);
    }
}
