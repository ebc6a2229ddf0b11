package io.quorate.store;

import java.nio.file.Path;

/** A copy of another node's checkpoint from which {@link Store#prepareSnapshot} has removed all node-local state. */
public final class PreparedSnapshot {
    private final Path directory;
    private final long appliedIndex;

    PreparedSnapshot(Path directory, long appliedIndex) {
        this.directory = directory;
        this.appliedIndex = appliedIndex;
    }

    Path getDirectory() {
        return directory;
    }

    public long getAppliedIndex() {
        return appliedIndex;
    }
}
