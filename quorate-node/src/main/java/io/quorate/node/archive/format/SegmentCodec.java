package io.quorate.node.archive.format;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.replication.EntryKind;
import io.quorate.replication.LogEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;

/** Collects consecutive entries into segments, and reads them back. Not thread-safe. */
public final class SegmentCodec {
    private static final int TARGET_BYTES = 8 << 20;

    /** Summaries can be 50 times the size of their entries, and are held as objects, as JSON and encrypted. */
    private static final int TARGET_SUMMARY_BYTES = 2 << 20;

    private static final List<ArchivedEntry.Outcome> OUTCOMES = List.of(ArchivedEntry.Outcome.values());

    private final Archive archive;
    private final long groupId;
    private final ByteWriter buffer = new ByteWriter();
    private final List<ChangeSummary> changes = new ArrayList<>();
    private long summaryBytes;
    private long firstIndex;
    private long lastIndex;
    private long lastTimeMicros;

    public SegmentCodec(Archive archive, long groupId) {
        this.archive = archive;
        this.groupId = groupId;
    }

    /** Uploads the payload of a large entry at once, in parts, so that the buffer stays small. */
    public void addEntry(ArchivedEntry archived, List<ChangeSummary> summaries) {
        LogEntry entry = archived.entry();
        byte[] payload = entry.payload();
        if (isEmpty()) {
            firstIndex = entry.index();
        }
        buffer.writeVarLong(entry.epoch());
        buffer.writeByte(entry.kind().getCode());
        buffer.writeByte(OUTCOMES.indexOf(archived.outcome()));
        buffer.writeVarInt(payload.length);
        if (payload.length <= Archive.PART_BYTES) {
            buffer.writeBytes(payload);
        } else {
            for (int offset = 0; offset < payload.length; offset += Archive.PART_BYTES) {
                archive.writeObject(
                        new ObjectName.EntryPart(groupId, entry.index(), offset / Archive.PART_BYTES),
                        ByteBuffer.wrap(payload, offset, Math.min(Archive.PART_BYTES, payload.length - offset)));
            }
        }
        changes.addAll(summaries);
        summaryBytes += ChangeSummary.estimateBytes(summaries);
        lastIndex = entry.index();
        lastTimeMicros = Math.max(lastTimeMicros, archived.readCommitTimeMicros());
    }

    public boolean isEmpty() {
        return buffer.length() == 0;
    }

    public boolean isFull() {
        return buffer.length() >= TARGET_BYTES - (TARGET_BYTES >> 4) || getFreeSummaryBytes() <= 0;
    }

    public long getFreeSummaryBytes() {
        return TARGET_SUMMARY_BYTES - summaryBytes;
    }

    /** Uploads the collected entries, and starts the next segment. */
    public ObjectName.Segment writeSegment() {
        ObjectName.Segment name =
                new ObjectName.Segment(groupId, firstIndex, lastIndex, lastTimeMicros, !changes.isEmpty());
        if (name.hasChanges()) {
            archive.writeJson(name.toChanges(), changes);
        }
        archive.writeObject(name, ByteBuffer.wrap(buffer.array(), 0, buffer.length()));
        discardEntries();
        return name;
    }

    public void discardEntries() {
        buffer.reset();
        changes.clear();
        summaryBytes = 0;
    }

    /** Downloads and authenticates a segment. The iterator downloads each large entry when it reaches it. */
    public static Iterator<ArchivedEntry> readSegment(Archive archive, ObjectName.Segment name) {
        ByteReader reader = new ByteReader(archive.readObject(name));
        return LongStream.rangeClosed(name.firstIndex(), name.lastIndex())
                .mapToObj(index -> readEntry(archive, name.groupId(), index, reader))
                .iterator();
    }

    private static ArchivedEntry readEntry(Archive archive, long groupId, long index, ByteReader reader) {
        long epoch = reader.readVarLong();
        EntryKind kind = EntryKind.fromCode((byte) reader.readByte());
        ArchivedEntry.Outcome outcome = OUTCOMES.get(reader.readByte());
        int length = reader.readVarInt();
        if (length <= Archive.PART_BYTES) {
            return new ArchivedEntry(new LogEntry(epoch, index, kind, reader.readBytes(length)), outcome);
        }
        ByteBuffer payload = ByteBuffer.allocate(length);
        for (int partNumber = 0; payload.hasRemaining(); partNumber++) {
            payload.put(archive.readObject(new ObjectName.EntryPart(groupId, index, partNumber)));
        }
        return new ArchivedEntry(new LogEntry(epoch, index, kind, payload.array()), outcome);
    }

    public static List<ChangeSummary> readChanges(Archive archive, ObjectName.Segment name) {
        return name.hasChanges() ? List.of(archive.readJson(name.toChanges(), ChangeSummary[].class)) : List.of();
    }
}
