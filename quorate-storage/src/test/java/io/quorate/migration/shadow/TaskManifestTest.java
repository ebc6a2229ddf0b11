package io.quorate.migration.shadow;

import static io.quorate.testing.FormatAssertions.NEWER_VERSION;
import static io.quorate.testing.FormatAssertions.assertRefusesNewerVersion;

import io.quorate.base.ByteWriter;
import io.quorate.migration.sort.Frames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TaskManifestTest {

    @Test
    void refusesNewerFormatVersion(@TempDir Path directory) throws IOException {
        ByteWriter frame = new ByteWriter();
        Frames.startFrame(frame);
        frame.writeByte(NEWER_VERSION);
        Frames.finishFrame(frame);
        Files.write(directory.resolve("manifest"), frame.toByteArray());

        assertRefusesNewerVersion("migration manifest", () -> new TaskManifest(directory, new ReentrantLock()));
    }
}
