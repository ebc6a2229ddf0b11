package io.quorate.platform;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Divides the processors among the busy SQL event loops, with one more set for apply and replication. Linux otherwise lets
 * these threads wait behind each other while processors idle (journal/thread-placement.md). Not thread-safe.
 *
 * <p>On a confined thread, {@link Runtime#availableProcessors} returns the size of its set.
 */
final class ThreadPlacement {
    private static final Pattern LOOP_NAME = Pattern.compile("sql-\\d.*");
    private static final Pattern COMMIT_THREAD_NAME = Pattern.compile("apply|replication-.*");

    // The gap keeps a thread with a varying load from moving all sets in every interval.
    private static final double BUSY_UTILIZATION = 0.1;
    private static final double IDLE_UTILIZATION = 0.03;

    private static final class ThreadState {
        private String name = "";
        private int intervalCount;
        private double utilization;
        private boolean isBusy;

        /** Negative until it is first read. */
        private long processorNanos = -1;

        /** Null if the thread has never been confined, and empty if it may have inherited a set. */
        private @Nullable BitSet processors;
    }

    private final ProcessThreads threads;
    private final BiConsumer<Long, BitSet> affinitySetter;
    private final Map<Long, ThreadState> statesById = new TreeMap<>();
    private boolean hasConfinedThread;

    ThreadPlacement(ProcessThreads threads, BiConsumer<Long, BitSet> affinitySetter) {
        this.threads = threads;
        this.affinitySetter = affinitySetter;
    }

    /** Confines no thread without spare time, because it could not leave a processor that others saturate. */
    void placeThreads(long intervalNanos, BitSet allowedProcessors, boolean hasSpareTime) throws IOException {
        measureThreads(intervalNanos);
        List<List<Long>> groups = listBusyGroups();
        Map<Long, BitSet> setsById =
                hasSpareTime && groups.size() > 1 && groups.size() <= allowedProcessors.cardinality()
                        ? divideProcessors(allowedProcessors, groups)
                        : Map.of();
        hasConfinedThread |= !setsById.isEmpty();
        statesById.forEach((threadId, state) -> {
            BitSet processors = setsById.getOrDefault(threadId, state.processors == null ? null : allowedProcessors);
            if (processors != null && !processors.equals(state.processors)) {
                affinitySetter.accept(threadId, processors);
                state.processors = processors;
            }
        });
    }

    private void measureThreads(long intervalNanos) throws IOException {
        Set<Long> threadIds = Set.copyOf(threads.listThreadIds());
        statesById.keySet().retainAll(threadIds);
        for (long threadId : threadIds) {
            ThreadState state = statesById.computeIfAbsent(threadId, _ -> new ThreadState());
            if (state.intervalCount < ThreadClassifier.CLASSIFICATION_COUNT) {
                state.intervalCount++;
                state.name = threads.findName(threadId).orElse("");
                state.processors = hasConfinedThread ? new BitSet() : null;
            } else if (isLoop(state) || COMMIT_THREAD_NAME.matcher(state.name).matches()) {
                threads.findActivity(threadId)
                        .ifPresent(activity -> recordActivity(state, activity.processorNanos(), intervalNanos));
            }
        }
    }

    private static void recordActivity(ThreadState state, long processorNanos, long intervalNanos) {
        if (state.processorNanos >= 0) {
            double sample = (double) (processorNanos - state.processorNanos) / Math.max(1, intervalNanos);
            state.utilization = (state.utilization + sample) / 2;
            state.isBusy = state.utilization > (state.isBusy ? IDLE_UTILIZATION : BUSY_UTILIZATION);
        }
        state.processorNanos = processorNanos;
    }

    private static boolean isLoop(ThreadState state) {
        return LOOP_NAME.matcher(state.name).matches();
    }

    private List<List<Long>> listBusyGroups() {
        List<List<Long>> groups = new ArrayList<>();
        List<Long> commitThreadIds = new ArrayList<>();
        statesById.forEach((threadId, state) -> {
            if (state.isBusy && isLoop(state)) {
                groups.add(List.of(threadId));
            } else if (state.isBusy) {
                commitThreadIds.add(threadId);
            }
        });
        if (!commitThreadIds.isEmpty()) {
            // The first groups get the processors that remain after an equal division.
            groups.addFirst(commitThreadIds);
        }
        return groups;
    }

    private static Map<Long, BitSet> divideProcessors(BitSet processors, List<List<Long>> groups) {
        Map<Long, BitSet> setsById = new HashMap<>();
        int[] numbers = processors.stream().toArray();
        for (int index = 0; index < numbers.length; index++) {
            for (long threadId : groups.get(index % groups.size())) {
                setsById.computeIfAbsent(threadId, _ -> new BitSet()).set(numbers[index]);
            }
        }
        return setsById;
    }
}
