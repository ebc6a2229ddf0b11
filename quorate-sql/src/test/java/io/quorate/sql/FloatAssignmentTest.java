package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** The text that a string column stores for a FLOAT. */
class FloatAssignmentTest extends EngineTestBase {
    @Test
    void storesDigitsOfDoubleInVarchar() {
        first.executeAll(
                "CREATE TABLE numbers (f FLOAT)",
                "CREATE TABLE texts (v VARCHAR(50))",
                "INSERT INTO numbers VALUES (0.1)",
                "INSERT INTO texts SELECT f FROM numbers");
        String stored = first.execute("SELECT v FROM texts");
        ExpectedFailure.assertStillFails(
                "bug-float-stored-as-text", () -> assertThat(stored).isEqualTo("0.10000000149011612"));
    }
}
