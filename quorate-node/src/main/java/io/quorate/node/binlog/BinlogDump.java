package io.quorate.node.binlog;

import static java.util.Objects.requireNonNull;

import io.quorate.base.Deadline;
import io.quorate.base.ErrorCode;
import io.quorate.base.Futures;
import io.quorate.base.SqlException;
import io.quorate.commit.CommitService;
import io.quorate.mysql.PacketWriter;
import io.quorate.node.changes.Change;
import io.quorate.node.changes.SchemaChange;
import io.quorate.schema.value.GtidSet;
import io.quorate.store.BinlogFile;
import io.quorate.store.ReadView;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Sends the binary log to one client, on a thread of its own that reads the next entries only when the socket has taken
 * the previous ones.
 */
final class BinlogDump implements BinlogCursor.Listener {

    /** Polling costs the write path nothing, and makes a batch of the entries of each interval. */
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    /** Lets a stream outlast a change of its node's role. */
    private static final Duration UNREADABLE_TIMEOUT = Duration.ofSeconds(2);

    /** Each send waits for one iteration of a busy event loop. This is just below the largest part of a response. */
    private static final int SEND_BYTES = 120 << 10;

    private static final byte[] NO_PACKETS = {};

    private final BinlogSource source;
    private final long groupId;
    private final DumpRequest request;
    private final DumpTarget target;
    private final PacketWriter out;
    private final LargeEntryGate gate;

    private @Nullable BinlogCursor cursor;
    private Deadline readableDeadline = Deadline.after(UNREADABLE_TIMEOUT);
    private long lastSendNanos = System.nanoTime();

    /** Whether the client has been told its first position. */
    private boolean hasStarted;

    /** Whether the client has the current transaction. */
    private boolean skipsTransaction;

    /** Whether the client's position is behind that of the cursor. */
    private boolean hasSkippedEvents;

    BinlogDump(
            BinlogSource source,
            long groupId,
            DumpRequest request,
            DumpTarget target,
            PacketWriter out,
            LargeEntryGate gate) {
        this.source = source;
        this.groupId = groupId;
        this.request = request;
        this.target = target;
        this.out = out;
        this.gate = gate;
    }

    /** Returns at the end of the log, if the request has one. */
    void sendLog() throws IOException {
        try {
            sendChanges();
        } finally {
            flushPackets();
        }
    }

    private void sendChanges() throws IOException {
        boolean isCurrent = confirmPrimary();
        long lastIndex = request.stopsAtEnd() ? source.commits().getVisibleIndex() : Long.MAX_VALUE;
        long confirmedIndex = source.commits().getVisibleIndex();
        BinlogCursor opened = source.openCursor(groupId, waitForStartFile(isCurrent), this);
        cursor = opened;
        while (true) {
            opened.writeFileEvents();
            boolean isAtEnd = opened.getNextIndex() > lastIndex;
            startAtRequestedPosition(isAtEnd || (isCurrent && opened.getNextIndex() > confirmedIndex));
            if (isAtEnd) {
                return;
            }
            int changeCount = gate.consumeBatch(
                    maxEntryBytes -> opened.readChanges(lastIndex, maxEntryBytes),
                    this::keepAlive,
                    opened::writeChange);
            if (changeCount == 0 || opened.getNextIndex() > source.store().getServedIndex()) {
                waitForChanges();
            }
        }
    }

    /** Returns whether this node is the primary, and shows every transaction that was committed before this call. */
    private boolean confirmPrimary() {
        CommitService commits = source.commits();
        long epoch = commits.getWritableEpoch();
        if (epoch != CommitService.NO_EPOCH) {
            Futures.joinFuture(CommitService.adaptCallback(callback -> commits.confirmRead(epoch, callback)));
        }
        return epoch != CommitService.NO_EPOCH;
    }

    private BinlogFile waitForStartFile(boolean isCurrent) {
        StartFinder finder = new StartFinder(source, groupId, request);
        while (true) {
            try (ReadView view = source.store().openReadView()) {
                BinlogFile file = finder.findStartFile(view, isCurrent || request.stopsAtEnd());
                if (file != null) {
                    return file;
                }
            }
            waitForChanges();
        }
    }

    private void waitForChanges() {
        flushPackets();
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        keepAlive();
    }

