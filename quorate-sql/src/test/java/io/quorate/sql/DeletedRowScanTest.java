package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A scan that skips many deleted entries must not do so on its event loop. */
class DeletedRowScanTest extends EngineTestBase {
    @BeforeEach
    void deleteRows() {
        first.executeAll(
                "CREATE TABLE jobs (id INT PRIMARY KEY, n INT, KEY (n))",
                IntStream.rangeClosed(0, 6000)
                        .mapToObj(id -> "(%d, %1$d)".formatted(id))
                        .collect(Collectors.joining(", ", "INSERT INTO jobs VALUES ", "")),
                "DELETE FROM jobs WHERE id BETWEEN 1 AND 5999");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT id FROM jobs WHERE id > 0 ORDER BY id LIMIT 1            | 6000 | true
            SELECT id FROM jobs WHERE id < 6000 ORDER BY id DESC LIMIT 1    | 0    | true
            SELECT SUM(n) FROM jobs WHERE n >= 0                            | 6000 | true
            SELECT id FROM jobs WHERE id > 0 ORDER BY id LIMIT 1 FOR UPDATE | 6000 | true
            SELECT id FROM jobs WHERE id > 5900 ORDER BY id LIMIT 1         | 6000 | false
            """)
    void movesToAWorkerAtALongRunOfDeletedEntries(String query, String expectedReply, boolean needsWorker) {
        assertThat(first.execute(query)).isEqualTo(expectedReply);

        // A closed engine refuses every move to a worker.
        engine.getEngine().close();

        assertThat(first.execute(query)).startsWith(needsWorker ? "error" : expectedReply);
    }
}
