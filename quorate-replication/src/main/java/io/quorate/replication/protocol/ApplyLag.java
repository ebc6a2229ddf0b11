package io.quorate.replication.protocol;

/** Detects an apply backlog by its age, because a few large entries can take minutes to apply. */
final class ApplyLag {
    private static final int SAMPLE_INTERVAL_MILLIS = 2000;

    private long sampleMillis;
    private long sampledCommitIndex;
    private long overdueIndex;

    void recordCommitIndex(long commitIndex, long nowMillis) {
        if (nowMillis - sampleMillis >= SAMPLE_INTERVAL_MILLIS) {
            overdueIndex = sampledCommitIndex;
            sampledCommitIndex = commitIndex;
            sampleMillis = nowMillis;
        }
    }

    /** Returns whether an entry after {@code appliedIndex} was committed one to two sample intervals ago, or earlier. */
    boolean isLagging(long appliedIndex) {
        return appliedIndex < overdueIndex;
    }
}
