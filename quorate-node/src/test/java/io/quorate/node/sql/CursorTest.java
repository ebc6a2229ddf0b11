package io.quorate.node.sql;

import static io.quorate.mysql.TestPackets.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ErrorCode;
import io.quorate.mysql.PacketWriter;
import io.quorate.mysql.TestPackets;
import io.quorate.mysql.server.MemoryPool;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CursorTest {
    private final MemoryPool memoryOfOneCursor = new MemoryPool("cursors", 50_000);

    @Test
    void returnsRowsOfFileAndBufferInOrder() {
        List<byte[]> rows = IntStream.of(10, 1_000_000, 9_000, 9_000, 1)
                .mapToObj(byte[]::new)
                .toList();
        rows.forEach(new Random(1)::nextBytes);
        try (Cursor cursor = new Cursor(memoryOfOneCursor)) {
            rows.forEach(cursor::addRow);
            for (byte[] expected : rows) {
                PacketWriter out = new PacketWriter();
                cursor.fetchRows(out, 1);
                assertThat(TestPackets.decodePacket(out.drainBytes()).payload()).isEqualTo(expected);
            }
            assertThat(cursor.isExhausted()).isTrue();
        }
    }

    @Test
    void refusesARowThatExceedsTheAvailableDiskSpace() {
        try (Cursor cursor = new Cursor(memoryOfOneCursor, () -> 100_000)) {
            cursor.addRow(new byte[90_000]);
            assertFailsWith(ErrorCode.DISK_FULL, () -> cursor.addRow(new byte[110_000]));
        }
    }

    @Test
    void reservesSharedMemoryUntilClosed() {
        new Cursor(memoryOfOneCursor).close();
        try (Cursor _ = new Cursor(memoryOfOneCursor)) {
            assertFailsWith(ErrorCode.OUT_OF_RESOURCES, () -> new Cursor(memoryOfOneCursor));
        }
    }
}
