package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that may not serve reads discloses neither rows nor its catalog. */
class ReadRefusalTest extends EngineTestBase {
    private static final String SUBQUERY = "(SELECT COUNT(*) FROM information_schema.columns)";

    static final String[] CATALOG_READS = {"SELECT " + SUBQUERY, "SET @v = " + SUBQUERY, "DO " + SUBQUERY, "USE absent"
    };

    @ParameterizedTest
    @FieldSource("CATALOG_READS")
    void refusesCatalogReadOnUnreadableReplica(String statement) {
        TestSession session = openReplicaSession();
        log.stopServingReads();

        assertThat(session.execute(statement)).isEqualTo("error 1290");
        assertThat(session.execute("SELECT 1")).isEqualTo("1");
    }

    @ParameterizedTest
    @FieldSource("CATALOG_READS")
    void refusesCatalogReadOnIsolatedPrimary(String statement) {
        log.loseMajority();

        assertThat(first.execute(statement)).isEqualTo("error 1290");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM absent", "SELECT * FROM t"})
    void refusesPreparationOnIsolatedPrimary(String statement) {
        log.loseMajority();

        assertThatThrownBy(() -> first.prepare(statement))
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.getCode()).isEqualTo(ErrorCode.WRITE_REFUSED));
    }

    @ParameterizedTest
    @ValueSource(strings = {"START TRANSACTION WITH CONSISTENT SNAPSHOT", "LOCK TABLES t READ LOCAL"})
    void refusesSnapshotReadOnUnreadableReplica(String statement) {
        TestSession session = openReplicaSession();
        session.executeAll(statement, "SELECT * FROM t");
        log.stopServingReads();

        assertThat(session.execute("SELECT * FROM t")).isEqualTo("error 1290");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM t", "SHOW DATABASES", "SELECT " + SUBQUERY})
    void refusesReadWhoseTablesAreDiscardedAfterItsCheck(String statement) {
        TestSession session = openReplicaSession();
        log.runAfterNextReadCheck(() -> {
            log.stopServingReads();
            engine.getStore().getApplier().discardState();
        });

        assertThat(session.execute(statement)).isEqualTo("error 1290");
    }

    private TestSession openReplicaSession() {
        engine.stepDown();
        return engine.openSession();
    }
}
