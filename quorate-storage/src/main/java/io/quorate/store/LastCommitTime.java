package io.quorate.store;

/** The commit time of the last applied entry that has one, as a replicated record. Only the apply thread uses it. */
final class LastCommitTime {
    static final String KEY = "commit-time";

    private long micros;
    private long writtenMicros;

    LastCommitTime(Database database) {
        micros = database.readNumber(KEY);
        writtenMicros = micros;
    }

    long getMicros() {
        return micros;
    }

    void raiseTime(long commitTimeMicros) {
        micros = Math.max(micros, commitTimeMicros);
    }

    void writeChange(Batch batch) {
        if (micros != writtenMicros) {
            batch.putMetadata(KEY, micros);
            writtenMicros = micros;
        }
    }
}
