package io.quorate.node.binlog;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.mysql.PacketWriter;
import io.quorate.node.changes.Change;
import io.quorate.node.changes.ChangeReader;
import io.quorate.node.changes.RowChanges;
import io.quorate.node.changes.SchemaChange;
import io.quorate.schema.ServerProperties;
import io.quorate.store.BinlogFile;
import io.quorate.store.BinlogIndex;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Produces the events of the binary log from the start of a file on. They and their positions depend only on replicated
 * state. Not thread-safe.
 */
final class BinlogCursor {
    private static final int MAY_HAVE_STATEMENTS_FLAG = 1;
    private static final int LOGICAL_CLOCK_TYPE = 2;
    private static final int COMMIT_TIME_BYTES = 7;

    /** Receives the events. The cursor is at the start of an event during each call. */
    interface Listener {
        Listener NONE = new Listener() {};

        default void onFileStart() {}

        default void onTransactionStart(UUID source, long number, Change change) {}

        default void onEvent(Event event) {}
    }

    private final Store store;
    private final long groupId;
    private final ChangeReader reader;
    private final Listener listener;
    private final PacketWriter body = new PacketWriter();
    private final TransactionEncoder encoder = new TransactionEncoder(this::writeEvent);

    private BinlogFile file;
    private @Nullable GtidNumbering numbering;
    private long position = FileEvents.FIRST_POSITION;
    private long timeMicros;
    private long lastNumber;
    private long lastNumberBeforeFile;

    /** Earlier entries keep the events of release 0.3.0, because its nodes serve them at the same positions. */
    private long version5Index = Long.MAX_VALUE;

    /** {@code reader} must be at the first index of {@code file}. */
    BinlogCursor(Store store, long groupId, BinlogFile file, ChangeReader reader, Listener listener) {
        this.store = store;
        this.groupId = groupId;
        this.file = file;
        this.reader = reader;
        this.listener = listener;
    }

    long getGroupId() {
        return groupId;
    }

    long getFileNumber() {
        return file.number();
    }

    long getPosition() {
        return position;
    }

    long getNextIndex() {
        return reader.getNextIndex();
    }

    /** Writes the first events of the first file once, and moves to the next file if that starts at the next index. */
    void writeFileEvents() {
        if (numbering == null) {
            startFile();
        }
        BinlogFile next;
        try (ReadView view = store.openReadView()) {
            next = findNextFile(view);
        }
        if (next != null && next.firstIndex() == getNextIndex()) {
            writeEvent(FileEvents.createRotation(createOrigin(next.firstIndex() - 1), next.number()));
            file = next;
            position = FileEvents.FIRST_POSITION;
            startFile();
        }
    }

    /** Returns the next changes of the current file up to {@code lastIndex}, for {@link #writeChange}. */
    List<Change> readChanges(long lastIndex, int maxEntryBytes) throws IOException {
        try (ReadView view = store.openReadView()) {
            BinlogFile next = findNextFile(view);
            if (version5Index == Long.MAX_VALUE) {
                version5Index = view.getHistory().getVersion5Index();
            }
            return reader.readChanges(
                    view, next == null ? lastIndex : Math.min(lastIndex, next.firstIndex() - 1), maxEntryBytes);
        }
    }

    private @Nullable BinlogFile findNextFile(ReadView view) {
        BinlogIndex index = view.getHistory().getBinlogIndex();
        BinlogFile next = index.findFile(file.number() + 1);
        if (next == null && index.getLastFileNumber() > file.number()) {
            throw new SqlException(
                    ErrorCode.BINLOG_UNREADABLE,
                    "The binary log no longer has " + FileEvents.formatName(file.number() + 1));
        }
        return next;
    }

    private void startFile() {
        GtidNumbering current;
        try (ReadView view = store.openReadView()) {
            current = GtidNumbering.read(groupId, view.getHistory());
        }
        numbering = current;
        timeMicros = file.startTimeMicros();
        lastNumber = current.getLastNumber(file.firstIndex() - 1);
        lastNumberBeforeFile = lastNumber;
        // A recovery can make another group log the first entry of a file that clients have already seen.
        Event.Origin origin = createOrigin(file.firstIndex() - 1);
        listener.onFileStart();
        writeEvent(FileEvents.createFormatDescription(origin));
        writeEvent(FileEvents.createPreviousGtids(origin, current.listGtids(file.firstIndex() - 1)));
    }

    void writeChange(Change change) {
        timeMicros = Math.max(timeMicros, change.commitTimeMicros());
        Event.Origin origin = createOrigin(change.index());
        List<Query> queries = List.of();
        int transactionCount = 1;
        boolean isVersion5 = change.index() > version5Index;
        if (change.effect() instanceof SchemaChange schemaChange) {
            queries = DdlQueries.listQueries(schemaChange, isVersion5);
            transactionCount = schemaChange.transition().countStatements();
        }
        for (int index = 0; index < transactionCount; index++) {
            startTransaction(change, origin, index < queries.size());
            if (index < queries.size()) {
                writeEvent(queries.get(index).createEvent(origin));
            } else {
                encoder.writeRows(
                        change.effect() instanceof RowChanges rows ? rows : null, change.index(), origin, isVersion5);
            }
        }
    }

    /** Each transaction depends on the previous one. Its size is not known in advance, which 0 stands for. */
    private void startTransaction(Change change, Event.Origin origin, boolean isStatement) {
        UUID source = GtidNumbering.toSource(requireNonNull(numbering).findGroupId(change.index()));
        long number = ++lastNumber;
        listener.onTransactionStart(source, number, change);
        body.writeByte(isStatement ? MAY_HAVE_STATEMENTS_FLAG : 0);
        GtidCodec.writeSource(source, body);
        body.writeInteger(number, Long.BYTES)
                .writeByte(LOGICAL_CLOCK_TYPE)
                .writeInteger(number - lastNumberBeforeFile - 1, Long.BYTES)
                .writeInteger(number - lastNumberBeforeFile, Long.BYTES)
                .writeInteger(origin.timeMicros(), COMMIT_TIME_BYTES)
                .writeLengthEncodedInteger(0)
                .writeInt(ServerProperties.VERSION_NUMBER);
        writeEvent(new Event(Event.Type.GTID, origin, body));
    }

    private Event.Origin createOrigin(long index) {
        return new Event.Origin(
                timeMicros, GtidNumbering.toServerId(requireNonNull(numbering).findGroupId(index)));
    }

    private void writeEvent(Event event) {
        listener.onEvent(event);
        position += event.getSizeBytes();
    }
}
