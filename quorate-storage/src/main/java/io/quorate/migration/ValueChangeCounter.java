package io.quorate.migration;

import io.quorate.schema.codec.ValueChange;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Counts the values that a conversion would change, for each column. Thread-safe. */
public final class ValueChangeCounter implements Consumer<ValueChange> {
    /** The number of changed values of one column, and a description of one, which is short whatever its size. */
    public record ColumnCount(String column, long count, String example) {}

    private record Counter(String column, LongAdder count, String example) {}

    private final Map<Integer, Counter> countersByColumnId = new ConcurrentSkipListMap<>();

    @Override
    public void accept(ValueChange change) {
        countersByColumnId
                .computeIfAbsent(
                        change.source().id(),
                        _ -> new Counter(change.target().name(), new LongAdder(), change.describeValues()))
                .count()
                .increment();
    }

    public List<ColumnCount> listCounts() {
        return countersByColumnId.values().stream()
                .map(counter ->
                        new ColumnCount(counter.column(), counter.count().sum(), counter.example()))
                .toList();
    }
}
