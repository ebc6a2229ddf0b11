package io.quorate.store;

import java.nio.file.Path;

/** A copy of another node's checkpoint that {@link Store#prepareSnapshot} has verified. */
public final class PreparedSnapshot {
    private final Path directory;
    private final long appliedIndex;

    PreparedSnapshot(Path directory, long appliedIndex) {
        this.directory = directory;
        this.appliedIndex = appliedIndex;
    }

    public Path getDirectory() {
        return directory;
    }

    public long getAppliedIndex() {
        return appliedIndex;
    }
}
