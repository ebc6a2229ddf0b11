package io.quorate.testing;

import io.quorate.platform.BlockFile;
import io.quorate.platform.BlockReader;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Reads real files, but only when the test says so, in a seeded order, and with injected faults. A file is read when its
 * read completes, and the bytes are inaccessible after the callback. Thread-safe; callbacks run on the completing thread.
 */
public final class FakeBlockReader implements BlockReader {
    public enum Fault {
        IO_ERROR,
        SHORT_READ,
        /** The read succeeds, with one bit inverted. */
        FLIPPED_BIT
    }

    private record Read(BlockFile file, long offset, int length, Callback callback) {}

    private final SplittableRandom random;
    private final List<Read> pendingReads = new ArrayList<>();
    private List<Fault> faults = List.of();
    private double faultProbability;
    private long startedCount;

    public FakeBlockReader(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Each read that completes from now on has one of {@code faults} with {@code probability}. */
    public synchronized void injectFaults(double probability, Fault... faults) {
        faultProbability = probability;
        this.faults = List.of(faults);
    }

    public synchronized int getPendingCount() {
        return pendingReads.size();
    }

    public synchronized long getStartedCount() {
        return startedCount;
    }

    @Override
    public synchronized void startRead(BlockFile file, long offset, int length, Callback callback) {
        pendingReads.add(new Read(file, offset, length, callback));
        startedCount++;
    }

    /** Completes a random pending read, and returns false if there is none. */
    public boolean completeNextRead() {
        Read read;
        Fault fault;
        int flippedBit;
        synchronized (this) {
            if (pendingReads.isEmpty()) {
                return false;
            }
            read = pendingReads.remove(random.nextInt(pendingReads.size()));
            fault = random.nextDouble() < faultProbability ? faults.get(random.nextInt(faults.size())) : null;
            flippedBit = random.nextInt(Integer.MAX_VALUE);
        }
        try (Arena arena = Arena.ofConfined()) {
            if (fault == Fault.IO_ERROR || read.length() > MAX_READ_BYTES) {
                throw new IOException("injected error: " + read);
            }
            if (fault == Fault.SHORT_READ) {
                throw new EOFException("injected short read: " + read);
            }
            MemorySegment bytes = arena.allocate(read.length());
            read.file().readFully(read.offset(), bytes);
            if (fault == Fault.FLIPPED_BIT) {
                int index = flippedBit / Byte.SIZE % read.length();
                int flipped = bytes.get(ValueLayout.JAVA_BYTE, index) ^ (1 << (flippedBit % Byte.SIZE));
                bytes.set(ValueLayout.JAVA_BYTE, index, (byte) flipped);
            }
            read.callback().handleBytes(bytes);
        } catch (IOException e) {
            read.callback().handleFailure(e);
        }
        return true;
    }

    @Override
    public void waitForReads() {
        while (completeNextRead()) {
            // A callback may have started another read.
        }
    }
}
