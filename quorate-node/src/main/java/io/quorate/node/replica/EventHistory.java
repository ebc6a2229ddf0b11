package io.quorate.node.replica;

import io.quorate.base.AtomicFiles;
import io.quorate.base.OperationException;
import io.quorate.cluster.admin.GroupEvent;
import io.quorate.cluster.admin.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * The most recent events that this node has recorded, kept in a JSON file. The history is informational: it is saved in
 * the background, and an unreadable file is ignored. Thread-safe, and no method waits for the disk.
 */
public final class EventHistory implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EventHistory.class);
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_EVENT_COUNT = 500;
    /** Keeps the file's fsync away from the promotion or cut-over that it records. */
    private static final Duration SAVE_DELAY = Duration.ofMillis(300);

    /** The content of the file. */
    public record SavedEvents(int formatVersion, List<GroupEvent> events) {}

    private final Path file;
    private final List<GroupEvent> events = new ArrayList<>();
    private final ScheduledExecutorService saveExecutor = Executors.newScheduledThreadPool(
            0, Thread.ofPlatform().name("event-history").daemon().factory());

    private volatile Runnable changeListener = () -> {};

    public EventHistory(Path file) {
        this.file = file;
        if (Files.exists(file)) {
            loadEvents();
        }
    }

    private void loadEvents() {
        try {
            int version = Json.MAPPER.readTree(file).path("format_version").asInt(0);
            if (version > FORMAT_VERSION) {
                throw OperationException.ofFailure(
                        "cannot read %s: format version=%d, supported version=%d; run a newer release"
                                .formatted(file, version, FORMAT_VERSION));
            }
            SavedEvents saved = Json.MAPPER.readValue(file, SavedEvents.class);
            events.addAll(Objects.requireNonNullElse(saved.events(), List.of()));
        } catch (JacksonException e) {
            LOG.warn("ignoring the unreadable event history {}: {}", file, e.getOriginalMessage());
        }
    }

    /** Ignores an event that is already recorded, as happens when the log is applied again after a restart. */
    public synchronized void record(GroupEvent event) {
        if (events.stream().anyMatch(known -> known.getKey().equals(event.getKey()))) {
            return;
        }
        if (events.size() >= MAX_EVENT_COUNT) {
            events.removeFirst();
        }
        events.add(event);
        var _ = saveExecutor.schedule(this::saveEvents, SAVE_DELAY.toMillis(), TimeUnit.MILLISECONDS);
        changeListener.run();
    }

    /** Records {@code event} now, and adds {@code observation} to it in the background, before it is saved. */
    void recordWithObservation(GroupEvent event, Supplier<String> observation) {
        var _ = saveExecutor.schedule(
                () -> addObservation(event, observation.get()), SAVE_DELAY.toMillis() / 2, TimeUnit.MILLISECONDS);
        record(event);
    }

    private synchronized void addObservation(GroupEvent event, String observation) {
        Collections.replaceAll(events, event, event.addObservations(List.of(observation)));
        changeListener.run();
    }

    /** {@code listener} runs on the thread that changes the history, and must not block. */
    public void setChangeListener(Runnable listener) {
        changeListener = listener;
    }

    /** Returns the events, oldest first. */
    public synchronized List<GroupEvent> listEvents() {
        return List.copyOf(events);
    }

    private void saveEvents() {
        try {
            AtomicFiles.writePrivateFile(
                    file, Json.MAPPER.writeValueAsString(new SavedEvents(FORMAT_VERSION, listEvents())));
        } catch (OperationException e) {
            LOG.warn("cannot save the event history: {}", e.getMessage());
        }
    }

    @Override
    public void close() {
        saveExecutor.close();
    }
}
