package io.quorate.store.sst;

import java.io.IOException;
import java.nio.file.Path;

/** A table file is unreadable, is corrupt, or uses a format feature that the reader lacks. */
public final class TableFileException extends IOException {
    private static final long serialVersionUID = 1;

    private final String path;

    TableFileException(Path path, String problem) {
        super("cannot read table file " + path + ": " + problem);
        this.path = path.toString();
    }

    TableFileException(Path path, IOException cause) {
        this(path, cause.toString());
        initCause(cause);
    }

    public Path getPath() {
        return Path.of(path);
    }
}
