package io.quorate.migration.shadow;

import io.quorate.migration.pacing.PacedFile;
import io.quorate.migration.sort.EntrySink;
import io.quorate.schema.ByteWriter;
import io.quorate.store.Keyspace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes entries, given in key order, to files that a keyspace can ingest. Of equal keys it keeps the first. */
final class TableFileWriter implements EntrySink, AutoCloseable {
    private final Keyspace keyspace;
    private final Path pathPrefix;
    private final long maxFileBytes;
    private final EnvOptions envOptions = new EnvOptions().setBytesPerSync(PacedFile.WRITEBACK_BYTES);
    private final List<String> fileNames = new ArrayList<>();
    private final ByteWriter lastKey = new ByteWriter();
    private ByteBuffer key = ByteBuffer.allocateDirect(256);
    private ByteBuffer value = ByteBuffer.allocateDirect(256);
    private @Nullable SstFileWriter file;
    private long fileBytes;

    TableFileWriter(Keyspace keyspace, Path pathPrefix, long maxFileBytes) {
        this.keyspace = keyspace;
        this.pathPrefix = pathPrefix;
        this.maxFileBytes = maxFileBytes;
    }

    @Override
    public void addEntry(byte[] array, int offset, int keyLength, int valueLength) throws IOException {
        addEntry(array, offset, keyLength, offset + keyLength, valueLength);
    }

    void addEntry(byte[] array, int keyOffset, int keyLength, int valueOffset, int valueLength) throws IOException {
        if (Arrays.equals(lastKey.array(), 0, lastKey.length(), array, keyOffset, keyOffset + keyLength)) {
            return;
        }
        lastKey.reset();
        lastKey.writeBytes(array, keyOffset, keyLength);
        key = fillBuffer(key, array, keyOffset, keyLength);
        value = fillBuffer(value, array, valueOffset, valueLength);
        try {
            selectFile(keyLength + valueLength).put(key, value);
        } catch (RocksDBException e) {
            throw wrapFailure(e);
        }
    }

    void addTombstone(byte[] array, int keyOffset, int keyLength) throws IOException {
        try {
            selectFile(keyLength).delete(Arrays.copyOfRange(array, keyOffset, keyOffset + keyLength));
        } catch (RocksDBException e) {
            throw wrapFailure(e);
        }
    }

    /** Makes the contents of the files durable, and appends the list of their names to {@code result}. */
    void finish(ByteWriter result) throws IOException {
        try {
            finishFile();
        } catch (RocksDBException e) {
            throw wrapFailure(e);
        }
        result.writeList(fileNames, result::writeString);
    }

    @Override
    public void close() {
        if (file != null) {
            file.close();
        }
        envOptions.close();
    }

    private SstFileWriter selectFile(int entryBytes) throws IOException, RocksDBException {
        if (file == null || fileBytes >= maxFileBytes) {
            finishFile();
            fileNames.add(pathPrefix.getFileName() + "-" + fileNames.size() + ".sst");
            Path path = pathPrefix.resolveSibling(fileNames.getLast());
            Files.deleteIfExists(path);
            file = new SstFileWriter(envOptions, keyspace.getSstOptions());
            file.open(path.toString());
            fileBytes = 0;
        }
        fileBytes += entryBytes;
        return file;
    }

    private void finishFile() throws RocksDBException {
        if (file != null) {
            file.finish();
            file.close();
            file = null;
        }
    }

    private static ByteBuffer fillBuffer(ByteBuffer buffer, byte[] array, int offset, int length) {
        ByteBuffer target = length <= buffer.capacity() ? buffer.clear() : ByteBuffer.allocateDirect(2 * length);
        return target.put(array, offset, length).flip();
    }

    private IOException wrapFailure(RocksDBException cause) {
        return new IOException("cannot write table file " + pathPrefix + ": " + cause.getMessage(), cause);
    }
}
