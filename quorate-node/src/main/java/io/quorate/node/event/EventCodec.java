package io.quorate.node.event;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.cluster.admin.GroupEvent;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The format of events in log entries, the store and peer requests. It omits the group's name, which a restore can change. */
record EventCodec(String group) {
    private static final int FORMAT_VERSION = 1;

    byte[] encodeEvents(List<GroupEvent> events, ByteWriter out) {
        out.writeByte(FORMAT_VERSION);
        out.writeList(events, event -> writeEvent(event, out));
        return out.toByteArray();
    }

    List<GroupEvent> decodeEvents(ByteReader in) {
        in.checkFormatVersion("group event", FORMAT_VERSION);
        return in.readList(() -> readEvent(in));
    }

    private static void writeEvent(GroupEvent event, ByteWriter out) {
        Instant time = event.time();
        out.writeLong(time.getEpochSecond());
        out.writeInt(time.getNano());
        out.writeLong(event.logIndex());
        out.writeString(event.type().name());
        out.writeString(event.subject());
        out.writeString(event.cause());
        writeOptionalLong(event.durationMillis(), out);
        writeOptionalLong(event.epoch(), out);
        out.writeString(event.reporter().name());
        out.writeList(event.observations(), out::writeString);
    }

    private GroupEvent readEvent(ByteReader in) {
        return new GroupEvent(
                Instant.ofEpochSecond(in.readLong(), in.readInt()),
                group,
                in.readLong(),
                GroupEvent.Type.valueOf(in.readString()),
                in.readString(),
                in.readString(),
                readOptionalLong(in),
                readOptionalLong(in),
                GroupEvent.Reporter.valueOf(in.readString()),
                in.readList(in::readString));
    }

    private static void writeOptionalLong(@Nullable Long value, ByteWriter out) {
        out.writeBoolean(value != null);
        if (value != null) {
            out.writeLong(value);
        }
    }

    private static @Nullable Long readOptionalLong(ByteReader in) {
        return in.readBoolean() ? in.readLong() : null;
    }
}
