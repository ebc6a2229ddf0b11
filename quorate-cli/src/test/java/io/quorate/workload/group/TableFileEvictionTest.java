package io.quorate.workload.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.quorate.platform.PageCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableFileEvictionTest {
    private static final int FILE_BYTES = 1 << 20;

    @TempDir
    Path directory;

    @Test
    void evictsTablesAndBuildsButNotTheLog() throws IOException {
        assumeThat(PageCache.findUnevictableFileSystem(directory)).isEmpty();
        Path table = writeFile("tables/generation-1/000001.sst");
        Path run = writeFile("migrations/builds/7/0-0.run");
        Path segment = writeFile("log/1.segment");
        Files.createLink(run.resolveSibling("linked.sst"), table);
        assertThat(List.of(table, run, segment)).allMatch(TableFileEvictionTest::isCached);

        TableFiles.Eviction eviction = TableFiles.evictFiles(directory);

        assertThat(List.of(table, run)).noneMatch(TableFileEvictionTest::isCached);
        assertThat(segment).matches(TableFileEvictionTest::isCached);
        assertThat(eviction.cachedBytes()).isIn(2L * FILE_BYTES, null);
        assertThat(TableFiles.measureBytes(directory)).isEqualTo(2L * FILE_BYTES);
    }

    @Test
    void countsTheReadsOfAnEvictedFile() throws IOException {
        Path table = writeFile("tables/000001.sst");
        NodeUsage before = NodeUsage.measureUsage(directory, Optional.of(ProcessHandle.current()));
        assumeThat(before.device()).isNotNull();

        TableFiles.evictFiles(directory);
        Files.readAllBytes(table);

        NodeUsage after = NodeUsage.measureUsage(directory, Optional.of(ProcessHandle.current()));
        assertThat(after.readBytes() - before.readBytes()).isGreaterThanOrEqualTo(FILE_BYTES);
        assertThat(Objects.requireNonNull(after.device()).bytes()
                        - Objects.requireNonNull(before.device()).bytes())
                .isGreaterThanOrEqualTo(FILE_BYTES);
    }

    @Test
    void acceptsAnErasedDataDirectory() {
        assertThat(TableFiles.evictFiles(directory.resolve("erased")).cachedBytes())
                .isZero();
    }

    private Path writeFile(String name) throws IOException {
        Path file = directory.resolve(name);
        Files.createDirectories(Objects.requireNonNull(file.getParent()));
        return Files.write(file, new byte[FILE_BYTES], StandardOpenOption.CREATE, StandardOpenOption.SYNC);
    }

    /** Asks {@code mincore}, which does not read the file. */
    private static boolean isCached(Path file) {
        try (FileChannel channel = FileChannel.open(file);
                Arena arena = Arena.ofConfined()) {
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, FILE_BYTES, arena)
                    .isLoaded();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
