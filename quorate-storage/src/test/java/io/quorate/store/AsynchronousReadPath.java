package io.quorate.store;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.quorate.schema.codec.KeyCodec;
import io.quorate.store.PrototypeState.CachedBlock;
import io.quorate.store.PrototypeState.Counter;
import io.quorate.store.ReadDataset.Request;
import io.quorate.store.sst.ResidentFile;
import io.quorate.store.sst.ResidentFile.Block;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.rocksdb.Holder;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDBException;

/**
 * Prototype: a request that misses stays on its event loop. With {@code path=own} the loop decodes the blocks that it has
 * read. With {@code path=retry} it only loads them into the page cache, and then repeats the read through RocksDB.
 */
final class AsynchronousReadPath implements ReadPath {
    private final PrototypeState state;
    private final Listener listener;
    private final BlockReader reader;
    private final ReadView view;
    private final long sequence;
    private final ReadOptions cacheOnlyOptions;
    private final boolean retries;
    private final boolean probesRocksDb;
    private final boolean usesFilters;
    private final boolean cachesRowBlocks;
    private final boolean isDirect;
    private final int alignment;
    private final long delayNanos;
    private final long tickNanos;
    private final byte[] scratch = new byte[BlockReader.SLOT_BYTES];
    private final long[] counts = new long[Counter.values().length];
    private long firstQueuedNanos;

    AsynchronousReadPath(PrototypeState state, ReadScenario scenario, Executor workers, Listener listener) {
        this.state = state;
        this.listener = listener;
        reader = switch (scenario.getText("io")) {
            case "uring" -> new BlockReader.Uring(true, false);
            case "ring" -> new BlockReader.Uring(false, false);
            case "ring-all" -> new BlockReader.Uring(false, true);
            case "aio" -> new BlockReader.Aio();
            case "threads" -> new BlockReader.Threads(workers);
            default -> throw new IllegalArgumentException("unknown io=" + scenario.getText("io"));
        };
        view = state.store.openReadView();
        sequence = view.getSnapshot().getSequenceNumber();
        cacheOnlyOptions = new ReadOptions().setSnapshot(view.getSnapshot()).setReadTier(ReadTier.BLOCK_CACHE_TIER);
        retries = scenario.getText("path").equals("retry");
        probesRocksDb = retries || scenario.getNumber("probe") == 1;
        usesFilters = scenario.getNumber("filters") == 1;
        cachesRowBlocks = scenario.getNumber("row_blocks") == 1;
        isDirect = !retries && scenario.getNumber("direct") == 1;
        alignment = isDirect ? scenario.getNumber("sector") : 1;
        delayNanos = scenario.getNumber("delay") * 1000L;
        tickNanos = scenario.getNumber("tick") * 1000L;
    }

    @Override
    public void startRequest(Request request) {
        // Only for its cost: the store does not change.
        state.store.openReadView().close();
        Consumer<List<byte[]>> rowReader = keys -> readRows(request, keys);
        if (!request.isRange()) {
            readRows(request, List.of(request.key()));
        } else if (retries) {
            retrySeek(request.key(), rowReader);
        } else {
            seekPrefix(request.key(), rowReader);
        }
    }

    @Override
    public void waitForResults(long deadlineNanos) {
        long now = System.nanoTime();
        if (tickNanos > 0) {
            // Neither arrivals nor completions wake the loop during a tick.
            reader.submitAndWait(true, 0);
            LockSupport.parkNanos(reader.submittedCount + reader.queuedCount > 0 ? tickNanos : deadlineNanos - now);
            reader.submitAndWait(false, 0);
            return;
        }
        boolean isDelaying = reader.queuedCount > 0 && now < firstQueuedNanos + delayNanos;
        reader.submitAndWait(
                !isDelaying, (isDelaying ? Math.min(deadlineNanos, firstQueuedNanos + delayNanos) : deadlineNanos) - now);
    }

    private void readRows(Request request, List<byte[]> keys) {
        byte[][] rows = new byte[keys.size()][];
        Runnable countDown = createCountDown(rows.length + 1, () -> {
            List<byte[]> found = new ArrayList<>(rows.length);
            for (byte[] row : rows) {
                if (row != null) {
                    found.add(row);
                }
            }
            listener.completeRequest(request, found);
        });
        for (int i = 0; i < rows.length; i++) {
            int rowIndex = i;
            readRow(keys.get(i), row -> {
                rows[rowIndex] = row;
                countDown.run();
            });
        }
        countDown.run();
    }

    private void readRow(byte[] key, Consumer<byte[]> consumer) {
        byte[] row = state.findCachedRow(key, sequence);
        if (row != null) {
            consumer.accept(row);
            return;
        }
        if (probesRocksDb) {
            Holder<byte[]> value = new Holder<>();
            boolean mayExist = state.rows.getRocksDb().keyMayExist(state.rows.getHandle(), cacheOnlyOptions, key, value);
            // With an uncached index partition, keyMayExist reports an empty value as found.
            if (retries && (!mayExist || (value.getValue() != null && value.getValue().length > 0))) {
                state.offerRow(key, value.getValue(), sequence);
                consumer.accept(value.getValue());
                return;
            }
        }
        counts[Counter.LOOKUPS.ordinal()]++;
        searchRuns(key, ResidentFile.hashKey(key), 0, consumer);
    }

