package io.quorate.importer.source;

import com.github.shyiko.mysql.binlog.event.Event;
import com.github.shyiko.mysql.binlog.event.deserialization.EventDeserializer;
import com.github.shyiko.mysql.binlog.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Reads each event whole and verifies its CRC32 before the library parses it. The library checks no checksum and accepts
 * a truncated event, and by default the source does not check what it sends. A failure to read the bytes is an {@link
 * IOException}. A defect in them is an {@link ImportException}, because another connection would receive the same.
 */
final class VerifyingDeserializer extends EventDeserializer {
    private static final int HEADER_BYTES = 19;
    private static final int TYPE_OFFSET = 4;
    private static final int LENGTH_OFFSET = 9;
    private static final int END_POSITION_OFFSET = 13;
    private static final int CHECKSUM_BYTES = 4;

    // The format description starts each file, and ends with the checksum algorithm of that file and a checksum.
    private static final int FORMAT_DESCRIPTION = 15;
    private static final int BINLOG_VERSION = 4;
    private static final int HEADER_LENGTH_OFFSET = HEADER_BYTES + 56;
    private static final int NO_CHECKSUM = 0;

    /** False for the events inside a compressed transaction, which the checksum of the enclosing event covers. */
    private boolean hasChecksums;

    @Override
    public @Nullable Event nextEvent(ByteArrayInputStream input) throws IOException {
        if (input.peek() == -1) {
            return null;
        }
        byte[] bytes = readEvent(input);
        ByteBuffer event = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        if (event.get(TYPE_OFFSET) == FORMAT_DESCRIPTION) {
            hasChecksums = declaresChecksums(event);
        }
        if (hasChecksums) {
            verifyChecksum(event);
        }
        try {
            return super.nextEvent(new ByteArrayInputStream(bytes));
        } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException e) {
            throw createError(event, "cannot be parsed: " + e);
        }
    }

    private static byte[] readEvent(ByteArrayInputStream input) throws IOException {
        ByteBuffer header = ByteBuffer.wrap(input.read(HEADER_BYTES)).order(ByteOrder.LITTLE_ENDIAN);
        long eventBytes = Integer.toUnsignedLong(header.getInt(LENGTH_OFFSET));
        BinlogStream.checkEventSize(eventBytes);
        if (eventBytes < HEADER_BYTES) {
            throw createError(header, "is shorter than its header: event_bytes=" + eventBytes);
        }
        byte[] event = Arrays.copyOf(header.array(), (int) eventBytes);
        input.fill(event, HEADER_BYTES, event.length - HEADER_BYTES);
        return event;
    }

    /** An event of another type whose type code is damaged must not turn the verification off. */
    private static boolean declaresChecksums(ByteBuffer event) {
        int algorithmOffset = event.capacity() - CHECKSUM_BYTES - 1;
        if (algorithmOffset <= HEADER_LENGTH_OFFSET
                || event.getShort(HEADER_BYTES) != BINLOG_VERSION
                || event.get(HEADER_LENGTH_OFFSET) != HEADER_BYTES) {
            throw createError(event, "is not a valid format description");
        }
        return event.get(algorithmOffset) != NO_CHECKSUM;
    }

    private static void verifyChecksum(ByteBuffer event) {
        int checksumOffset = event.capacity() - CHECKSUM_BYTES;
        CRC32 checksum = new CRC32();
        checksum.update(event.slice(0, checksumOffset));
        int expected = event.getInt(checksumOffset);
        if ((int) checksum.getValue() != expected) {
            throw createError(
                    event, "fails its checksum: crc32=%08x, expected=%08x".formatted(checksum.getValue(), expected));
        }
    }

    private static ImportException createError(ByteBuffer header, String defect) {
        return new ImportException("the binary log of the source is damaged: the event with type=%d, end_log_pos=%d %s"
                .formatted(
                        Byte.toUnsignedInt(header.get(TYPE_OFFSET)),
                        Integer.toUnsignedLong(header.getInt(END_POSITION_OFFSET)),
                        defect));
    }
}
