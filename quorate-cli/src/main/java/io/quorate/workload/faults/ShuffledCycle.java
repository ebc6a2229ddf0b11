package io.quorate.workload.faults;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Returns each of some values once, in random order, before it repeats any. */
final class ShuffledCycle<T> {
    private final List<T> values;
    private final RandomGenerator random;
    private final List<T> pendingValues = new ArrayList<>();

    ShuffledCycle(List<T> values, RandomGenerator random) {
        this.values = values;
        this.random = random;
    }

    T drawValue() {
        if (pendingValues.isEmpty()) {
            pendingValues.addAll(values);
            Collections.shuffle(pendingValues, random);
        }
        return pendingValues.removeLast();
    }
}
