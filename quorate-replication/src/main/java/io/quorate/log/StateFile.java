package io.quorate.log;

import io.quorate.replication.DurableState;
import io.quorate.replication.FieldReader;
import io.quorate.replication.FieldWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * Stores the {@link DurableState} with one fdatasync for each change. Changes alternate between two pairs of slots, so
 * a torn write leaves the previous state; both slots of a pair hold the same record, so damage to one loses nothing.
 *
 * <p>A record holds a CRC-32C, its length, the format version and a {@link SavedState}. The pairs are slots 0 and 2, and 1
 * and 3. The valid record with the highest change counter is current.
 */
final class StateFile implements Closeable {
    static final String FILE_NAME = "state";

    private static final int FORMAT_VERSION = 1;
    private static final int SLOT_BYTES = 32 << 10;
    private static final int SLOT_COUNT = 4;
    private static final int PREFIX_BYTES = 2 * Integer.BYTES;

    /**
     * The content of a slot.
     *
     * @param changeCounter the number of saves
     * @param witnessId ties this disk to one disk witness
     */
    record SavedState(long changeCounter, long witnessId, DurableState state) {
        static final SavedState INITIAL = new SavedState(0, 0, DurableState.EMPTY);
    }

    private final FileChannel channel;

    StateFile(FileOpener opener, Path directory) throws IOException {
        channel = opener.openFile(
                directory.resolve(FILE_NAME),
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE);
        int missingBytes = (int) Math.max(0, SLOT_COUNT * SLOT_BYTES - channel.size());
        DirectIo.writeFully(channel, ByteBuffer.allocate(missingBytes), channel.size());
        channel.force(true);
        opener.syncDirectory(directory);
    }

    /** Returns the newest valid record, or null if there is none. */
    @Nullable
    SavedState loadState() throws IOException {
        SavedState newest = null;
        for (long slot = 0; slot < SLOT_COUNT; slot++) {
            ByteBuffer record = ByteBuffer.allocate(SLOT_BYTES);
            DirectIo.readBlocks(channel, record, slot * SLOT_BYTES);
            SavedState saved = decodeRecord(record.clear());
            if (saved != null && (newest == null || saved.changeCounter() > newest.changeCounter())) {
                newest = saved;
            }
        }
        return newest;
    }

    void saveState(SavedState saved) throws IOException {
        ByteBuffer record = ByteBuffer.allocate(SLOT_BYTES).position(PREFIX_BYTES);
        FieldWriter.encode(
                writer -> writer.writeByte(FORMAT_VERSION)
                        .writeLong(saved.changeCounter())
                        .writeLong(saved.witnessId())
                        .writeBytes(saved.state().encode()),
                record);
        int length = record.position();
        record.putInt(Integer.BYTES, length).putInt(0, FrameCodec.computeChecksum(record, length));
        for (long slot = saved.changeCounter() % 2; slot < SLOT_COUNT; slot += 2) {
            DirectIo.writeFully(channel, record.slice(0, length), slot * SLOT_BYTES);
        }
        channel.force(false);
    }

    private static @Nullable SavedState decodeRecord(ByteBuffer record) {
        int length = record.getInt(Integer.BYTES);
        if (length <= PREFIX_BYTES
                || length > SLOT_BYTES
                || record.getInt(0) != FrameCodec.computeChecksum(record, length)) {
            return null;
        }
        return FieldReader.decode(
                "log state file",
                FORMAT_VERSION,
                record.slice(PREFIX_BYTES, length - PREFIX_BYTES),
                reader -> new SavedState(
                        reader.readCounter(), reader.readLong(), DurableState.decode(reader.readBytes())));
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
