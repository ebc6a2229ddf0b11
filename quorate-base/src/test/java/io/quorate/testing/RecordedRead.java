package io.quorate.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.platform.BlockReader;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** Records the calls of a read's callback. Thread-safe. */
public final class RecordedRead implements BlockReader.Callback {
    private final List<Object> outcomes = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Thread> completion = new CompletableFuture<>();

    @Override
    public void handleBytes(MemorySegment bytes) {
        recordOutcome(bytes.toArray(ValueLayout.JAVA_BYTE));
    }

    @Override
    public void handleFailure(IOException failure) {
        recordOutcome(failure);
    }

    private void recordOutcome(Object outcome) {
        outcomes.add(outcome);
        completion.complete(Thread.currentThread());
    }

    /** Completes with the thread of the first call. */
    public CompletableFuture<Thread> getCompletion() {
        return completion;
    }

    public byte[] getBytes() {
        assertThat(outcomes).singleElement().isInstanceOf(byte[].class);
        return (byte[]) outcomes.getFirst();
    }

    public IOException getFailure() {
        assertThat(outcomes).singleElement().isInstanceOf(IOException.class);
        return (IOException) outcomes.getFirst();
    }
}
