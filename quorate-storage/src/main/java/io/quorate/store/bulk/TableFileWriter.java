package io.quorate.store.bulk;

import io.quorate.store.entry.EntrySink;
import io.quorate.store.sst.OutputFile;
import io.quorate.store.sst.SstWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes entries, given in key order, to files that a keyspace can ingest. Of equal keys it keeps the first. */
public final class TableFileWriter implements EntrySink, AutoCloseable {
    private final Path pathPrefix;
    private final long maxFileBytes;
    private final OutputFile.Factory fileFactory;
    private final List<String> fileNames = new ArrayList<>();
    private @Nullable SstWriter file;
    private byte @Nullable [] firstKey;

    public TableFileWriter(Path pathPrefix, long maxFileBytes, OutputFile.Factory fileFactory) {
        this.fileFactory = fileFactory;
        this.pathPrefix = pathPrefix;
        this.maxFileBytes = maxFileBytes;
    }

    /** Returns whether one writer has written both files. */
    public static boolean haveSameWriter(Path first, Path second) {
        String name = first.toString();
        return second.toString().startsWith(name.substring(0, name.lastIndexOf('-') + 1));
    }

    @Override
    public void addEntry(byte[] array, int offset, int keyLength, int valueLength) throws IOException {
        selectFile(array, offset, keyLength).addEntry(array, offset, keyLength, offset + keyLength, valueLength);
    }

    /** Returns the lowest key, or null if no entry was added. */
    public byte @Nullable [] getFirstKey() {
        return firstKey;
    }

    /** Makes the contents of the files durable, and returns their names. */
    public List<String> finish() throws IOException {
        finishFile();
        return fileNames;
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }

    private SstWriter selectFile(byte[] array, int keyOffset, int keyLength) throws IOException {
        if (file == null || (file.getSize() >= maxFileBytes && !file.isLastKey(array, keyOffset, keyLength))) {
            if (file == null) {
                firstKey = Arrays.copyOfRange(array, keyOffset, keyOffset + keyLength);
            }
            finishFile();
            fileNames.add(pathPrefix.getFileName() + "-" + fileNames.size() + ".sst");
            file = new SstWriter(fileFactory.createFile(pathPrefix.resolveSibling(fileNames.getLast())));
        }
        return file;
    }

    private void finishFile() throws IOException {
        if (file != null) {
            file.finish();
            file.close();
        }
    }
}
