package io.quorate.importer.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.shyiko.mysql.binlog.event.Event;
import com.github.shyiko.mysql.binlog.event.XidEventData;
import com.github.shyiko.mysql.binlog.event.deserialization.EventDeserializer;
import com.github.shyiko.mysql.binlog.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;

class VerifyingDeserializerTest {
    private static final int HEADER_BYTES = 19;
    private static final int FORMAT_DESCRIPTION = 15;
    private static final int XID = 16;
    private static final int TABLE_MAP = 19;
    private static final int UPDATE_ROWS = 31;
    private static final byte[] XID_BODY = {7, 0, 0, 0, 0, 0, 0, 0};

    private final EventDeserializer deserializer = BinlogDecoder.createDeserializer();

    @Test
    void rejectsEveryFlippedBit() throws IOException {
        startFile(true);
        byte[] event = encodeEvent(UPDATE_ROWS, new byte[100], true);
        assertThat(readEvent(event)).isNotNull();
        for (int bitIndex = 0; bitIndex < event.length * Byte.SIZE; bitIndex++) {
            // The padding stands for the following events, which a damaged length includes.
            byte[] damaged = Arrays.copyOf(event, 1 << 16);
            damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            assertThatThrownBy(() -> readEvent(damaged))
                    .as("bit_index=%d", bitIndex)
                    .isInstanceOfAny(ImportException.class, EOFException.class);
        }
    }

    @Test
    void rejectsEveryTruncation() throws IOException {
        startFile(true);
        byte[] event = encodeEvent(XID, XID_BODY, true);
        for (int length = 1; length < event.length; length++) {
            byte[] truncated = Arrays.copyOf(event, length);
            assertThatThrownBy(() -> readEvent(truncated)).isInstanceOf(EOFException.class);
        }
    }

    @Test
    void followsChecksumAlgorithmOfEachFile() throws IOException {
        for (boolean hasChecksum : new boolean[] {true, false, true}) {
            startFile(hasChecksum);
            XidEventData data =
                    readEvent(encodeEvent(XID, XID_BODY, hasChecksum)).getData();
            assertThat(data.getXid()).isEqualTo(7);
        }
    }

    @Test
    void reportsParseFailureAsPermanent() throws IOException {
        startFile(false);
        assertThatThrownBy(() -> readEvent(encodeEvent(TABLE_MAP, new byte[3], false)))
                .isInstanceOf(ImportException.class)
                .hasMessageContaining("cannot be parsed");
    }

    private void startFile(boolean hasChecksums) throws IOException {
        byte[] body = new byte[99];
        body[0] = 4;
        body[56] = HEADER_BYTES;
        // The length of this event type without the checksum algorithm.
        body[56 + FORMAT_DESCRIPTION] = 98;
        body[98] = (byte) (hasChecksums ? 1 : 0);
        readEvent(encodeEvent(FORMAT_DESCRIPTION, body, true));
    }

    private Event readEvent(byte[] bytes) throws IOException {
        return deserializer.nextEvent(new ByteArrayInputStream(bytes));
    }

    private static byte[] encodeEvent(int type, byte[] body, boolean hasChecksum) {
        ByteBuffer event = ByteBuffer.allocate(HEADER_BYTES + body.length + (hasChecksum ? Integer.BYTES : 0))
                .order(ByteOrder.LITTLE_ENDIAN);
        event.putInt(0).put((byte) type).putInt(1).putInt(event.capacity());
        event.position(HEADER_BYTES).put(body);
        if (hasChecksum) {
            CRC32 checksum = new CRC32();
            checksum.update(event.array(), 0, event.position());
            event.putInt((int) checksum.getValue());
        }
        return event.array();
    }
}
