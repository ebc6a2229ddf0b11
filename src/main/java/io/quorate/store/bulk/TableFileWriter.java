package io.quorate.store.bulk;

import io.quorate.schema.ByteWriter;
import io.quorate.store.entry.EntrySink;
import io.quorate.store.sst.OutputFile;
import io.quorate.store.sst.SstWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes entries, given in key order, to files that a keyspace can ingest. Of equal keys it keeps the first. */
public final class TableFileWriter implements EntrySink, ChangeSink, AutoCloseable {
    private final Path pathPrefix;
    private final long maxFileBytes;
    private final OutputFile.Factory fileFactory;
    private final List<String> fileNames = new ArrayList<>();
    private @Nullable SstWriter file;

    public TableFileWriter(Path pathPrefix, long maxFileBytes, OutputFile.Factory fileFactory) {
        this.fileFactory = fileFactory;
        this.pathPrefix = pathPrefix;
        this.maxFileBytes = maxFileBytes;
    }

    @Override
    public void addEntry(byte[] array, int offset, int keyLength, int valueLength) throws IOException {
        addEntry(array, offset, keyLength, offset + keyLength, valueLength);
    }

    @Override
    public void addEntry(byte[] array, int keyOffset, int keyLength, int valueOffset, int valueLength)
            throws IOException {
        selectFile(array, keyOffset, keyLength).addEntry(array, keyOffset, keyLength, valueOffset, valueLength);
    }

    @Override
    public void addTombstone(byte[] array, int keyOffset, int keyLength) throws IOException {
        selectFile(array, keyOffset, keyLength).addTombstone(array, keyOffset, keyLength);
    }

    /** Makes the contents of the files durable, and appends the list of their names to {@code result}. */
    public void finish(ByteWriter result) throws IOException {
        finishFile();
        result.writeList(fileNames, result::writeString);
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }

    private SstWriter selectFile(byte[] array, int keyOffset, int keyLength) throws IOException {
        if (file == null || (file.getSize() >= maxFileBytes && !file.isLastKey(array, keyOffset, keyLength))) {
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
