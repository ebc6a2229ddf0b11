package io.quorate.node.binlog;

import io.quorate.mysql.PacketWriter;
import io.quorate.mysql.PayloadReader;
import io.quorate.schema.value.GtidSet;
import java.util.UUID;

/** The binary form of GTID sets. */
final class GtidCodec {
    private static final int TAGGED_FORMAT = 1;
    private static final long TAGGED_COUNT_MASK = (1L << 48) - 1;

    private GtidCodec() {}

    static void writeSource(UUID source, PacketWriter out) {
        out.writeInteger(Long.reverseBytes(source.getMostSignificantBits()), Long.BYTES)
                .writeInteger(Long.reverseBytes(source.getLeastSignificantBits()), Long.BYTES);
    }

    static void writeSet(GtidSet set, PacketWriter out) {
        out.writeInteger(set.listSources().size(), Long.BYTES);
        for (UUID source : set.listSources()) {
            writeSource(source, out);
            out.writeInteger(set.getIntervals(source).size(), Long.BYTES);
            set.getIntervals(source)
                    .forEach(
                            (first, last) -> out.writeInteger(first, Long.BYTES).writeInteger(last + 1, Long.BYTES));
        }
    }

    /** Omits the tagged GTIDs of MySQL 8.3 and later, which no group has. Throws error 1835 for another input. */
    static GtidSet readSet(PayloadReader input) {
        long header = input.readInteger(Long.BYTES);
        boolean hasTags = header >>> (Long.SIZE - Byte.SIZE) == TAGGED_FORMAT;
        GtidSet set = new GtidSet();
        for (long sourceCount = hasTags ? header >>> Byte.SIZE & TAGGED_COUNT_MASK : header;
                sourceCount != 0;
                sourceCount--) {
            UUID source = new UUID(
                    Long.reverseBytes(input.readInteger(Long.BYTES)), Long.reverseBytes(input.readInteger(Long.BYTES)));
            // The byte before a tag is twice its length.
            int tagLength = hasTags ? input.readByte() / 2 : 0;
            input.skipBytes(tagLength);
            for (long intervalCount = input.readInteger(Long.BYTES); intervalCount != 0; intervalCount--) {
                long first = input.readInteger(Long.BYTES);
                long end = input.readInteger(Long.BYTES);
                if (first < 1 || end <= first) {
                    throw PayloadReader.createMalformedError("GTID interval start=%d, end=%d".formatted(first, end));
                }
                if (tagLength == 0) {
                    set.addInterval(source, first, end - 1);
                }
            }
        }
        return set;
    }
}