    /** Sends a heartbeat if one is due, or throws if the stream must end. */
    private void keepAlive() {
        if (!target.isOpen()) {
            throw new SqlException(ErrorCode.QUERY_INTERRUPTED, "The connection was closed");
        }
        requireSameGroup();
        try {
            source.checkReadable();
            readableDeadline = Deadline.after(UNREADABLE_TIMEOUT);
        } catch (SqlException e) {
            if (readableDeadline.isExpired()) {
                throw e;
            }
        }
        long periodNanos = request.heartbeatPeriod().toNanos();
        if (hasStarted && periodNanos > 0 && System.nanoTime() - lastSendNanos >= periodNanos) {
            writeHeartbeat();
            flushPackets();
        }
    }

    /** A recovery commits entries under another source than the cursor knows. */
    private void requireSameGroup() {
        if (source.groupId().getAsLong() != groupId) {
            throw new SqlException(ErrorCode.WRITE_REFUSED, "The group was recovered; connect again");
        }
    }

    @Override
    public void onFileStart() {
        skipsTransaction = false;
        hasSkippedEvents = false;
        if (hasStarted) {
            writeArtificialRotation(true);
        }
    }

    @Override
    public void onTransactionStart(UUID gtidSource, long number, Change change) {
        requireSameGroup();
        GtidSet gtids = request.gtids();
        skipsTransaction = gtids != null && gtids.contains(gtidSource, number);
        startAtRequestedPosition(false);
        if (hasStarted && !skipsTransaction && change.effect() instanceof SchemaChange schemaChange) {
            NumberingVerifier.verifyCutOver(
                    source, gate, change.index(), schemaChange, gtidSource + ":" + number, this::keepAlive);
        }
    }

    @Override
    public void onEvent(Event event) {
        startAtRequestedPosition(event.type() == Event.Type.ROTATE);
        if (!hasStarted) {
            return;
        }
        if (skipsTransaction && event.type() != Event.Type.ROTATE) {
            hasSkippedEvents = true;
            return;
        }
        if (hasSkippedEvents) {
            // A replica adds up the sizes of the events that it gets, unless a heartbeat corrects its position.
            writeHeartbeat();
        }
        event.writePacket(out, getCursor().getPosition() + event.getSizeBytes(), true);
        if (out.getLength() >= SEND_BYTES) {
            flushPackets();
        }
    }

    /** {@code isLastChance} says that no later event can start at the requested position. */
    private void startAtRequestedPosition(boolean isLastChance) {
        if (hasStarted) {
            return;
        }
        long position = getCursor().getPosition();
        if (position == request.position()) {
            hasStarted = true;
            writeArtificialRotation(request.expectsChecksum());
            if (position > FileEvents.FIRST_POSITION) {
                FileEvents.createFormatDescription(new Event.Origin(0, GtidNumbering.toServerId(groupId)))
                        .writePacket(out, 0, true);
            }
        } else if (position > request.position() || isLastChance) {
            throw new SqlException(
                    ErrorCode.BINLOG_UNREADABLE,
                    "No event of %s starts at position=%d"
                            .formatted(FileEvents.formatName(getCursor().getFileNumber()), request.position()));
        }
    }

    private void writeArtificialRotation(boolean hasChecksum) {
        FileEvents.createArtificialRotation(
                        GtidNumbering.toServerId(groupId),
                        getCursor().getFileNumber(),
                        getCursor().getPosition())
                .writePacket(out, 0, hasChecksum);
    }

    private void writeHeartbeat() {
        hasSkippedEvents = false;
        FileEvents.createHeartbeat(
                        GtidNumbering.toServerId(groupId), getCursor().getFileNumber())
                .writePacket(out, getCursor().getPosition(), true);
    }

    private BinlogCursor getCursor() {
        return requireNonNull(cursor);
    }

    private void flushPackets() {
        int byteCount = out.getLength();
        // Even without new packets, this sends those that the target has kept in its file.
        target.sendPackets(byteCount == 0 ? NO_PACKETS : out.drainBytes(), gate::isDelayingOthers);
        if (byteCount > 0) {
            out.ensureCapacity(Math.min(byteCount, SEND_BYTES) * 5 / 4);
            lastSendNanos = System.nanoTime();
        }
    }
}
