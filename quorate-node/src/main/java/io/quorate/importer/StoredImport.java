package io.quorate.importer;

import io.quorate.cluster.admin.importer.ImportStatus.State;
import io.quorate.importer.source.SourceSchema;
import java.util.concurrent.ThreadLocalRandom;

/** The replicated state of one import. Its three parts are separate records, because they change at different rates. */
record StoredImport(String id, SourceSchema schema, Settings settings, Revision revision) {
    /** {@code sealedSource} is the result of {@link SourceCipher#sealSource}. */
    record Settings(String sourceName, byte[] sealedSource, long maxRowsPerSecond) {}

    /** {@code id} is random, so that two writers never produce the same one. */
    record Revision(long id, long previousId, ImportProgress progress) {
        Revision createNext(ImportProgress newProgress) {
            return new Revision(ThreadLocalRandom.current().nextLong(), id, newProgress);
        }
    }

    ImportProgress getProgress() {
        return revision.progress;
    }

    /** Returns the limit on scanned rows per second, or 0. The comparison at the completion is downtime, and has none. */
    long getScanRateLimit() {
        return getProgress().state() == State.FOLLOWING ? 0 : settings.maxRowsPerSecond;
    }

    boolean isFinished() {
        return getProgress().state().isFinished();
    }

    boolean isRunnable() {
        return !isFinished() && getProgress().error() == null;
    }
}
