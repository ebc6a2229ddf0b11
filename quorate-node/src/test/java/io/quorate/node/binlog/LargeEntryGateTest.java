package io.quorate.node.binlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.log.CommittedLogReader.EntryTooLargeException;
import io.quorate.node.changes.Change;
import io.quorate.testing.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class LargeEntryGateTest {
    private static final int SMALL_ENTRY_BYTES = 2 << 20;
    private static final int LARGE_ENTRY_BYTES = SMALL_ENTRY_BYTES + 1;
    private static final Change CHANGE = new Change(1, 0, null);

    private final LargeEntryGate gate = new LargeEntryGate();

    @Test
    void sendsASmallEntryWhileAnotherStreamIsStalledInALargeOne() {
        assertThat(consumeDuringStall(SMALL_ENTRY_BYTES)).containsExactly(CHANGE);
    }

    /** The stalled stream leaves its write once the gate says so, as {@link DumpTarget#sendPackets} does. */
    @Test
    void sendsALargeEntryWhileAnotherStreamIsStalledInALargeOne() throws Exception {
        List<Change> changes = new ArrayList<>();
        FutureTask<Integer> otherStream = new FutureTask<>(() -> gate.consumeBatch(
                maxEntryBytes -> {
                    if (maxEntryBytes < LARGE_ENTRY_BYTES) {
                        throw createTooLargeException(maxEntryBytes);
                    }
                    return List.of(CHANGE);
                },
                () -> assertThat(gate.isDelayingOthers()).isFalse(),
                changes::add));

        consumeEntry(LARGE_ENTRY_BYTES, () -> {
            assertThat(gate.isDelayingOthers()).isFalse();
            Thread.ofPlatform().daemon().start(otherStream);
            Polling.waitUntil("the stalled stream must stop waiting", gate::isDelayingOthers);
            assertThat(otherStream).isNotDone();
        });

        assertThat(otherStream.get()).isEqualTo(1);
        assertThat(changes).containsExactly(CHANGE);
    }

    /** Returns the changes that a second stream gets while the first is blocked in sending a large entry. */
    private List<Change> consumeDuringStall(int entryBytes) {
        List<Change> changes = new ArrayList<>();
        assertThat(consumeEntry(LARGE_ENTRY_BYTES, () -> changes.addAll(consumeEntry(entryBytes, () -> {}))))
                .containsExactly(CHANGE);
        return changes;
    }

    /** Returns the consumed changes, or none if the gate reports a wait. {@code onSend} stands for the socket write. */
    private List<Change> consumeEntry(int entryBytes, Runnable onSend) {
        List<Change> loadedChanges = new ArrayList<>();
        List<Change> sentChanges = new ArrayList<>();
        try {
            gate.consumeBatch(
                    maxEntryBytes -> {
                        if (entryBytes > maxEntryBytes) {
                            throw createTooLargeException(maxEntryBytes);
                        }
                        loadedChanges.add(CHANGE);
                        return loadedChanges;
                    },
                    () -> {
                        if (loadedChanges.isEmpty()) {
                            throw new CancellationException("waiting to load entryBytes=" + entryBytes);
                        }
                    },
                    change -> {
                        onSend.run();
                        sentChanges.add(change);
                    });
        } catch (CancellationException _) {
            return List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return sentChanges;
    }

    /** The constructor is package-private. */
    private static EntryTooLargeException createTooLargeException(int maxEntryBytes) {
        try {
            var constructor = EntryTooLargeException.class.getDeclaredConstructor(long.class, int.class);
            constructor.setAccessible(true);
            return constructor.newInstance(CHANGE.index(), maxEntryBytes);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot call EntryTooLargeException(long, int)", e);
        }
    }
}
