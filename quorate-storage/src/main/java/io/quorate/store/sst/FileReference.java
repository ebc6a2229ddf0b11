package io.quorate.store.sst;

import java.nio.file.Path;

/** A table file and its size in bytes. */
public record FileReference(Path path, long size) {}
