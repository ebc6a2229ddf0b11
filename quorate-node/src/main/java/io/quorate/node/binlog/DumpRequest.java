package io.quorate.node.binlog;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.mysql.Command;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PayloadReader;
import io.quorate.schema.value.GtidSet;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A client's request for the binary log.
 *
 * @param gtids the transactions that the client has, or null if it asks by {@code fileName} and {@code position}
 * @param fileName empty for the oldest file
 * @param stopsAtEnd whether the stream ends after the last committed transaction, instead of waiting for more
 * @param expectsChecksum whether the client expects a checksum before the first format description declares it
 * @param heartbeatPeriod zero for no heartbeats
 */
public record DumpRequest(
        @Nullable GtidSet gtids,
        String fileName,
        long position,
        boolean stopsAtEnd,
        boolean expectsChecksum,
        Duration heartbeatPeriod) {
    private static final int NON_BLOCKING_FLAG = 1;

    /** Decodes COM_BINLOG_DUMP or COM_BINLOG_DUMP_GTID. A client passes its options in {@code userVariables}. */
    public static DumpRequest decode(Packet command, Map<String, Object> userVariables) {
        PayloadReader body = command.readBody();
        boolean usesGtids = command.getType() == Command.BINLOG_DUMP_GTID;
        long position = usesGtids ? FileEvents.FIRST_POSITION : body.readInteger(Integer.BYTES);
        int flags = body.readShort();
        int serverId = body.readInt();
        GtidSet gtids = null;
        String fileName = "";
        if (usesGtids) {
            // As in MySQL, the set counts whatever the flags say.
            body.skipBytes(body.readInteger(Integer.BYTES) + Long.BYTES);
            byte[] encoded = body.hasRemaining() ? body.readBytes(body.readInteger(Integer.BYTES)) : new byte[0];
            gtids = encoded.length == 0 ? new GtidSet() : GtidCodec.readSet(new PayloadReader(encoded));
        } else {
            fileName = body.readTerminatedString();
        }
        String checksum = findOption(userVariables, "binlog_checksum")
                .orElseThrow(() -> new SqlException(
                        ErrorCode.BINLOG_UNREADABLE,
                        "The events have checksums; first run SET @source_binlog_checksum = @@global.binlog_checksum"));
        return new DumpRequest(
                gtids,
                fileName,
                position,
                serverId == 0 || (flags & NON_BLOCKING_FLAG) != 0,
                checksum.equalsIgnoreCase("CRC32"),
                findOption(userVariables, "heartbeat_period")
                        .map(DumpRequest::parseNanos)
                        .orElse(Duration.ZERO));
    }

    private static Optional<String> findOption(Map<String, Object> userVariables, String name) {
        return Stream.of("source_" + name, "master_" + name)
                .flatMap(variable -> Stream.ofNullable(userVariables.get(variable)))
                .map(Object::toString)
                .findFirst();
    }

    private static Duration parseNanos(String text) {
        try {
            return Duration.ofNanos(Math.max(0, (long) Double.parseDouble(text)));
        } catch (NumberFormatException e) {
            throw new SqlException(
                    ErrorCode.BINLOG_UNREADABLE,
                    "Invalid @source_heartbeat_period='%.64s': expected a number of nanoseconds".formatted(text),
                    e);
        }
    }
}
