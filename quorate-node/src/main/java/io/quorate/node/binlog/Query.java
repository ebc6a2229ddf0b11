package io.quorate.node.binlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.mysql.PacketWriter;
import io.quorate.schema.Collation;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A statement with the session state in which a replica must run it.
 *
 * @param database the default database
 * @param usesDatabase false if that database may not exist
 * @param startTime the value of NOW(), or null for the commit time
 */
record Query(
        String text,
        String database,
        boolean usesDatabase,
        ZoneId zone,
        @Nullable Instant startTime) {
    static final Query BEGIN = new Query("BEGIN", "", false, ZoneOffset.UTC, null);
    static final Query COMMIT = new Query("COMMIT", "", false, ZoneOffset.UTC, null);

    private static final int SUPPRESS_USE_FLAG = 8;

    // The codes of the status variables.
    private static final int OPTIONS = 0;
    private static final int SQL_MODE = 1;
    private static final int CHARACTER_SETS = 4;
    private static final int TIME_ZONE = 5;
    private static final int MICROSECONDS = 13;
    private static final int EXPLICIT_TIMESTAMP_DEFAULTS = 16;
    private static final int UTF8MB4_COLLATION = 18;

    /** A replica validates no foreign key, and accepts one whose parent is missing, as the group may have. */
    private static final int NO_FOREIGN_KEY_CHECKS = 1 << 26;

    /** NO_AUTO_VALUE_ON_ZERO and STRICT_TRANS_TABLES. */
    private static final long SQL_MODE_BITS = 1 << 19 | 1 << 21;

    /** Creates a statement about tables of {@code database} that depends on neither the time nor its zone. */
    Query(String text, String database) {
        this(text, database, true, ZoneOffset.UTC, null);
    }

    Event createEvent(Event.Origin commit) {
        Event.Origin origin = startTime == null
                ? commit
                : new Event.Origin(ChronoUnit.MICROS.between(Instant.EPOCH, startTime), commit.serverId());
        int collationId = Collation.DEFAULT.getId();
        PacketWriter out = new PacketWriter();
        out.writeByte(OPTIONS)
                .writeInt(NO_FOREIGN_KEY_CHECKS)
                .writeByte(SQL_MODE)
                .writeInteger(SQL_MODE_BITS, Long.BYTES);
        out.writeByte(CHARACTER_SETS)
                .writeShort(collationId)
                .writeShort(collationId)
                .writeShort(collationId);
        if (!database.isEmpty()) {
            out.writeByte(TIME_ZONE).writeLengthEncodedString(formatZone());
            out.writeByte(MICROSECONDS).writeInteger(origin.timeMicros() % TimeUnit.SECONDS.toMicros(1), 3);
            out.writeByte(EXPLICIT_TIMESTAMP_DEFAULTS).writeByte(1);
        }
        byte[] status = out.writeByte(UTF8MB4_COLLATION).writeShort(collationId).drainBytes();
        // The thread id, the duration and the error code are 0.
        out.writeInt(0)
                .writeInt(0)
                .writeByte(database.getBytes(UTF_8).length)
                .writeShort(0)
                .writeShort(status.length);
        out.writeBytes(status).writeTerminatedString(database).writeString(text);
        return new Event(Event.Type.QUERY, usesDatabase ? 0 : SUPPRESS_USE_FLAG, origin, out.drainBytes());
    }

    /** MySQL knows a named zone only if its time zone tables are loaded. */
    private String formatZone() {
        ZoneId normalized = zone.normalized();
        return normalized.equals(ZoneOffset.UTC) ? "+00:00" : normalized.getId();
    }
}
