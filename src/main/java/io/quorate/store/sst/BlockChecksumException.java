package io.quorate.store.sst;

import java.io.IOException;
import java.nio.file.Path;

/** A block of a table file does not match its checksum. */
public final class BlockChecksumException extends IOException {
    private static final long serialVersionUID = 1;

    BlockChecksumException(Path path, long blockOffset) {
        super("cannot read table file %s: checksum mismatch at offset %d".formatted(path, blockOffset));
    }
}
