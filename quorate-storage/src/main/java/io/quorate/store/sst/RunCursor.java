package io.quorate.store.sst;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.platform.BlockReader;
import io.quorate.store.entry.KeyRange;
import io.quorate.store.entry.SortedRun;
import io.quorate.store.sst.EntryFormat.IndexEntry;
import io.quorate.store.sst.FileRun.Member;
import io.quorate.store.sst.SstFormat.BlockHandle;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * Reads a key range from table files that do not overlap. Each step consumes one block, from the cache or from the disk,
 * and names the next one. It keeps no block between steps, so it makes progress with a cache of any size.
 */
final class RunCursor implements SortedRun, BlockReader.Callback {
    /** Bounds the memory of pending reads. */
    private static final int MAX_BLOCK_BYTES = 64 << 10;

    /** Bounds the time that a lookup spends on superseded versions. */
    private static final int MAX_DATA_BLOCK_COUNT = 256;

    private static final int BEFORE_SEEK = -1;
    private static final ThreadLocal<Buffers> BUFFERS =
            ThreadLocal.withInitial(() -> new Buffers(new ByteWriter(), new ByteWriter(), new ByteWriter()));

    private record Buffers(ByteWriter block, ByteWriter decompressed, ByteWriter key) {}

    private enum Step {
        FILTER_ROOT,
        FILTER_PARTITION,
        INDEX_ROOT,
        INDEX_PARTITION,
        DATA_BLOCK,
        EXHAUSTED,
        FAILED
    }

    private final FileRun files;
    private final boolean isOldestRun;
    private final FileQuery query;
    private final KeyRange range;
    private final int direction;
    private final Runnable listener;
    private final DataBlockScanner scanner;

    private Step step = Step.FAILED;
    private @Nullable BlockHandle nextBlock;
    private boolean isPending;
    private int fileNumber;
    private @Nullable TableFile file;
    private int partitionNumber;
    private @Nullable BlockHandle partition;
    private int blockNumber;
    /** Whether the index shows that the range ends in the current data block. */
    private boolean isLastBlock;

    private int dataBlockCount;

    RunCursor(FileRun files, boolean isOldestRun, FileQuery query, Runnable listener) {
        this.files = files;
        this.isOldestRun = isOldestRun;
        this.query = query;
        this.listener = listener;
        range = query.range();
        direction = query.descending() ? -1 : 1;
        scanner = new DataBlockScanner(query);
        fileNumber = files.findFirstFile(query) - direction;
        enterNextFile();
    }

    @Override
    public Status pollStatus() {
        while (scanner.getEntries().isEmpty() && !isPending && step != Step.EXHAUSTED && step != Step.FAILED) {
            loadBlock();
        }
        if (isPending) {
            return Status.PENDING;
        }
        if (step == Step.FAILED) {
            return Status.FAILED;
        }
        return scanner.getEntries().isEmpty() ? Status.EXHAUSTED : Status.HAS_ENTRY;
    }

    @Override
    public Entry getEntry() {
        return scanner.getEntries().getFirst();
    }

    @Override
    public void removeEntry() {
        scanner.getEntries().removeFirst();
    }

    private void loadBlock() {
        TableFile current = requireNonNull(file);
        BlockHandle handle = requireNonNull(nextBlock);
        try {
            if (runStepInMemory(current, handle)) {
                return;
            }
        } catch (IOException | RuntimeException _) {
            step = Step.FAILED;
            return;
        }
        if (handle.length() > MAX_BLOCK_BYTES) {
            step = Step.FAILED;
        } else {
            isPending = true;
            query.reader()
                    .startRead(current.file(), handle.offset(), handle.length() + SstFormat.BLOCK_TRAILER_BYTES, this);
        }
    }

