package io.quorate.sql;

import org.junit.jupiter.api.BeforeEach;

/** Checks the invariants of concurrent writes while every read suspends its statement. */
class SuspendedConcurrentWriteTest extends ConcurrentWriteTest {
    @BeforeEach
    void suspendReads() {
        engine.getReader().enable();
    }
}
