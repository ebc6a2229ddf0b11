package io.quorate.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
final class BlockFileTest {
    @TempDir
    Path directory;

    @Test
    void readsUnalignedRangesUpToEndOfFile() throws IOException {
        Random random = new Random(1);
        byte[] content = new byte[3 * AlignedBuffers.BUFFER_BYTES + 77];
        random.nextBytes(content);
        try (BlockFile file = BlockFile.open(Files.write(directory.resolve("file"), content))) {
            assertThat(file.getSizeBytes()).isEqualTo(content.length);
            for (int i = 0; i < 50; i++) {
                int offset = random.nextInt(content.length);
                byte[] bytes = new byte[i % 2 == 0 ? content.length - offset : random.nextInt(content.length - offset)];
                file.readFully(offset, MemorySegment.ofArray(bytes));
                assertThat(bytes).isEqualTo(Arrays.copyOfRange(content, offset, offset + bytes.length));
            }
            assertThatThrownBy(() -> file.readFully(content.length - 1, MemorySegment.ofArray(new byte[2])))
                    .isInstanceOf(EOFException.class);
        }
    }

    @Test
    void refusesMissingAndClosedFiles() throws IOException {
        Path path = directory.resolve("file");
        assertThatThrownBy(() -> BlockFile.open(path)).isInstanceOf(NoSuchFileException.class);
        BlockFile file = BlockFile.open(Files.write(path, new byte[1]));
        file.close();
        assertThatThrownBy(() -> file.readFully(0, MemorySegment.ofArray(new byte[1])))
                .hasMessageEndingWith("the file is closed");
    }
}
