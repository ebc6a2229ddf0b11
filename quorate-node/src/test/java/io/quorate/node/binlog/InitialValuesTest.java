package io.quorate.node.binlog;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.SqlException;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.ddl.CreateTable;
import io.quorate.sql.ddl.DdlParser;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

class InitialValuesTest {
    private static final List<String> DEFINITIONS = List.of(
            "TIME DEFAULT (NOW())",
            "TIME(6) DEFAULT (NOW(6))",
            "TIME DEFAULT (UTC_TIMESTAMP())",
            "DATE DEFAULT (CURDATE())",
            "DATE DEFAULT (UTC_TIMESTAMP())",
            "TIME DEFAULT (NOW(3))",
            "DATETIME DEFAULT (NOW(6))",
            "TIMESTAMP(2) DEFAULT (NOW(6))",
            "DATETIME DEFAULT NOW()",
            "DATETIME(6) DEFAULT NOW(6)",
            "TIMESTAMP(3) DEFAULT NOW(3)",
            "TIMESTAMP DEFAULT (CURDATE())",
            "TIMESTAMP DEFAULT (UTC_TIMESTAMP())",
            "VARCHAR(30) DEFAULT (NOW())",
            "BIGINT DEFAULT (UNIX_TIMESTAMP())");

    /** The start times are in the past, so the result must not depend on the day on which the log is read. */
    @Test
    void findsStartTimeThatReproducesEveryValue() {
        Random random = new Random(1);
        for (int round = 0; round < 500; round++) {
            Instant startTime = Instant.ofEpochSecond(
                    random.nextLong(1_600_000_000, 1_700_000_000), random.nextInt(1_000_000) * 1000L);
            ZoneId zone = ZoneOffset.ofTotalSeconds(random.nextInt(-24, 28) * 1800);
            String sql = IntStream.range(0, random.nextInt(1, 4))
                    .mapToObj(
                            index -> "ADD c%d %s".formatted(index, DEFINITIONS.get(random.nextInt(DEFINITIONS.size()))))
                    .collect(Collectors.joining(", ", "ALTER TABLE t ", ""));
            List<Column> columns = planColumns(sql, startTime, zone);

            assertThat(InitialValues.findStartTime(columns, zone, true))
                    .as("%s at %s in %s", sql, startTime, zone)
                    .isNotNull()
                    .satisfies(time -> assertThat(planColumns(sql, time, zone)).isEqualTo(columns));
        }
    }

    @Test
    void findsStartTimeForEveryFunctionAndType() {
        Instant startTime = Instant.parse("2021-03-04T05:06:07.123456Z");
        ZoneId zone = ZoneId.of("Europe/Berlin");
        SoftAssertions assertions = new SoftAssertions();
        int acceptedCount = 0;
        for (String call : List.of("NOW()", "NOW(6)", "CURDATE()", "UTC_TIMESTAMP()", "UNIX_TIMESTAMP()")) {
            for (String type :
                    ("BINARY(30) VARBINARY(30) BLOB CHAR(30) TEXT JSON INT BIGINT DECIMAL(30,6) FLOAT DOUBLE BIT(64) YEAR"
                                    + " DATE TIME TIME(6) DATETIME TIMESTAMP(6)")
                            .split(" ", -1)) {
                String sql = "ALTER TABLE t ADD c %s DEFAULT (%s)".formatted(type, call);
                List<Column> columns;
                try {
                    columns = planColumns(sql, startTime, zone);
                } catch (SqlException _) {
                    continue;
                }
                acceptedCount++;
                assertions
                        .assertThatCode(() -> {
                            // Without a start time, the replica uses the commit time.
                            Instant time = requireNonNullElse(
                                    InitialValues.findStartTime(columns, zone, true),
                                    startTime.plus(Duration.ofDays(400).plusHours(1)));
                            assertThat(planColumns(sql, time, zone).getLast().initialValue())
                                    .isEqualTo(columns.getLast().initialValue());
                        })
                        .as(sql)
                        .doesNotThrowAnyException();
            }
        }
        assertions.assertAll();
        assertThat(acceptedCount).isGreaterThan(50);
    }

    @Test
    void prefersExactColumnToRoundedFloat() {
        Instant startTime = Instant.ofEpochSecond(1_700_000_127);
        List<Column> columns = planColumns(
                "ALTER TABLE t ADD a FLOAT DEFAULT (UNIX_TIMESTAMP()), ADD b DATETIME DEFAULT NOW()",
                startTime,
                ZoneOffset.UTC);

        assertThat(InitialValues.findStartTime(columns, ZoneOffset.UTC, true)).isEqualTo(startTime);
    }

    private static List<Column> planColumns(String sql, Instant startTime, ZoneId zone) {
        TableDefinition source = ((CreateTable) DdlParser.parseStatement("CREATE TABLE t (id INT PRIMARY KEY)", "shop"))
                .buildDefinition(Collation.DEFAULT, zone);
        return DdlParser.parseAlterTable(sql, "shop")
                .planChange(source, startTime, zone)
                .target()
                .columns();
    }
}
