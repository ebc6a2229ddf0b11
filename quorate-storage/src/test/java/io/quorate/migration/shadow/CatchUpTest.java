package io.quorate.migration.shadow;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatchUpTest {
    @Test
    void ingestsTheFilesOfOneTaskTogether() {
        List<Path> files = IntStream.range(0, 50)
                .mapToObj(number -> Path.of("task-%d-%d.sst".formatted(number / 10, number % 10)))
                .toList();

        assertThat(CatchUp.groupFiles(files))
                .containsExactly(files.subList(0, 20), files.subList(20, 40), files.subList(40, 50));
    }
}
