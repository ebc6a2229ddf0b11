package io.quorate.store;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.platform.Directories;
import io.quorate.store.payload.StoreException;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a large batch in a {@link RedoFile} until it is complete, and then writes it to RocksDB part by part. Readers see
 * all of it or nothing, because no snapshot is taken meanwhile. A record names the file for that time, so a flush that
 * persists some parts also tells the next start to write all of them. Apply thread only.
 */
final class SpilledBatch {
    static final String REDO_FILE_KEY = "redo-file";

    /** A file that is needed until the writes up to {@code sequence} are flushed. */
    record WrittenFile(Database database, Path path, long sequence) {
        void flushAndDelete() {
            database.flushThrough(sequence);
            Directories.deleteRecursively(path);
        }
    }

    private final Database database;
    private final Runnable progressListener;
    private @Nullable RedoFile file;

    /** Calls {@code progressListener} after each part that it has spilled or written. */
    SpilledBatch(Database database, Runnable progressListener) {
        this.database = database;
        this.progressListener = progressListener;
    }

    /** Completes the batch of which {@code database} has only some parts, if any, and deletes all redo files. */
    static void recoverDatabase(Database database) {
        try {
            byte[] record = database.readMetadata(REDO_FILE_KEY);
            if (record != null) {
                redoBatch(database, new ByteReader(record));
                database.flush();
            }
            Directories.listChildren(database.getDirectory()).stream()
                    .filter(path -> path.getFileName().toString().startsWith(RedoFile.NAME_PREFIX))
                    .forEach(Directories::deleteRecursively);
        } catch (IOException e) {
            throw new StoreException("cannot complete the last batch of " + database, e);
        }
    }

    private static void redoBatch(Database database, ByteReader record) throws IOException {
        // The applied index is in the last part. It also advances if release 0.1.0 replays the log instead.
        if (record.readVarLong() >= database.readNumber(Database.APPLIED_INDEX_KEY)) {
            try (RedoFile file =
                    new RedoFile(database.getDirectory().resolve(record.readString()), record.readVarLong())) {
                file.readParts(database.getWriter()::completeInterruptedBatch);
            }
        }
        deleteRecord(database);
    }

    /** Moves the changes of {@code batch} to the file. */
    void appendPart(Batch batch) {
        byte[] part = batch.getRecords().drainBytes();
        long nextSequence = database.getRocksDb().getLatestSequenceNumber() + 1;
        database.getWriter().getSpaceRetry().writeWhenSpaceAllows(() -> {
            if (file == null) {
                file = new RedoFile(database.getDirectory().resolve(RedoFile.NAME_PREFIX + nextSequence), 0);
            }
            file.appendPart(part);
        });
        database.cacheRowWrites(batch, nextSequence);
        progressListener.run();
    }

    /** Writes the spilled parts, followed by the changes that remain in {@code batch}. */
    WrittenFile writeParts(Batch batch) {
        appendPart(batch);
        return database.getWriter().callWithPartialWrites(() -> writeFile(batch));
    }

    private WrittenFile writeFile(Batch batch) {
        try (RedoFile parts = requireNonNull(file)) {
            Directories.syncDirectory(database.getDirectory());
            ByteWriter record = new ByteWriter();
            record.writeVarLong(database.readNumber(Database.APPLIED_INDEX_KEY));
            record.writeString(parts.getPath().getFileName().toString());
            record.writeVarLong(parts.getSizeBytes());
            batch.putMetadata(REDO_FILE_KEY, record.toByteArray());
            database.write(batch);
            parts.readParts(part -> {
                database.getWriter().writeRecords(new BatchRecords(part), () -> {});
                progressListener.run();
            });
            deleteRecord(database);
            return new WrittenFile(
                    database, parts.getPath(), database.getRocksDb().getLatestSequenceNumber());
        } catch (IOException e) {
            throw new StoreException("cannot read the redo file of " + database, e);
        }
    }

    /** Closes the file of a batch that will not be written. */
    void closeFile() {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw new StoreException("cannot close the redo file of " + database, e);
        }
    }

    private static void deleteRecord(Database database) {
        Batch batch = new Batch();
        batch.deleteMetadata(REDO_FILE_KEY);
        database.write(batch);
    }
}
