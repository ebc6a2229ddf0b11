package io.quorate.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.quorate.platform.AioBlockReader;
import io.quorate.platform.EventDescriptor;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.store.ReadDataset.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Makes the lookups of a SELECT on the event loop, and continues in their callbacks.  */
final class LookupReadPath implements ReadPath {
    private static final int SLOT_COUNT = 128;
    private static final int POLLIN = 1;
    private static final MethodHandle PPOLL =
            findFunction("ppoll", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, ADDRESS, ADDRESS));
    private static final MethodHandle EVENTFD_READ =
            findFunction("eventfd_read", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));

    private final Arena arena = Arena.ofConfined();
    private final MemorySegment pollEntry;
    private final MemorySegment timeout = arena.allocate(JAVA_LONG, 2);
    private final EventDescriptor completions;
    private final AioBlockReader reader;
    private final Store store;
    private final TableDefinition table;
    private final IndexDefinition index;
    private final KeyCodec indexKeys;
    private final Listener listener;
    private final BlockingReadPath blockingPath;
    private final LongAdder blockingCount;
    private Throwable failure;

    /** {@code blockingCount} counts the requests that need blocking reads, which it makes on the loop. */
    LookupReadPath(Store store, LongAdder blockingCount, Listener listener) {
        this.blockingCount = blockingCount;
        blockingPath = new BlockingReadPath(store, Runnable::run, listener);
        this.store = store;
        this.listener = listener;
        table = ReadDataset.getTable(store);
        index = table.indexes().get(1);
        indexKeys = new KeyCodec(table, index);
        try {
            completions = new EventDescriptor();
            reader = AioBlockReader.openForEventLoop(SLOT_COUNT, completions);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        pollEntry = arena.allocateFrom(JAVA_INT, completions.getNumber(), POLLIN);
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }

    @Override
    public void startRequest(Request request) {
        ReadView view = store.openReadView();
        if (!request.isRange()) {
            readRows(request, view, List.of(request.key()));
            return;
        }
        RangeLookup scan = view.startScan(
                index.keyspaceId(),
                request.key(),
                KeyCodec.getPrefixEnd(request.key()),
                false,
                ReadDataset.RANGE_LIMIT,
                reader);
        runAfter(
                request,
                view,
                List.of(scan),
                () -> readRows(
                        request,
                        view,
                        scan.getEntries().stream()
                                .map(entry -> extractPrimaryKey(entry.getKey()))
                                .toList()));
    }

    private byte[] extractPrimaryKey(byte[] indexKey) {
        int start = indexKeys.getPrefixLength(indexKey, index.columnIds().size());
        return Arrays.copyOfRange(indexKey, start, indexKey.length);
    }

    private void readRows(Request request, ReadView view, List<byte[]> primaryKeys) {
        List<RowLookup> lookups = new ArrayList<>();
        for (byte[] key : primaryKeys) {
            lookups.add(view.startLookup(table.primaryKey().keyspaceId(), key, reader));
        }
        runAfter(request, view, lookups, () -> {
            view.close();
            List<byte[]> rows = new ArrayList<>();
            for (RowLookup lookup : lookups) {
                if (lookup.getRow() != null) {
                    rows.add(lookup.getRow());
                }
            }
            listener.completeRequest(request, rows);
        });
    }

    /** Runs {@code action} once all of {@code lookups} have results, or else repeats the request with blocking reads. */
    private void runAfter(Request request, ReadView view, List<? extends Lookup> lookups, Runnable action) {
        boolean isComplete = true;
        for (Lookup lookup : lookups) {
            if (lookup.getState() == Lookup.State.PENDING) {
                var _ = lookup.getCompletion()
                        .thenRun(() -> runAfter(request, view, lookups, action))
                        .exceptionally(cause -> {
                            failure = cause;
                            return null;
                        });
                return;
            }
            isComplete &= lookup.getState() == Lookup.State.COMPLETE;
        }
        if (isComplete) {
            action.run();
        } else {
            view.close();
            blockingCount.increment();
            blockingPath.startRequest(request);
        }
    }

    @Override
    public void waitForResults(long deadlineNanos) {
        reader.submitReads();
        long waitNanos = Math.max(0, deadlineNanos - System.nanoTime());
        timeout.setAtIndex(JAVA_LONG, 0, waitNanos / 1_000_000_000);
        timeout.setAtIndex(JAVA_LONG, 1, waitNanos % 1_000_000_000);
        try {
            if (failure != null) {
                throw failure;
            }
            if ((int) PPOLL.invokeExact(pollEntry, 1L, timeout, MemorySegment.NULL) > 0) {
                var _ = (int) EVENTFD_READ.invokeExact(completions.getNumber(), timeout);
                reader.completeReads();
            }
        } catch (Throwable e) {
            throw new IllegalStateException("a lookup has failed: " + e, e);
        }
    }

    @Override
    public void close() {
        reader.close();
        completions.close();
        arena.close();
    }
}
