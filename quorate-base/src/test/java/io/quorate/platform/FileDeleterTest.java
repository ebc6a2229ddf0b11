package io.quorate.platform;

import static io.quorate.platform.FileDeleter.STEP_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
final class FileDeleterTest {
    private final byte[] content = new byte[(int) (2 * STEP_BYTES + 5)];
    private final List<Long> sizesAtPauses = new ArrayList<>();
    private final FileDeleter deleter = new FileDeleter(_ -> recordPause());
    private Runnable pauseAction = () -> {};
    private Path path;
    private FileChannel observer;

    @BeforeEach
    void createFile(@TempDir Path directory) throws IOException {
        new Random(1).nextBytes(content);
        path = Files.write(directory.resolve("file"), content);
        observer = FileChannel.open(path);
    }

    @AfterEach
    void closeFile() throws IOException {
        observer.close();
    }

    private void recordPause() {
        assertThat(path).doesNotExist();
        try {
            sizesAtPauses.add(observer.size());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        pauseAction.run();
    }

    @Test
    void removesNameFirstAndPausesAfterEachStep() throws IOException {
        assertThat(deleter.deleteFile(path)).isTrue();

        assertThat(sizesAtPauses).containsExactly(STEP_BYTES + 5, 5L, 0L);
        assertThat(deleter.deleteFile(path)).isFalse();
    }

    @Test
    void keepsContentOfOtherLinks() throws IOException {
        assertThat(deleter.deleteFile(Files.createSymbolicLink(path.resolveSibling("symbolic"), path)))
                .isTrue();
        Path link = Files.createLink(path.resolveSibling("link"), path);
        assertThat(deleter.deleteFile(path)).isTrue();

        assertThat(path).doesNotExist();
        assertThat(link).hasBinaryContent(content);
    }

    @Test
    void stopsPausingWhenSpaceBecomesLow() throws IOException {
        pauseAction = () -> deleter.setSpaceLow(true);
        deleter.deleteFile(path);
        deleter.deleteFile(Files.write(path, content));

        assertThat(sizesAtPauses).hasSize(1);
        assertThat(path).doesNotExist();
    }
}
