package io.quorate.store;

import io.quorate.store.sst.ResidentFile;
import io.quorate.store.sst.ResidentFile.Separators;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.LevelMetaData;
import org.rocksdb.SstFileMetaData;

/** Prototype: the sorted runs of a keyspace that does not change, from the newest to the oldest. */
final class ResidentTree {
    record Run(ResidentFile[] files, Separators largestKeys) {}

    final List<Run> runs = new ArrayList<>();

    ResidentTree(Keyspace keyspace) {
        for (LevelMetaData level :
                keyspace.getRocksDb().getColumnFamilyMetaData(keyspace.getHandle()).levels()) {
            if (level.level() == 0) {
                level.files().forEach(file -> addRun(List.of(file)));
            } else if (level.size() > 0) {
                addRun(level.files());
            }
        }
    }

    private void addRun(List<SstFileMetaData> metadata) {
        ResidentFile[] files = metadata.stream().map(ResidentFile::new).toArray(ResidentFile[]::new);
        for (ResidentFile file : files) {
            file.directDescriptor = Syscalls.openFile(file.path, true);
            file.bufferedDescriptor = Syscalls.openFile(file.path, false);
        }
        runs.add(new Run(
                files,
                Separators.fromKeys(metadata.stream().map(SstFileMetaData::largestKey).toList())));
    }

    @Override
    public String toString() {
        long blockCount = 0;
        long pageCount = 0;
        long indexBytes = 0;
        long filterBytes = 0;
        for (Run run : runs) {
            for (ResidentFile file : run.files()) {
                blockCount += file.getBlockCount();
                indexBytes += file.storedIndexBytes;
                filterBytes += file.getFilterBytes();
                for (int i = 0; i < file.getBlockCount(); i++) {
                    long offset = file.getBlockOffset(i);
                    pageCount += (offset + file.getBlockBytes(i) - 1) / 4096 - offset / 4096 + 1;
                }
            }
        }
        return "runs=%d blocks=%d pages_per_block=%.3f index_bytes=%d filter_bytes=%d"
                .formatted(runs.size(), blockCount, (double) pageCount / blockCount, indexBytes, filterBytes);
    }
}
