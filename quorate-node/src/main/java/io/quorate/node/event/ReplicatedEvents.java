package io.quorate.node.event;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.cluster.admin.GroupEvent;
import io.quorate.store.ApplyResult;
import io.quorate.store.Batch;
import io.quorate.store.EntryHandler;
import io.quorate.store.Store;
import io.quorate.store.check.MetadataDigester;
import io.quorate.store.payload.PayloadKind;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The newest events in the replicated state, from group version 4. An entry holds complete events, which replace those
 * with their keys, so apply does not depend on how a release merges reports. The apply thread changes them, and any thread
 * may read them.
 */
final class ReplicatedEvents implements EntryHandler {
    /** Part of the apply behavior, like {@link #NEWEST_FIRST}: only a group version may change it. */
    static final int MAX_EVENT_COUNT = 500;

    private static final Comparator<GroupEvent> NEWEST_FIRST = Comparator.comparing(GroupEvent::time)
            .thenComparing(event -> formatKey(event.getKey()))
            .reversed();

    private final Store store;
    private final EventCodec codec;
    private volatile Map<GroupEvent.Key, GroupEvent> events = Map.of();

    private ReplicatedEvents(Store store, EventCodec codec) {
        this.store = store;
        this.codec = codec;
    }

    /** Loads the events and registers their entry handler. Call it before the store applies any entry. */
    static ReplicatedEvents open(Store store, EventCodec codec) {
        ReplicatedEvents replicated = new ReplicatedEvents(store, codec);
        store.getApplier().registerHandler(PayloadKind.EVENTS, replicated);
        return replicated;
    }

    byte[] encodeEntry(List<GroupEvent> changes) {
        return codec.encodeEvents(changes, PayloadKind.EVENTS.startPayload());
    }

    /** Returns the events as they will be once {@code reports} are replicated, newest first. */
    List<GroupEvent> mergeReports(List<GroupEvent> reports) {
        return mergeReports(events, reports);
    }

    /** Returns the events that {@code reports} add or change, newest first. */
    List<GroupEvent> listChanges(List<GroupEvent> reports) {
        Map<GroupEvent.Key, GroupEvent> current = events;
        return mergeReports(current, reports).stream()
                .filter(event -> !event.equals(current.get(event.getKey())))
                .toList();
    }

    private static List<GroupEvent> mergeReports(Map<GroupEvent.Key, GroupEvent> current, List<GroupEvent> reports) {
        Map<GroupEvent.Key, GroupEvent> merged = new HashMap<>(current);
        reports.forEach(report -> merged.merge(report.getKey(), report, GroupEvent::mergeReport));
        return merged.values().stream()
                .sorted(NEWEST_FIRST)
                .limit(MAX_EVENT_COUNT)
                .toList();
    }

    @Override
    public void loadState() {
        events = readEvents(store, codec, "").collect(Collectors.toMap(GroupEvent::getKey, Function.identity()));
    }

    /** Reads the stored events whose type starts with {@code typePrefix}. */
    static Stream<GroupEvent> readEvents(Store store, EventCodec codec, String typePrefix) {
        return store.listMetadata(MetadataDigester.EVENT_PREFIX + typePrefix).values().stream()
                .flatMap(record -> codec.decodeEvents(new ByteReader(record)).stream());
    }

    @Override
    public ApplyResult applyEntry(long index, ByteReader body, Batch batch) {
        Map<GroupEvent.Key, GroupEvent> changed = new HashMap<>(events);
        for (GroupEvent event : codec.decodeEvents(body)) {
            changed.put(event.getKey(), event);
            batch.putMetadata(formatKey(event.getKey()), codec.encodeEvents(List.of(event), new ByteWriter()));
        }
        while (changed.size() > MAX_EVENT_COUNT) {
            GroupEvent.Key oldest =
                    Collections.max(changed.values(), NEWEST_FIRST).getKey();
            changed.remove(oldest);
            batch.deleteMetadata(formatKey(oldest));
        }
        events = changed;
        return ApplyResult.APPLIED;
    }

    private static String formatKey(GroupEvent.Key key) {
        return MetadataDigester.EVENT_PREFIX + key.type().name() + "/" + key.position() + "/" + key.subject();
    }
}
