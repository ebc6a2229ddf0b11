package io.quorate.schema.value;

import io.quorate.base.ByteWriter;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** Generates UUIDs as MySQL does. Thread-safe. */
public final class Uuids {
    /** The 100 ns intervals from the start of the Gregorian calendar to 1970. */
    private static final long EPOCH_OFFSET = 0x01B21DD213814000L;

    private static final long NODE_BITS = UUID.randomUUID().getLeastSignificantBits();
    private static final AtomicLong LAST_TIME = new AtomicLong();

    private Uuids() {}

    /** Returns a version 1 UUID, whose time fields increase within the process. */
    public static UUID generateUuid() {
        long time = LAST_TIME.accumulateAndGet(
                System.currentTimeMillis() * 10_000 + EPOCH_OFFSET, (last, now) -> Math.max(last + 1, now));
        return new UUID((time << 32) | ((time >>> 16) & 0xFFFF_0000L) | 0x1000 | (time >>> 48), NODE_BITS);
    }

    /** Exchanges the low and the high time field, so that later UUIDs sort higher. */
    public static UUID swapTimeFields(UUID uuid) {
        long bits = uuid.getMostSignificantBits();
        return new UUID((bits << 48) | ((bits & 0xFFFF_0000L) << 16) | (bits >>> 32), uuid.getLeastSignificantBits());
    }

    public static Binary toBinary(UUID uuid) {
        ByteWriter output = new ByteWriter(2 * Long.BYTES);
        output.writeLong(uuid.getMostSignificantBits());
        output.writeLong(uuid.getLeastSignificantBits());
        return new Binary(output.array());
    }
}