    @Override
    public void handleBytes(MemorySegment bytes) {
        TableFile current = requireNonNull(file);
        BlockHandle handle = requireNonNull(nextBlock);
        Buffers buffers = BUFFERS.get();
        buffers.block().reset();
        buffers.block().reserve((int) bytes.byteSize());
        MemorySegment.ofArray(buffers.block().array()).copyFrom(bytes);
        try {
            ByteReader contents =
                    current.decoder().decodeBlock(handle, buffers.block().array(), 0, buffers.decompressed());
            if (step != Step.DATA_BLOCK && step != Step.FILTER_PARTITION) {
                new Block(contents, current.decoder())
                        .checkIndexRestarts(current.index().format());
            }
            cacheBlock(current, handle, contents);
            runStep(contents, buffers);
        } catch (IOException | RuntimeException _) {
            // The blocking read that follows reports the cause.
            step = Step.FAILED;
        }
        isPending = false;
        listener.run();
    }

    @Override
    public void handleFailure(IOException failure) {
        step = Step.FAILED;
        isPending = false;
        listener.run();
    }

    /** Returns false if the next block must be read from the disk. */
    private boolean runStepInMemory(TableFile current, BlockHandle handle) throws TableFileException {
        ResidentRoot root = selectRoot(current);
        Block resident = root == null ? null : root.findBlock();
        if (resident != null) {
            searchRoot(resident, current.index().format());
            return true;
        }
        long id = current.firstBlockId() + handle.offset();
        if (step == Step.FILTER_PARTITION) {
            FilterPartition.Probe probe =
                    FilterPartition.probeCache(query.cache(), id, handle.length(), query.filterHash());
            if (probe != FilterPartition.Probe.NOT_CACHED) {
                leaveFilter(probe == FilterPartition.Probe.MAY_CONTAIN);
            }
            return probe != FilterPartition.Probe.NOT_CACHED;
        }
        Buffers buffers = BUFFERS.get();
        if (!query.cache().copyBlock(id, buffers.block())) {
            return false;
        }
        runStep(new ByteReader(buffers.block().array(), 0, buffers.block().length()), buffers);
        return true;
    }

    private void cacheBlock(TableFile current, BlockHandle handle, ByteReader contents) throws TableFileException {
        ResidentRoot root = selectRoot(current);
        if (step == Step.FILTER_PARTITION) {
            FilterPartition.offerPartition(
                    query.cache(),
                    current.firstBlockId() + handle.offset(),
                    handle.length(),
                    contents.array(),
                    contents.remaining());
        } else if ((root == null || !root.offerContents(contents)) && isWorthCaching(current)) {
            query.cache()
                    .offerBlock(current.firstBlockId() + handle.offset(), contents.array(), 0, contents.remaining());
        }
    }

    private @Nullable ResidentRoot selectRoot(TableFile current) {
        return switch (step) {
            case INDEX_ROOT -> current.indexRoot();
            case FILTER_ROOT -> current.filterRoot();
            default -> null;
        };
    }

    /** The row cache holds a row in less space, but not its absence from an ingested file, which has no filter. */
    private boolean isWorthCaching(TableFile current) {
        return step != Step.DATA_BLOCK
                || !query.isSingleKey()
                || (!isOldestRun && current.index().filterRoot() == null);
    }

    /** {@code contents} starts at index 0 of its array. */
    private void runStep(ByteReader contents, Buffers buffers) throws TableFileException {
        TableFile current = requireNonNull(file);
        EntryFormat format = current.index().format();
        switch (step) {
            case FILTER_ROOT, INDEX_ROOT -> searchRoot(new Block(contents, current.decoder()), format);
            case FILTER_PARTITION ->
                leaveFilter(FilterPartition.mayContain(contents.array(), contents.remaining(), query.filterHash()));
            case INDEX_PARTITION -> searchPartition(new Block(contents, current.decoder()), format);
            case DATA_BLOCK -> scanDataBlock(new Block(contents, current.decoder()), buffers.key());
            case EXHAUSTED, FAILED -> throw new IllegalStateException("no block is needed: step=" + step);
        }
    }

