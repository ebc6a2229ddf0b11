package io.quorate.log;

import static io.quorate.testing.FormatAssertions.NEWER_VERSION;
import static io.quorate.testing.FormatAssertions.assertRefusesNewerVersion;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateFileTest {

    @Test
    void refusesNewerFormatVersion(@TempDir Path directory) throws IOException {
        ByteBuffer record = ByteBuffer.allocate(2 * Integer.BYTES + 1);
        record.putInt(0).putInt(record.capacity()).put(NEWER_VERSION);
        record.putInt(0, FrameCodec.computeChecksum(record, record.capacity()));
        Files.write(directory.resolve(StateFile.FILE_NAME), record.array());

        try (StateFile file = new StateFile(FileOpener.DEFAULT, directory)) {
            assertRefusesNewerVersion("state file", file::loadState);
        }
    }
}
