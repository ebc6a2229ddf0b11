package io.quorate.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchedulingClassTest {
    // Positions in /proc/thread-self/stat, for a thread whose name has no space.
    private static final int NICE_FIELD = 18;
    private static final int POLICY_FIELD = 40;

    @ParameterizedTest
    @CsvSource({"BATCH, 3", "IDLE, 5"})
    void setsPolicyAndNiceValue(SchedulingClass schedulingClass, String expectedPolicy) throws Exception {
        FutureTask<String> statistics = new FutureTask<>(() -> schedulingClass.applyTo(SchedulingClass.CURRENT_THREAD)
                ? Files.readString(Path.of("/proc/thread-self/stat"))
                : "");
        Thread.ofPlatform().name("probe").start(statistics);
        assumeFalse(statistics.get().isEmpty(), "the system does not permit this class");

        String[] fields = statistics.get().split(" ", -1);

        assertThat(fields[POLICY_FIELD]).isEqualTo(expectedPolicy);
        assertThat(fields[NICE_FIELD]).isEqualTo("10");
    }
}
