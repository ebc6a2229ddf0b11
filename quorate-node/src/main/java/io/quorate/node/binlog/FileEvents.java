package io.quorate.node.binlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.mysql.PacketWriter;
import io.quorate.schema.ServerProperties;
import io.quorate.schema.value.GtidSet;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names of the files, and the events that are part of no transaction. */
final class FileEvents {
    /** The size of the magic number that precedes the first event. */
    static final long FIRST_POSITION = 4;

    private static final String NAME_PREFIX = "quorate-bin.";
    private static final Pattern NAME = Pattern.compile(Pattern.quote(NAME_PREFIX) + "(\\d{6,18})");
    private static final int BINLOG_VERSION = 4;
    private static final int SERVER_VERSION_BYTES = 50;
    private static final int CRC32_ALGORITHM = 1;
    private static final int ARTIFICIAL_FLAG = 0x20;
    private static final int IGNORABLE_FLAG = 0x80;

    /** The size of the fixed part of each event type of MySQL 8.4, from code 1 on. */
    private static final byte[] POST_HEADER_SIZES = {
        0, 13, 0, 8, 0, 0, 0, 0, 4, 0, 4, 0, 0, 0, 99, 0, 4, 26, 8, 0, 0, 0, 0, 0, 0, 2, 0, 0, 0, 10, 10, 10, 42, 42, 0,
        18, 52, 0, 10, 40, 0, 0
    };

    private FileEvents() {}

    static String formatName(long fileNumber) {
        return NAME_PREFIX + "%06d".formatted(fileNumber);
    }

    /** Returns the number of the file {@code name}, or 0, which no file has. */
    static long parseName(String name) {
        Matcher matcher = NAME.matcher(name);
        return matcher.matches() ? Long.parseLong(matcher.group(1)) : 0;
    }

    static Event createFormatDescription(Event.Origin origin) {
        // The time of creation is 0, because another value makes a replica drop its temporary tables.
        return new Event(
                Event.Type.FORMAT_DESCRIPTION,
                origin,
                new PacketWriter()
                        .writeShort(BINLOG_VERSION)
                        .writeBytes(Arrays.copyOf(ServerProperties.VERSION.getBytes(UTF_8), SERVER_VERSION_BYTES))
                        .writeInt(0)
                        .writeByte(Event.HEADER_BYTES)
                        .writeBytes(POST_HEADER_SIZES)
                        .writeByte(CRC32_ALGORITHM));
    }

    static Event createPreviousGtids(Event.Origin origin, GtidSet gtids) {
        PacketWriter body = new PacketWriter();
        GtidCodec.writeSet(gtids, body);
        return new Event(Event.Type.PREVIOUS_GTIDS, IGNORABLE_FLAG, origin, body.drainBytes());
    }

    /** Returns the last event of the file before {@code nextFileNumber}. */
    static Event createRotation(Event.Origin origin, long nextFileNumber) {
        return new Event(Event.Type.ROTATE, 0, origin, encodePosition(nextFileNumber, FIRST_POSITION));
    }

    /** Returns the event that tells a client where the stream continues. It is in no file. */
    static Event createArtificialRotation(int serverId, long fileNumber, long position) {
        return new Event(
                Event.Type.ROTATE,
                ARTIFICIAL_FLAG,
                new Event.Origin(0, serverId),
                encodePosition(fileNumber, position));
    }

    static Event createHeartbeat(int serverId, long fileNumber) {
        return new Event(
                Event.Type.HEARTBEAT,
                0,
                new Event.Origin(0, serverId),
                formatName(fileNumber).getBytes(UTF_8));
    }

    private static byte[] encodePosition(long fileNumber, long position) {
        return new PacketWriter()
                .writeInteger(position, Long.BYTES)
                .writeString(formatName(fileNumber))
                .drainBytes();
    }
}
