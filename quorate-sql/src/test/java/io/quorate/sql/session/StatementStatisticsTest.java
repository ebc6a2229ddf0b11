package io.quorate.sql.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.language.parse.LexicalMode;
import io.quorate.language.parse.StatementDigest;
import io.quorate.language.parse.StatementNormalizer;
import io.quorate.language.runtime.Role;
import io.quorate.language.runtime.SessionOptions;
import io.quorate.sql.api.DigestSummary;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatementStatisticsTest {
    private long nowNanos;
    private final DigestStatistics statistics = new DigestStatistics(() -> nowNanos);

    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            quoteCharacter = '^',
            value = {
                "select  a, 'secret' from t where b = -1.5e3 /* secret */ and c is not null ~ SELECT a, ? FROM t WHERE b = ? AND c IS NOT NULL",
                "SELECT \"secret\", x'73', 0x73, b'1', _latin1 'secret', N'secret', DATE '2024-01-01', TRUE ~ SELECT ?, ?, ?, ?, ?, ?, DATE ?, ?",
                "SELECT `t`.a - 1 FROM t WHERE (a, b) IN ((1, 2), (3, -4)) LIMIT 5 ~ SELECT `t`.a - ? FROM t WHERE (a, b) IN (...) LIMIT ?",
                "INSERT INTO t (a, b) VALUES (1, NULL), (2, 'secret') ~ INSERT INTO t (a, b) VALUES (...)",
                "ALTER TABLE t ADD c INT DEFAULT 7 COMMENT 'secret' ~ ALTER TABLE t ADD c INT DEFAULT ? COMMENT ?",
                "SET @a = /*!80000 'secret' */, @b = j->>'$.secret' ~ SET @a = ?, @b = j ->> ?"
            })
    void removesLiteralsAndComments(String statement, String expectedText) {
        assertThat(computeDigest(statement).text()).isEqualTo(expectedText);
    }

    @Test
    void distinguishesLongStatementsByOmittedText() {
        String columns = "a, ".repeat(1000);
        StatementDigest first = computeDigest("SELECT " + columns + "b, " + columns + "a FROM `t\nu`");
        StatementDigest second = computeDigest("SELECT " + columns + "c, " + columns + "a FROM `t\nu`");
        assertThat(first.text()).isEqualTo(second.text()).hasSizeLessThan(1024).endsWith("FROM `t u`");
        assertThat(first.id()).isNotEqualTo(second.id());
    }

    @Test
    void boundsDigestsAndReplacesIdleOnes() {
        IntStream.range(0, 1000).forEach(this::recordQuery);
        assertThat(statistics.listSummaries()).hasSize(DigestStatistics.MAX_DIGEST_COUNT + 1);
        assertThat(statistics.listSummaries().stream()
                        .mapToLong(DigestSummary::count)
                        .sum())
                .isEqualTo(1000);
        for (int round = 0; round < 2; round++) {
            nowNanos += DigestStatistics.IDLE_TIMEOUT_NANOS;
            recordQuery(0);
            recordQuery(999);
        }
        assertThat(statistics.listSummaries())
                .extracting(summary -> summary.digest().text())
                .containsExactlyInAnyOrder("SELECT c0", "SELECT c999", DigestStatistics.OTHER.text());
    }

    @Test
    void allocatesNothingForKnownDigest() {
        StatementDigest digest = computeDigest("SELECT a FROM t WHERE id = 1");
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        statistics.recordStatement(digest, 1, 1, null, false);
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        int count = 100_000;
        for (int index = 0; index < count; index++) {
            statistics.recordStatement(digest, index, 1, null, false);
        }
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(count);
    }

    @Test
    void limitsRateOfLogLines() {
        List<String> lines = new ArrayList<>();
        SlowQueryLog log = new SlowQueryLog(1000, () -> nowNanos, lines::add);
        assertThat(log.isSlow(999)).isFalse();
        assertThat(log.isSlow(1000)).isTrue();
        SlowQueryLog.Entry entry = new SlowQueryLog.Entry(
                computeDigest("DO 1"),
                2_000_000,
                0,
                0,
                new SessionOptions(7, "app", "localhost", Role.WRITER, false, Runnable::run, () -> {}),
                "shop\n");
        IntStream.range(0, 25).forEach(_ -> log.addEntry(entry));
        assertThat(lines).hasSize(SlowQueryLog.MAX_LINES_PER_SECOND);
        nowNanos += TimeUnit.SECONDS.toNanos(1);
        log.addEntry(entry);
        assertThat(lines.getLast())
                .isEqualTo(
                        "slow query: duration_ms=2 rows=0 error=0 user=app database=shop  connection_id=7 omitted_before=15 digest="
                                + entry.digest().id() + " statement=DO ?");
        assertThat(log.getStatementCount()).isEqualTo(26);
    }

    private void recordQuery(int columnIndex) {
        statistics.recordStatement(computeDigest("SELECT c" + columnIndex), 1, 1, null, false);
    }

    private static StatementDigest computeDigest(String statement) {
        byte[] text = statement.getBytes(UTF_8);
        return StatementDigest.of(StatementNormalizer.removeComments(text, 0, text.length, LexicalMode.DEFAULT));
    }
}