    private void searchRuns(byte[] key, long hash, int firstRunIndex, Consumer<byte[]> consumer) {
        for (int runIndex = firstRunIndex; runIndex < state.rowTree.runs.size(); runIndex++) {
            ResidentTree.Run run = state.rowTree.runs.get(runIndex);
            int fileIndex = run.largestKeys().findCeiling(key);
            if (fileIndex == run.files().length || Arrays.compareUnsigned(key, run.files()[fileIndex].smallestKey) < 0) {
                continue;
            }
            ResidentFile file = run.files()[fileIndex];
            counts[Counter.LOOKUP_FILES.ordinal()]++;
            if (usesFilters && !file.mayContain(key, hash)) {
                continue;
            }
            counts[Counter.LOOKUP_BLOCKS.ordinal()]++;
            int blockIndex = file.blockKeys.findCeiling(key);
            int nextRunIndex = runIndex + 1;
            if (retries) {
                // After a false positive of a filter, this get blocks the loop.
                queueRead(file, blockIndex, _ -> consumer.accept(view.get(state.rows, key)));
            } else {
                loadBlock(file, blockIndex, cachesRowBlocks, block -> {
                    boolean[] hasEntry = {false};
                    byte[][] row = {null};
                    ResidentFile.scanBlock(block, key, sequence, (found, keyLength, bytes, offset, length) -> {
                        hasEntry[0] = Arrays.equals(found, 0, keyLength, key, 0, key.length);
                        row[0] = hasEntry[0] && length >= 0 ? Arrays.copyOfRange(bytes, offset, offset + length) : null;
                        return false;
                    });
                    if (hasEntry[0] ? row[0] == null : nextRunIndex == state.rowTree.runs.size()) {
                        // The row cache does not hold absent rows.
                        cacheBlock(file, blockIndex, block);
                    }
                    if (hasEntry[0]) {
                        state.offerRow(key, row[0], sequence);
                        consumer.accept(row[0]);
                    } else {
                        searchRuns(key, hash, nextRunIndex, consumer);
                    }
                });
            }
            return;
        }
        consumer.accept(null);
    }

