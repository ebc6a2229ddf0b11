package io.quorate.workload;

import java.util.ArrayList;
import java.util.List;

/** Counts violations or errors of one kind and keeps the first few messages. Thread-safe. */
public final class Findings {
    private static final int MAX_EXAMPLE_COUNT = 10;

    /** The number of findings and the messages of the first ones. */
    public record Summary(long count, List<String> examples) {}

    private final List<String> examples = new ArrayList<>();
    private long count;

    public synchronized void add(String message) {
        count++;
        if (examples.size() < MAX_EXAMPLE_COUNT && !examples.contains(message)) {
            examples.add(message);
        }
    }

    public synchronized void addAll(Summary other) {
        other.examples().forEach(this::add);
        count += other.count() - other.examples().size();
    }

    /** Returns the findings and forgets them. */
    public synchronized Summary drain() {
        Summary summary = summarize();
        examples.clear();
        count = 0;
        return summary;
    }

    public synchronized Summary summarize() {
        return new Summary(count, List.copyOf(examples));
    }
}
