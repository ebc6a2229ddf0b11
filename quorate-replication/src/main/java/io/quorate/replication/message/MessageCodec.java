package io.quorate.replication.message;

import io.quorate.replication.EntryKind;
import io.quorate.replication.FieldReader;
import io.quorate.replication.FieldWriter;
import io.quorate.replication.LogEntry;
import io.quorate.replication.LogPosition;
import io.quorate.replication.MalformedDataException;
import io.quorate.replication.Membership;
import io.quorate.replication.NodeId;
import io.quorate.replication.Readiness;
import io.quorate.replication.TrustState;
import io.quorate.replication.message.Message.Append;
import io.quorate.replication.message.Message.AppendReply;
import io.quorate.replication.message.Message.CreateGroup;
import io.quorate.replication.message.Message.Fence;
import io.quorate.replication.message.Message.FenceReply;
import io.quorate.replication.message.Message.MarkStale;
import io.quorate.replication.message.Message.Nominate;
import io.quorate.replication.message.Message.NotMember;
import io.quorate.replication.message.Message.PauseWarning;
import io.quorate.replication.message.Message.Probe;
import io.quorate.replication.message.Message.ProbeReply;
import io.quorate.replication.message.Message.ReadBarrier;
import io.quorate.replication.message.Message.ResetLog;
import io.quorate.replication.message.Message.TailReply;
import io.quorate.replication.message.Message.TailRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The wire format of an {@link Envelope}: version, group id, epoch, message type and fields, all big-endian. */
public final class MessageCodec {
    /** The limit on an encoded message: one batch that ends with an entry of the largest size. */
    public static final int MAX_MESSAGE_BYTES = LogEntry.MAX_PAYLOAD_BYTES + (8 << 20);

    private static final int FORMAT_VERSION = 1;
    private static final List<Readiness> READINESS_CODES = List.of(
            Readiness.READY, Readiness.DEPRIORITIZED, Readiness.DELAYED, Readiness.UNABLE, Readiness.WARMING_UP);

    /** The readiness shares its byte with the remaining build steps, which are 0 below group version 4. */
    private static final int READINESS_BIT_COUNT = 3;

    private static final byte APPEND = 1;
    private static final byte APPEND_REPLY = 2;
    private static final byte RESET_LOG = 3;
    private static final byte MARK_STALE = 4;
    private static final byte READ_BARRIER = 5;
    private static final byte PROBE = 6;
    private static final byte PROBE_REPLY = 7;
    private static final byte NOMINATE = 8;
    private static final byte FENCE = 9;
    private static final byte FENCE_REPLY = 10;
    private static final byte TAIL_REQUEST = 11;
    private static final byte TAIL_REPLY = 12;
    private static final byte CREATE_GROUP = 13;
    private static final byte NOT_MEMBER = 14;
    private static final byte PAUSE_WARNING = 15;

    private MessageCodec() {}

    public static int getEncodedSize(Envelope envelope) {
        return FieldWriter.measure(writer -> writeEnvelope(writer, envelope));
    }

    /** Writes exactly {@link #getEncodedSize} bytes at the position of {@code output}. */
    public static void encode(Envelope envelope, ByteBuffer output) {
        FieldWriter.encode(writer -> writeEnvelope(writer, envelope), output);
    }

    /** Like {@link #encode}, in parts that share the large payloads of {@code envelope}. */
    public static List<ByteBuffer> encodeParts(Envelope envelope) {
        return FieldWriter.encodeParts(writer -> writeEnvelope(writer, envelope));
    }

    /**
     * Decodes the remaining bytes of {@code input}. The result does not refer to {@code input}.
     *
     * @throws MalformedDataException if they are not one valid message
     */
    public static Envelope decode(ByteBuffer input) throws MalformedDataException {
        return FieldReader.decode(
                "peer message",
                FORMAT_VERSION,
                input,
                reader -> new Envelope(reader.readLong(), reader.readCounter(), readMessage(reader)));
    }

    private static void writeEnvelope(FieldWriter writer, Envelope envelope) {
        writer.writeByte(FORMAT_VERSION).writeLong(envelope.groupId()).writeLong(envelope.epoch());
        switch (envelope.message()) {
            case Append append ->
                writeEntries(
                        writer.writeByte(APPEND)
                                .writeLong(append.round())
                                .writeLong(append.commitIndex())
                                .writePosition(append.previous()),
                        append.entries());
            case AppendReply reply -> writeAppendReply(writer.writeByte(APPEND_REPLY), reply);
            case ResetLog reset ->
                writer.writeByte(RESET_LOG)
                        .writeBase(reset.base())
                        .writeList(reset.snapshotSources(), source -> writer.writeString(source.name()));
            case MarkStale(long nonce) -> writer.writeByte(MARK_STALE).writeLong(nonce);
            case ReadBarrier(long nonce, long index) ->
                writer.writeByte(READ_BARRIER).writeLong(nonce).writeLong(index);
            case Probe(long token) -> writer.writeByte(PROBE).writeLong(token);
            case ProbeReply reply ->
                writeReport(
                        writer.writeByte(PROBE_REPLY).writeLong(reply.token()).writeBoolean(reply.primaryLost()),
                        reply.report());
            case PauseWarning() -> writer.writeByte(PAUSE_WARNING);
            case NotMember() -> writer.writeByte(NOT_MEMBER);
            case Nominate(boolean switchover) -> writer.writeByte(NOMINATE).writeBoolean(switchover);
            case Fence(long token) -> writer.writeByte(FENCE).writeLong(token);
            case FenceReply reply ->
                writeReport(
                        writer.writeByte(FENCE_REPLY).writeLong(reply.token()).writeBoolean(reply.promised()),
                        reply.report());
            case TailRequest request ->
                writer.writeByte(TAIL_REQUEST).writeLong(request.token()).writePosition(request.hint());
            case TailReply reply ->
                writeEntries(
                        writer.writeByte(TAIL_REPLY).writeLong(reply.token()).writePosition(reply.previous()),
                        reply.entries());
            case CreateGroup(Membership membership) ->
                writer.writeByte(CREATE_GROUP).writeBytes(membership.encode());
        }
    }

