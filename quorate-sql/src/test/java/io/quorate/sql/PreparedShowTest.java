package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.api.ResultColumn;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The columns that COM_STMT_PREPARE reports for SHOW and DESCRIBE. */
class PreparedShowTest extends EngineTestBase {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SHOW FULL TABLES LIKE 't'",
                "SHOW DATABASES",
                "DESCRIBE t",
                "SHOW INDEX FROM t",
                "SHOW TABLE STATUS"
            })
    void reportsColumnsOfExecution(String statement) {
        assertThat(first.prepare(statement).getColumns())
                .isNotEmpty()
                .isEqualTo(first.startStatement(statement).join().columns());
    }

    @ParameterizedTest
    @CsvSource({
        "SHOW TABLES FROM missing, 1",
        "DESCRIBE missing, 6",
        "SHOW VARIABLES WHERE Variable_name = ?, 2",
        "SHOW CREATE TABLE missing, 0"
    })
    void reportsColumnCountOfMysql(String statement, int expectedColumnCount) {
        assertThat(first.prepare(statement).getColumns()).hasSize(expectedColumnCount);
    }

    /** mysql-connector-python returns bytes for a column whose only flag is BINARY. */
    @ParameterizedTest
    @ValueSource(
            strings = {"SHOW TABLES", "SHOW DATABASES", "SELECT TABLE_SCHEMA, TABLE_NAME FROM information_schema.tables"
            })
    void reportsNamesAsNotNull(String statement) {
        assertThat(first.prepare(statement).getColumns()).isNotEmpty().noneMatch(ResultColumn::nullable);
    }
}
