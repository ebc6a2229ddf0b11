package io.quorate.store;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;

/**
 * The consecutive log entries that clients see as one file of the binary log. No such file is stored.
 *
 * @param startTimeMicros the last commit time before {@code firstIndex}, or 0 if there is none
 */
public record BinlogFile(long number, long firstIndex, long startTimeMicros) {
    byte[] encode() {
        ByteWriter writer = new ByteWriter();
        writer.writeVarLong(firstIndex);
        writer.writeVarLong(startTimeMicros);
        return writer.toByteArray();
    }

    static BinlogFile decode(long number, byte[] record) {
        ByteReader reader = new ByteReader(record);
        return new BinlogFile(number, reader.readVarLong(), reader.readVarLong());
    }
}