    private static Message readMessage(FieldReader reader) {
        byte type = reader.readByte();
        return switch (type) {
            case APPEND -> readAppend(reader);
            case APPEND_REPLY ->
                new AppendReply(
                        reader.readCounter(),
                        reader.readCounter(),
                        reader.readBoolean() ? reader.readPosition() : null,
                        reader.readBoolean(),
                        readReport(reader));
            case RESET_LOG -> new ResetLog(reader.readBase(), reader.readList(() -> new NodeId(reader.readString())));
            case MARK_STALE -> new MarkStale(reader.readLong());
            case READ_BARRIER -> new ReadBarrier(reader.readLong(), reader.readCounter());
            case PROBE -> new Probe(reader.readLong());
            case PROBE_REPLY -> new ProbeReply(reader.readLong(), reader.readBoolean(), readReport(reader));
            case PAUSE_WARNING -> new PauseWarning();
            case NOT_MEMBER -> new NotMember();
            case NOMINATE -> new Nominate(reader.readBoolean());
            case FENCE -> new Fence(reader.readLong());
            case FENCE_REPLY -> new FenceReply(reader.readLong(), reader.readBoolean(), readReport(reader));
            case TAIL_REQUEST -> new TailRequest(reader.readLong(), reader.readPosition());
            case TAIL_REPLY -> readTailReply(reader);
            case CREATE_GROUP -> new CreateGroup(Membership.decode(reader.readBytes()));
            default -> throw reader.createError("unknown message type=" + type);
        };
    }

    private static void writeAppendReply(FieldWriter writer, AppendReply reply) {
        LogPosition hint = reply.mismatchHint();
        writer.writeLong(reply.round()).writeLong(reply.durableIndex()).writeBoolean(hint != null);
        if (hint != null) {
            writer.writePosition(hint);
        }
        writeReport(writer.writeBoolean(reply.needsReadBarrier()), reply.report());
    }

    private static Append readAppend(FieldReader reader) {
        long round = reader.readCounter();
        long commitIndex = reader.readCounter();
        LogPosition previous = reader.readPosition();
        return new Append(round, previous, readEntries(reader, previous), commitIndex);
    }

    private static TailReply readTailReply(FieldReader reader) {
        long token = reader.readLong();
        LogPosition previous = reader.readPosition();
        return new TailReply(token, previous, readEntries(reader, previous));
    }

    /** Indexes are consecutive and the epoch changes only at an EPOCH_START entry, so other entries omit both. */
    private static void writeEntries(FieldWriter writer, List<LogEntry> entries) {
        writer.writeLength(entries.size());
        for (LogEntry entry : entries) {
            writer.writeByte(entry.kind().getCode()).writeBytes(entry.payload());
            if (entry.kind() == EntryKind.EPOCH_START) {
                writer.writeLong(entry.epoch());
            }
        }
    }

    private static List<LogEntry> readEntries(FieldReader reader, LogPosition previous) {
        int entryCount = reader.readLength();
        List<LogEntry> entries = new ArrayList<>();
        long epoch = previous.epoch();
        for (int offset = 1; offset <= entryCount; offset++) {
            EntryKind kind = EntryKind.fromCode(reader.readByte());
            byte[] payload = reader.readBytes();
            if (kind == EntryKind.EPOCH_START) {
                epoch = reader.readCounter();
            } else if (kind == EntryKind.MEMBERSHIP
                    && Membership.decode(payload).members().isEmpty()) {
                throw reader.createError("a membership entry has no members");
            }
            entries.add(new LogEntry(epoch, previous.index() + offset, kind, payload));
        }
        return entries;
    }

    /** A report ends its message, so its last field is optional. That field is 0 below group version 5. */
    private static void writeReport(FieldWriter writer, NodeReport report) {
        writer.writeTrust(report.trust())
                .writeLong(report.incarnation())
                .writeLong(report.nonce())
                .writeByte(READINESS_CODES.indexOf(report.readiness())
                        | (report.remainingBuildSteps() << READINESS_BIT_COUNT))
                .writePosition(report.basePosition())
                .writePosition(report.lastPosition())
                .writeLong(report.commitIndex())
                .writeLong(report.appliedIndex());
        if (report.appliedEpoch() > 0) {
            writer.writeLong(report.appliedEpoch());
        }
    }

    private static NodeReport readReport(FieldReader reader) {
        TrustState trust = reader.readTrust();
        long incarnation = reader.readCounter();
        long nonce = reader.readLong();
        int readinessAndSteps = Byte.toUnsignedInt(reader.readByte());
        return new NodeReport(
                trust,
                incarnation,
                nonce,
                reader.decodeCode(readinessAndSteps & ((1 << READINESS_BIT_COUNT) - 1), READINESS_CODES),
                reader.readPosition(),
                reader.readPosition(),
                reader.readCounter(),
                reader.readCounter(),
                readinessAndSteps >>> READINESS_BIT_COUNT,
                reader.hasRemaining() ? reader.readCounter() : 0);
    }
}
