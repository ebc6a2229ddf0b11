package io.quorate.migration.sort;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import java.io.IOException;

/** Runs named steps. An implementation that records their results makes its caller resumable. Thread-safe. */
@FunctionalInterface
public interface StepRunner {
    /** Runs every step, and records nothing. */
    StepRunner UNRECORDED = (_, step) -> {
        ByteWriter result = new ByteWriter();
        step.run(result);
        return new ByteReader(result.toByteArray());
    };

    /** Work that appends its outcome to {@code result}. */
    @FunctionalInterface
    interface Step {
        void run(ByteWriter result) throws IOException;
    }

    /** Returns the recorded result of {@code name}, after running {@code step} if there is none. */
    ByteReader runStep(String name, Step step) throws IOException;
}