    /** Reads one block of every run at once, and merges the entries that start with {@code prefix}. */
    private void seekPrefix(byte[] prefix, Consumer<List<byte[]>> consumer) {
        byte[] end = KeyCodec.getPrefixEnd(prefix);
        // The value is the index of the newest run with the key, doubled, plus 1 for a tombstone.
        TreeMap<byte[], Integer> entries = new TreeMap<>(Arrays::compareUnsigned);
        List<ResidentTree.Run> runs = state.indexTree.runs;
        Runnable countDown = createCountDown(runs.size(), () -> {
            List<byte[]> keys = new ArrayList<>();
            for (Map.Entry<byte[], Integer> entry : entries.entrySet()) {
                if (entry.getValue() % 2 == 0 && keys.size() < ReadDataset.RANGE_LIMIT) {
                    keys.add(state.extractPrimaryKey(entry.getKey()));
                }
            }
            consumer.accept(keys);
        });
        counts[Counter.SEEKS.ordinal()]++;
        for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
            ResidentTree.Run run = runs.get(runIndex);
            int fileIndex = run.largestKeys().findCeiling(prefix);
            if (fileIndex == run.files().length) {
                countDown.run();
            } else {
                counts[Counter.SEEK_RUNS.ordinal()]++;
                int blockIndex = run.files()[fileIndex].blockKeys.findCeiling(prefix);
                scanRun(runIndex, fileIndex, blockIndex, prefix, end, entries, false, countDown);
            }
        }
    }

    private void scanRun(
            int runIndex,
            int fileIndex,
            int blockIndex,
            byte[] start,
            byte[] end,
            TreeMap<byte[], Integer> entries,
            boolean hadEntries,
            Runnable completion) {
        ResidentFile[] files = state.indexTree.runs.get(runIndex).files();
        ResidentFile file = files[fileIndex];
        int readCount = findCachedBlock(file, blockIndex) == null ? 1 : 0;
        loadBlock(file, blockIndex, true, block -> {
            boolean[] hasEntries = {hadEntries};
            boolean continues = ResidentFile.scanBlock(block, start, sequence, (key, keyLength, _, _, length) -> {
                if (Arrays.compareUnsigned(key, 0, keyLength, end, 0, end.length) >= 0) {
                    return false;
                }
                hasEntries[0] = true;
                entries.merge(
                        Arrays.copyOf(key, keyLength),
                        2 * runIndex + (length < 0 ? 1 : 0),
                        (first, second) -> second / 2 < first / 2 ? second : first);
                return true;
            });
            counts[Counter.SEEK_READS.ordinal()] += readCount;
            counts[Counter.SEEK_READS_WITHOUT_ENTRIES.ordinal()] += hasEntries[0] ? 0 : readCount;
            if (continues && blockIndex + 1 < file.getBlockCount()) {
                scanRun(runIndex, fileIndex, blockIndex + 1, start, end, entries, hasEntries[0], completion);
            } else if (continues && fileIndex + 1 < files.length) {
                scanRun(runIndex, fileIndex + 1, 0, start, end, entries, hasEntries[0], completion);
            } else {
                counts[Counter.SEEK_RUNS_WITH_ENTRIES.ordinal()] += hasEntries[0] ? 1 : 0;
                completion.run();
            }
        });
    }

    /** RocksDB does not report which block is missing, so a miss fetches the block of every run. */
    private void retrySeek(byte[] prefix, Consumer<List<byte[]>> consumer) {
        List<byte[]> cachedKeys = scanIndex(state, view, prefix, ReadTier.BLOCK_CACHE_TIER);
        if (cachedKeys != null) {
            consumer.accept(cachedKeys);
            return;
        }
        Runnable countDown = createCountDown(
                state.indexTree.runs.size(), () -> consumer.accept(scanIndex(state, view, prefix, ReadTier.READ_ALL_TIER)));
        for (ResidentTree.Run run : state.indexTree.runs) {
            int fileIndex = run.largestKeys().findCeiling(prefix);
            if (fileIndex == run.files().length) {
                countDown.run();
            } else {
                ResidentFile file = run.files()[fileIndex];
                queueRead(file, file.blockKeys.findCeiling(prefix), _ -> countDown.run());
            }
        }
    }

    /** Returns the primary keys of a range read, or null if {@code tier} lacks a block. */
    static List<byte[]> scanIndex(PrototypeState state, ReadView view, byte[] prefix, ReadTier tier) {
        ReadOptions options = new ReadOptions().setSnapshot(view.getSnapshot()).setReadTier(tier);
        try (KeyspaceIterator iterator = new KeyspaceIterator(state.index, options, prefix, KeyCodec.getPrefixEnd(prefix))) {
            List<byte[]> keys = new ArrayList<>();
            for (iterator.seekToFirst(); iterator.hasEntry(); iterator.moveToNext()) {
                keys.add(state.extractPrimaryKey(iterator.getKey()));
                if (keys.size() == ReadDataset.RANGE_LIMIT) {
                    break;
                }
            }
            return keys;
        } catch (RocksDBException e) {
            if (e.getStatus().getCode() == org.rocksdb.Status.Code.Incomplete) {
                return null;
            }
            throw new IllegalStateException(e);
        }
    }

    /** A block that is not cached is valid only during {@code consumer}. */
    private void loadBlock(ResidentFile file, int blockIndex, boolean fillsCache, Consumer<Block> consumer) {
        Block cached = findCachedBlock(file, blockIndex);
        if (cached != null) {
            consumer.accept(cached);
            return;
        }
        queueRead(file, blockIndex, buffer -> {
            MemorySegment.copy(
                    buffer,
                    JAVA_BYTE,
                    file.getBlockOffset(blockIndex) & (alignment - 1),
                    scratch,
                    0,
                    file.getBlockBytes(blockIndex));
            Block block = file.decodeBlock(blockIndex, scratch);
            consumer.accept(fillsCache ? cacheBlock(file, blockIndex, block) : block);
        });
    }

    private Block findCachedBlock(ResidentFile file, int blockIndex) {
        CachedBlock cached = state.blockCache[state.getCacheSlot(file, blockIndex)];
        return cached != null && cached.file() == file && cached.blockIndex() == blockIndex ? cached.block() : null;
    }

    private Block cacheBlock(ResidentFile file, int blockIndex, Block block) {
        Block owned = block.bytes() == scratch ? new Block(Arrays.copyOf(scratch, block.length()), block.length()) : block;
        state.blockCache[state.getCacheSlot(file, blockIndex)] = new CachedBlock(file, blockIndex, owned);
        return owned;
    }

    private void queueRead(ResidentFile file, int blockIndex, Consumer<MemorySegment> callback) {
        if (reader.queuedCount == 0 && delayNanos > 0) {
            firstQueuedNanos = System.nanoTime();
        }
        long start = file.getBlockOffset(blockIndex) & -alignment;
        long end = (file.getBlockOffset(blockIndex) + file.getBlockBytes(blockIndex) + alignment - 1) & -alignment;
        counts[Counter.SUBMITTED_READS.ordinal()]++;
        reader.queueRead(isDirect ? file.directDescriptor : file.bufferedDescriptor, start, (int) (end - start), callback);
    }

    private static Runnable createCountDown(int count, Runnable action) {
        int[] remaining = {count};
        return () -> {
            if (--remaining[0] == 0) {
                action.run();
            }
        };
    }

    @Override
    public void close() {
        counts[Counter.SUBMISSIONS.ordinal()] = reader.submissionCount;
        for (Counter counter : Counter.values()) {
            counter.total.add(counts[counter.ordinal()]);
        }
        if (!retries && !(reader instanceof BlockReader.Threads)) {
            PrototypeState.ASYNCHRONOUS_READ_COUNT.add(counts[Counter.SUBMITTED_READS.ordinal()]);
        }
        reader.close();
        cacheOnlyOptions.close();
        view.close();
    }
}
