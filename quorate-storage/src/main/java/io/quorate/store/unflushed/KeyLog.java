package io.quorate.store.unflushed;

/** The writes of one column family, in a chain of lists. One thread appends, and one drops the flushed lists. */
public final class KeyLog {
    private static final int MIN_LIST_WORDS = 128;
    /** Room for the header of an array, so that a large one fills whole regions of the heap. */
    private static final int ARRAY_HEADER_WORDS = 8;

    private volatile KeySegment oldestList = new KeySegment(0, 0, 0);
    private KeySegment newestList = oldestList;
    private volatile long firstSequence = Long.MAX_VALUE;
    private volatile boolean isPaused;
    private volatile long lastSkippedSequence;

    KeyLog() {}

    public boolean isPaused() {
        return isPaused;
    }

    /** While paused, the log leaves writes out. */
    public void setPaused(boolean paused) {
        isPaused = paused;
    }

    /** Returns the sequence number of the last write that was left out, or 0. */
    public long getLastSkippedSequence() {
        return lastSkippedSequence;
    }

    void skipWrite(long sequence) {
        if (sequence != lastSkippedSequence) {
            lastSkippedSequence = sequence;
        }
    }

    /** Returns the sequence number of the first write ever, or {@code Long.MAX_VALUE}. */
    public long getFirstSequence() {
        return firstSequence;
    }

    /** Drops the lists that hold only writes up to {@code flushedSequence}, and returns the later writes. */
    public UnflushedKeys dropFlushedWrites(long flushedSequence) {
        KeySegment list = oldestList;
        for (KeySegment next = list.getNext();
                next != null && list.getLastSequence() <= flushedSequence;
                next = list.getNext()) {
            list = next;
        }
        oldestList = list;
        return new UnflushedKeys(list, flushedSequence);
    }

    long getSizeBytes() {
        long sizeBytes = 0;
        for (KeySegment list = oldestList; list != null; list = list.getNext()) {
            sizeBytes += list.getSizeBytes();
        }
        return sizeBytes;
    }

    boolean canHold(int keyLength, long sequence) {
        return newestList.canHold(keyLength, sequence);
    }

    /** Starts a list whose nodes grow with the unflushed writes, up to {@code maxBytes} unless the key needs more. */
    void addList(int keyLength, long sequence, long maxBytes) {
        int wordCount = Math.clamp(Math.min(2 * getSizeBytes(), maxBytes) / Long.BYTES, MIN_LIST_WORDS, 1 << 20);
        KeySegment list = new KeySegment(Integer.highestOneBit(wordCount) - ARRAY_HEADER_WORDS, keyLength, sequence);
        newestList.setNext(list);
        newestList = list;
    }

    void appendWrite(SearchKey key, WriteKind kind, long sequence) {
        if (sequence < firstSequence) {
            firstSequence = sequence;
        }
        newestList.appendWrite(key, kind, sequence);
    }

    boolean hasUnpublishedWrites() {
        return newestList.hasUnpublishedWrites();
    }

    /** Makes all appended writes visible to readers. */
    void publishWrites() {
        newestList.publishWrites();
    }
}
