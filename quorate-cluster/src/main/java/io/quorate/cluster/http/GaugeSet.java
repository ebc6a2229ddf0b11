package io.quorate.cluster.http;

import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/**
 * Gauges that are computed from the same subjects, which are read once in each scrape. Add all gauges before
 * registering the set.
 */
public final class GaugeSet<T> implements MultiCollector {
    private record Definition<S>(String name, String help, ToDoubleFunction<S> getValue) {}

    private final Supplier<List<T>> readSubjects;
    private final Function<T, Labels> getLabels;
    private final List<Definition<T>> definitions = new ArrayList<>();

    public GaugeSet(Supplier<List<T>> readSubjects, Function<T, Labels> getLabels) {
        this.readSubjects = readSubjects;
        this.getLabels = getLabels;
    }

    public GaugeSet<T> addGauge(String name, String help, ToDoubleFunction<T> getValue) {
        definitions.add(new Definition<>(name, help, getValue));
        return this;
    }

    /** Adds a gauge that is 1 if {@code condition} holds and 0 otherwise. */
    public GaugeSet<T> addFlag(String name, String help, Predicate<T> condition) {
        return addGauge(name, help, subject -> condition.test(subject) ? 1 : 0);
    }

    @Override
    public MetricSnapshots collect() {
        List<T> subjects = readSubjects.get();
        MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
        for (Definition<T> definition : definitions) {
            GaugeSnapshot.Builder gauge =
                    GaugeSnapshot.builder().name(definition.name()).help(definition.help());
            for (T subject : subjects) {
                gauge.dataPoint(new GaugeSnapshot.GaugeDataPointSnapshot(
                        definition.getValue().applyAsDouble(subject), getLabels.apply(subject), null));
            }
            snapshots.metricSnapshot(gauge.build());
        }
        return snapshots.build();
    }
}
