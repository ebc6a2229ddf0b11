package io.quorate.platform;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Prototype: gives the busy threads on the path of a request disjoint processor sets. The modes are "none", "sets" (the
 * busy threads partition all processors), "single" (one processor each), "exclusive" (the same, and the other threads
 * use the remaining processors) and "loops" (like "sets", with apply and replication in one set).
 */
final class ThreadPlacement {
    /** A mode, or the absolute path of a file that holds one and is read again in every interval. */
    static final String SETTING = System.getProperty("quorate.thread.placement", "");

    private static final Pattern REQUEST_THREAD_NAMES = Pattern.compile("sql-\\d.*|apply|replication.*");

    private static final class ThreadState {
        private String name = "";
        private int age;
        private long processorNanos = -1;
        private double utilization;
        private boolean isBusy;
        private @Nullable BitSet processors;
    }

    static volatile List<String> flags = List.of();

    private final ProcessThreads threads = new ProcessThreads.Current();
    private final Map<Long, ThreadState> statesById = new TreeMap<>();

    void placeThreads(long intervalNanos) throws IOException {
        flags = List.of((SETTING.startsWith("/") ? Files.readString(Path.of(SETTING)).strip() : SETTING).split("\\+"));
        String mode = flags.getFirst();
        long processId = ProcessHandle.current().pid();
        BitSet allowed = ProcessorAffinity.readProcessors(processId);
        Set<Long> threadIds = Set.copyOf(threads.listThreadIds());
        statesById.keySet().retainAll(threadIds);
        threadIds.forEach(id -> statesById.computeIfAbsent(id, _ -> new ThreadState()));
        List<Long> busyLoops = new ArrayList<>();
        List<Long> busyOthers = new ArrayList<>();
        statesById.forEach((id, state) -> {
            if (state.age++ < 2) {
                state.name = threads.findName(id).orElse("");
                state.processors = null;
            }
            if (REQUEST_THREAD_NAMES.matcher(state.name).matches()) {
                threads.findActivity(id).ifPresent(activity -> {
                    if (state.processorNanos >= 0) {
                        double sample = (double) (activity.processorNanos() - state.processorNanos) / intervalNanos;
                        state.utilization += (sample - state.utilization) / 2;
                    }
                    state.processorNanos = activity.processorNanos();
                });
                state.isBusy = state.utilization > (state.isBusy ? 0.03 : 0.1);
                if (state.isBusy) {
                    (state.name.startsWith("sql") ? busyLoops : busyOthers).add(id);
                }
            }
        });
        List<List<Long>> groups = new ArrayList<>();
        if (mode.equals("loops") && !busyOthers.isEmpty()) {
            groups.add(busyOthers);
        }
        busyLoops.forEach(id -> groups.add(List.of(id)));
        if (!mode.equals("loops")) {
            busyOthers.forEach(id -> groups.add(List.of(id)));
        }
        List<Integer> order = new ArrayList<>(allowed.stream().boxed().toList());
        Collections.shuffle(order, new Random(processId));
        Map<Long, BitSet> assigned = new HashMap<>();
        BitSet remaining = (BitSet) allowed.clone();
        boolean isPartitioned = mode.equals("sets") || mode.equals("loops");
        if ((isPartitioned || mode.equals("single") || mode.equals("exclusive"))
                && !groups.isEmpty()
                && groups.size() <= order.size()) {
            for (int index = 0; index < (isPartitioned ? order.size() : groups.size()); index++) {
                for (long id : groups.get(index % groups.size())) {
                    assigned.computeIfAbsent(id, _ -> new BitSet()).set(order.get(index));
                }
                remaining.clear(order.get(index));
            }
        }
        BitSet shared = mode.equals("exclusive") && remaining.cardinality() >= 2 ? remaining : allowed;
        statesById.forEach((id, state) -> {
            boolean isConfinable = state.name.startsWith("rocksdb")
                    || state.name.contains("CompilerThre")
                    || state.name.equals("backfill")
                    || state.name.equals("apply-writer")
                    || state.name.equals("log-writer");
            BitSet processors = assigned.getOrDefault(id, isConfinable ? shared : allowed);
            if (flags.contains("gc") && state.name.startsWith("GC Thread#")) {
                processors = new BitSet();
                for (int index = Integer.parseInt(state.name.substring(10)) % 4; index < order.size(); index += 4) {
                    processors.set(order.get(index));
                }
            }
            if (id != processId && !processors.equals(state.processors)) {
                state.processors = processors;
                var _ = ProcessorAffinity.setProcessors(id, processors);
            }
        });
    }
}
