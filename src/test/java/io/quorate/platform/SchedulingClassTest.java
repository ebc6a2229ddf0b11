package io.quorate.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class SchedulingClassTest {
    // Positions in /proc/thread-self/stat, for a thread whose name has no space.
    private static final int NICE_FIELD = 18;
    private static final int POLICY_FIELD = 40;

    @Test
    void setsPolicyAndNiceValue() throws Exception {
        FutureTask<String> statistics =
                new FutureTask<>(() -> SchedulingClass.BATCH.applyTo(SchedulingClass.CURRENT_THREAD)
                        ? Files.readString(Path.of("/proc/thread-self/stat"))
                        : "");
        Thread.ofPlatform().name("probe").start(statistics);
        assumeFalse(statistics.get().isEmpty(), "the system does not permit this class");

        String[] fields = statistics.get().split(" ", -1);

        assertThat(fields[POLICY_FIELD]).isEqualTo("3");
        assertThat(fields[NICE_FIELD]).isEqualTo("10");
    }
}
