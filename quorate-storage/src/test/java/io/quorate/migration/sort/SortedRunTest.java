package io.quorate.migration.sort;

import static io.quorate.testing.FormatAssertions.NEWER_VERSION;
import static io.quorate.testing.FormatAssertions.assertRefusesNewerVersion;

import io.quorate.base.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SortedRunTest {

    @Test
    void refusesNewerFormatVersion(@TempDir Path directory) throws IOException {
        ByteWriter frame = new ByteWriter();
        Frames.startFrame(frame);
        frame.writeByte(NEWER_VERSION);
        Frames.finishFrame(frame);
        Path file = Files.write(directory.resolve("run"), frame.toByteArray());

        assertRefusesNewerVersion("sorted run", new SortedRun(file, 0, 0)::readIndex);
    }
}
