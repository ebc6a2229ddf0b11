package io.quorate.replication.simulation;

import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Simulated time, and the only source of randomness. Events at the same time run in the order of scheduling. */
final class Scheduler {
    private static final boolean TRACE_ENABLED = Boolean.getBoolean("simulation.trace");

    private record Event(long timeMicros, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeMicros != other.timeMicros
                    ? Long.compare(timeMicros, other.timeMicros)
                    : Long.compare(sequence, other.sequence);
        }
    }

    final SplittableRandom random;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowMicros;
    private long eventCount;

    Scheduler(long seed) {
        random = new SplittableRandom(seed);
    }

    long getNowMicros() {
        return nowMicros;
    }

    long getNowMillis() {
        return nowMicros / 1000;
    }

    long getEventCount() {
        return eventCount;
    }

    void scheduleMicros(long delayMicros, Runnable action) {
        events.add(new Event(nowMicros + delayMicros, eventCount++, action));
    }

    void scheduleMillis(long delayMillis, Runnable action) {
        scheduleMicros(delayMillis * 1000, action);
    }

    /** Runs events until {@code condition} holds, and returns false if {@code timeoutMillis} pass first. */
    boolean runUntil(BooleanSupplier condition, long timeoutMillis) {
        long deadlineMicros = nowMicros + timeoutMillis * 1000;
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.peek().timeMicros() > deadlineMicros) {
                nowMicros = deadlineMicros;
                return false;
            }
            Event event = events.remove();
            nowMicros = event.timeMicros();
            event.action().run();
        }
        return true;
    }

    void runFor(long durationMillis) {
        runUntil(() -> false, durationMillis);
    }

    boolean drawChance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    /** Draws from 1 to {@code maximum}, with every order of magnitude equally likely. */
    long drawLogUniform(long maximum) {
        return (long) StrictMath.pow((double) maximum, random.nextDouble());
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    void trace(Object subject, String event, Object detail) {
        if (TRACE_ENABLED) {
            System.out.printf("%10.3f %s %s %s%n", nowMicros / 1000.0, subject, event, detail);
        }
    }
}
