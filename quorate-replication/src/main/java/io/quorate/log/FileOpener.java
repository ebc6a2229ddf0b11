package io.quorate.log;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Opens the files of a log; replaceable so that disk faults can be simulated. */
@FunctionalInterface
public interface FileOpener {
    FileOpener DEFAULT = FileChannel::open;

    FileChannel openFile(Path path, OpenOption... options) throws IOException;

    /** Makes the creation, renaming and removal of the files in {@code directory} durable. */
    default void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = openFile(directory, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