    private void enterNextFile() {
        for (fileNumber += direction; files.overlapsRange(fileNumber, query); fileNumber += direction) {
            Member member = files.getMember(fileNumber);
            if (member.smallestSequence() <= query.maxSequence()) {
                enterFile(member.file());
                return;
            }
        }
        finishRun();
    }

    private void enterFile(@Nullable TableFile next) {
        file = next;
        BlockHandle filterRoot = next == null ? null : next.index().filterRoot();
        if (next == null) {
            step = Step.FAILED;
        } else if (query.isSingleKey() && filterRoot != null) {
            requestBlock(Step.FILTER_ROOT, filterRoot);
        } else {
            enterIndex();
        }
    }

    private void searchRoot(Block root, EntryFormat format) {
        if (step == Step.INDEX_ROOT) {
            searchIndexRoot(root, format);
            return;
        }
        BlockHandle filterPartition = root.findChild(query, format);
        if (filterPartition != null) {
            requestBlock(Step.FILTER_PARTITION, filterPartition);
        } else {
            enterIndex();
        }
    }

    private void leaveFilter(boolean mayContainKey) {
        if (mayContainKey) {
            enterIndex();
        } else {
            enterNextFile();
        }
    }

    private void enterIndex() {
        SstIndex index = requireNonNull(file).index();
        partitionNumber = BEFORE_SEEK;
        if (index.isPartitioned()) {
            requestBlock(Step.INDEX_ROOT, index.root());
        } else {
            enterPartition(index.root());
        }
    }

    private void searchIndexRoot(Block root, EntryFormat format) {
        partitionNumber = selectNextEntry(root, partitionNumber, format);
        if (partitionNumber < 0 || partitionNumber >= root.getRestartCount()) {
            enterNextFile();
        } else {
            enterPartition(
                    format.readIndexEntry(root.readEntries(partitionNumber)).block());
        }
    }

    private void enterPartition(BlockHandle handle) {
        partition = handle;
        blockNumber = BEFORE_SEEK;
        requestBlock(Step.INDEX_PARTITION, handle);
    }

    private void searchPartition(Block index, EntryFormat format) {
        blockNumber = selectNextEntry(index, blockNumber, format);
        if (blockNumber < 0 || blockNumber >= index.getRestartCount()) {
            SstIndex fileIndex = requireNonNull(file).index();
            if (fileIndex.isPartitioned()) {
                requestBlock(Step.INDEX_ROOT, fileIndex.root());
            } else {
                enterNextFile();
            }
            return;
        }
        ByteReader entries = index.readEntries(blockNumber);
        IndexEntry entry = format.readIndexEntry(entries);
        isLastBlock = !query.descending() && !range.isBelowEnd(entries.array(), entry.keyStart(), entry.keyEnd());
        if (range.isBelowStart(entries.array(), entry.keyStart(), entry.keyEnd())) {
            enterNextFile();
        } else {
            requestBlock(++dataBlockCount > MAX_DATA_BLOCK_COUNT ? Step.FAILED : Step.DATA_BLOCK, entry.block());
        }
    }

    /** Every entry of an index block is a restart point. The result may be outside the block. */
    private int selectNextEntry(Block index, int previousNumber, EntryFormat format) {
        if (previousNumber != BEFORE_SEEK) {
            return previousNumber + direction;
        }
        if (!query.descending()) {
            return index.countRestartsBelow(range.start(), format);
        }
        int lastNumber = index.getRestartCount() - 1;
        return range.end() == null ? lastNumber : Math.min(lastNumber, index.countRestartsBelow(range.end(), format));
    }

    private void scanDataBlock(Block block, ByteWriter keyBuffer) {
        if (!scanner.scanBlock(block, keyBuffer)) {
            finishRun();
        } else if (isLastBlock) {
            enterNextFile();
        } else {
            requestBlock(Step.INDEX_PARTITION, requireNonNull(partition));
        }
    }

    private void requestBlock(Step nextStep, BlockHandle handle) {
        step = nextStep;
        nextBlock = handle;
    }

    private void finishRun() {
        step = Step.EXHAUSTED;
        scanner.finishScan();
    }
}
