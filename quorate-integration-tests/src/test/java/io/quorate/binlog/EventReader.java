package io.quorate.binlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.Address;
import io.quorate.cluster.security.Credentials;
import io.quorate.mysql.Command;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PacketWriter;
import io.quorate.mysql.Responses;
import io.quorate.mysql.SocketClient;
import io.quorate.schema.value.GtidSet;
import io.quorate.testing.ClusterFixture;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;

/** Requests the binary log as the admin account, and reads its events without decoding their bodies. */
public final class EventReader implements AutoCloseable {
    static final int QUERY = 2;
    static final int ROTATE = 4;
    static final int XID = 16;
    static final int HEARTBEAT = 27;
    static final int WRITE_ROWS = 30;
    static final int GTID = 33;

    private static final int BODY_OFFSET = 20;
    private static final int COMMIT_TIME_OFFSET = BODY_OFFSET + 42;

    /** The packet of one event, whose first byte precedes the header. */
    public record Event(ByteBuffer packet) {
        int getType() {
            return packet.get(5);
        }

        long getEndPosition() {
            return Integer.toUnsignedLong(packet.getInt(14));
        }

        long getXid() {
            return packet.getLong(BODY_OFFSET);
        }

        /** For a GTID event. */
        Instant getCommitTime() {
            return Instant.EPOCH.plus(packet.getLong(COMMIT_TIME_OFFSET) << Byte.SIZE >>> Byte.SIZE, ChronoUnit.MICROS);
        }

        public boolean containsText(String text) {
            return StandardCharsets.ISO_8859_1
                    .decode(packet.duplicate())
                    .toString()
                    .contains(text);
        }
    }

    private final SocketClient client;

    EventReader(Address address, String user, String password) throws IOException {
        client = new SocketClient(address.port(), user, password, "");
        sendCommand(
                Command.QUERY,
                out -> out.writeString("SET @source_binlog_checksum = 'CRC32', @source_heartbeat_period = 200000000"));
        assertThat(client.readPacket().getType()).isEqualTo(Responses.OK);
    }

    public EventReader(ClusterFixture cluster, Address address) throws IOException {
        this(
                address,
                Credentials.ADMIN_USER,
                cluster.getCluster().getCredentials().adminPassword());
    }

    EventReader requestPosition(String fileName, long offset, boolean stopsAtEnd) throws IOException {
        sendCommand(
                Command.BINLOG_DUMP,
                out -> out.writeInt((int) offset)
                        .writeShort(stopsAtEnd ? 1 : 0)
                        .writeInt(7)
                        .writeString(fileName));
        return this;
    }

    public EventReader requestGtids(String text, boolean stopsAtEnd) throws IOException {
        byte[] gtids = encodeGtids(GtidSet.parse(text));
        sendCommand(
                Command.BINLOG_DUMP_GTID,
                out -> out.writeShort(stopsAtEnd ? 1 : 0)
                        .writeInt(7)
                        .writeInt(0)
                        .writeInteger(4, Long.BYTES)
                        .writeInt(gtids.length)
                        .writeBytes(gtids));
        return this;
    }

    private static byte[] encodeGtids(GtidSet set) {
        PacketWriter out = new PacketWriter().writeInteger(set.listSources().size(), Long.BYTES);
        for (UUID source : set.listSources()) {
            out.writeBytes(HexFormat.of().parseHex(source.toString().replace("-", "")));
            out.writeInteger(set.getIntervals(source).size(), Long.BYTES);
            set.getIntervals(source)
                    .forEach(
                            (first, last) -> out.writeInteger(first, Long.BYTES).writeInteger(last + 1, Long.BYTES));
        }
        return out.drainBytes();
    }

    private void sendCommand(int type, UnaryOperator<PacketWriter> body) throws IOException {
        client.sendBytes(body.apply(new PacketWriter().beginPacket().writeByte(type))
                .endPacket()
                .drainBytes());
    }

    /** Returns null at the end of the log or of the connection, and throws the server's error. */
    Event readEvent() throws IOException {
        Packet packet = client.readPacket();
        if (packet == null || packet.getType() == Responses.EOF) {
            return null;
        }
        if (packet.getType() == Responses.ERROR) {
            throw Responses.readError(packet);
        }
        return new Event(ByteBuffer.wrap(packet.payload()).order(ByteOrder.LITTLE_ENDIAN));
    }

    /** Reads to the end, closes the connection, and returns the events of the transactions. */
    public List<Event> readTransactions() throws IOException {
        try (client) {
            List<Event> events = new ArrayList<>();
            for (Event event = readEvent(); event != null; event = readEvent()) {
                if (event.getType() == GTID || (!events.isEmpty() && event.getType() != HEARTBEAT)) {
                    events.add(event);
                }
            }
            return events;
        }
    }

    @Override
    public void close() throws IOException {
        client.close();
    }
}
