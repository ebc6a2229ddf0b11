package io.quorate.store;

import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.store.sst.ResidentFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.rocksdb.LevelMetaData;
import org.rocksdb.SstFileMetaData;

/**
 * Prototype: compares point reads from a possibly outdated list of table files with RocksDB's, in old and new read views,
 * during writes, flushes and compactions. It also counts the wrong results without each of three rules. Argument: directory.
 */
final class VisibilityCheck {
    private static final int ROW_COUNT = 50_000;
    private static final int STEP_COUNT = 6_000;
    private static final int MAX_VIEW_COUNT = 40;

    private record OpenFile(ResidentFile index, RandomAccessFile data, byte[] largestKey) {}

    /** The files hold every write up to {@code flushedIndex}, and possibly later ones. */
    private record FileList(long flushedIndex, List<OpenFile> newestFirst) {}

    private final Map<String, OpenFile> openFiles = new HashMap<>();
    private final Map<String, Long> counts = new TreeMap<>();
    private final long[] lastWriteIndexes = new long[1 << 18];

    static void main(String[] arguments) throws IOException {
        try (Store store = Store.open(Path.of(arguments[0]), StoreOptions.forMemory(8L << 20))) {
            new VisibilityCheck().compareReads(store);
        }
    }

    private void compareReads(Store store) throws IOException {
        ApplyBenchmark writes = new ApplyBenchmark(store, ROW_COUNT + STEP_COUNT * 50);
        TableDefinition table = ReadDataset.getTable(store);
        KeyCodec keys = new KeyCodec(table, table.primaryKey());
        List<ReadView> views = new ArrayList<>(List.of(store.openReadView()));
        Keyspace rows = views.getFirst().getKeyspace(table.primaryKey().keyspaceId());
        rows.setWriteTracker(new WriteTracker() {
            @Override
            public void recordPut(byte[] key, int offset, int length, byte[] value, int valueOffset, int valueLength) {
                recordDeletion(key, offset, length);
            }

            @Override
            public void recordDeletion(byte[] key, int offset, int length) {
                lastWriteIndexes[getSlot(Arrays.copyOfRange(key, offset, offset + length))] = store.getAppliedIndex() + 1;
            }
        });
        for (int i = 0; i < ROW_COUNT; i += 500) {
            writes.applyBatch(Stream.generate(writes::createInsert).limit(500).toList());
        }
        SplittableRandom random = new SplittableRandom();
        FileList files = listFiles(store, rows);
        for (int step = 0; step < STEP_COUNT; step++) {
            // In the second half of each period, nothing is written and the hot keys are flushed.
            if (step % 600 < 500) {
                writes.applyBatch(Stream.generate(writes::createMixedWrite).limit(50).toList());
            } else if (step % 600 == 500) {
                store.flush();
            }
            if (random.nextInt(5) == 0) {
                views.add(store.openReadView());
            }
            if (views.size() > MAX_VIEW_COUNT) {
                views.remove(random.nextInt(views.size())).close();
            }
            if (random.nextInt(50) == 0) {
                files = listFiles(store, rows);
            }
            for (int i = 0; i < 50; i++) {
                ReadView view = views.get(random.nextInt(views.size()));
                byte[] key = keys.encodePrefix((long) ApplyBenchmark.chooseRow(random, ROW_COUNT));
                byte[] expected = view.getStored(table.primaryKey().keyspaceId(), key);
                long sequence = view.getSnapshot().getSequenceNumber();
                boolean isRight = Arrays.equals(expected, readRow(files, key, sequence, true));
                if (lastWriteIndexes[getSlot(key)] > files.flushedIndex()) {
                    addCount("left_to_rocksdb", true);
                    addCount("wrong_without_unflushed_keys", !isRight);
                } else {
                    addCount("compared", true);
                    addCount("wrong", !isRight);
                    addCount("wrong_without_sequence", !Arrays.equals(expected, readRow(files, key, Long.MAX_VALUE, true)));
                    addCount("wrong_without_next_block", !Arrays.equals(expected, readRow(files, key, sequence, false)));
                }
            }
        }
        views.forEach(ReadView::close);
        System.out.println(counts + " files=" + openFiles.size());
    }

    private FileList listFiles(Store store, Keyspace rows) {
        while (true) {
            long flushedIndex = store.getFlushedIndex();
            try {
                List<OpenFile> files = new ArrayList<>();
                for (LevelMetaData level : rows.getRocksDb().getColumnFamilyMetaData(rows.getHandle()).levels()) {
                    for (SstFileMetaData file : level.files()) {
                        if (!openFiles.containsKey(file.fileName())) {
                            ResidentFile index = new ResidentFile(file);
                            openFiles.put(
                                    file.fileName(),
                                    new OpenFile(index, new RandomAccessFile(index.path.toFile(), "r"), file.largestKey()));
                        }
                        files.add(openFiles.get(file.fileName()));
                    }
                }
                addCount("file_lists", true);
                return new FileList(flushedIndex, files);
            } catch (IOException | UncheckedIOException _) {
                addCount("files_deleted_before_open", true);
            }
        }
    }

    private static byte[] readRow(FileList files, byte[] key, long sequence, boolean readsNextBlock) throws IOException {
        long hash = ResidentFile.hashKey(key);
        for (OpenFile file : files.newestFirst()) {
            ResidentFile index = file.index();
            if (Arrays.compareUnsigned(key, index.smallestKey) < 0
                    || Arrays.compareUnsigned(key, file.largestKey()) > 0
                    || !index.mayContain(key, hash)) {
                continue;
            }
            boolean[] hasEntry = {false};
            byte[][] row = {null};
            // The versions of a key can continue in the next block.
            boolean continues = true;
            for (int block = index.blockKeys.findCeiling(key); continues && block < index.getBlockCount(); block++) {
                byte[] stored = new byte[index.getBlockBytes(block)];
                file.data().seek(index.getBlockOffset(block));
                file.data().readFully(stored);
                continues = ResidentFile.scanBlock(
                                index.decodeBlock(block, stored), key, sequence, (found, keyLength, bytes, offset, length) -> {
                                    hasEntry[0] = Arrays.equals(found, 0, keyLength, key, 0, key.length);
                                    row[0] = length < 0 ? null : Arrays.copyOfRange(bytes, offset, offset + length);
                                    return false;
                                })
                        && readsNextBlock;
            }
            if (hasEntry[0]) {
                return row[0];
            }
        }
        return null;
    }

    private int getSlot(byte[] key) {
        return (int) ResidentFile.hashKey(key) & (lastWriteIndexes.length - 1);
    }

    private void addCount(String name, boolean condition) {
        counts.merge(name, condition ? 1L : 0L, Long::sum);
    }
}
