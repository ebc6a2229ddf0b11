package io.quorate.store.sst;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** A new file that is written sequentially. */
public interface OutputFile extends Closeable {
    @FunctionalInterface
    interface Factory {
        /** Creates the file, replacing an existing one. */
        OutputFile createFile(Path path) throws IOException;
    }

    Path getPath();

    long getSize();

    void write(ByteBuffer source) throws IOException;

    /** Completes the file and makes its contents durable. */
    void sync() throws IOException;
}
