package io.quorate.store;

import io.quorate.store.entry.SortedRun;
import io.quorate.store.sst.FileQuery;
import io.quorate.store.sst.FileTree;
import io.quorate.store.sst.RunFilter;
import org.jspecify.annotations.Nullable;

/** Searches the runs of a keyspace's files for one key, from the newest, until one has a visible version. */
final class RowSearch extends TreeSearch {
    private final FileTree files;
    private final FileQuery query;
    private final RunFilter filter;
    private final RowLookup lookup;
    private int runNumber;
    private @Nullable SortedRun run;

    RowSearch(StoreVersion version, Keyspace keyspace, FileTree files, FileQuery query, RowLookup lookup) {
        super(version, keyspace, lookup);
        this.files = files;
        this.query = query;
        this.lookup = lookup;
        filter = files.filterRuns(query);
    }

    @Override
    boolean advanceSearch() {
        for (; runNumber < files.getRunCount(); runNumber++) {
            if (!filter.mayContainKey(runNumber)) {
                continue;
            }
            SortedRun current = run == null ? files.openRun(runNumber, query, this) : run;
            switch (current.pollStatus()) {
                case PENDING -> {
                    run = current;
                    return false;
                }
                case FAILED -> {
                    lookup.requireBlockingRead();
                    return true;
                }
                case HAS_ENTRY -> {
                    SortedRun.Entry entry = current.getEntry();
                    version.offerRow(keyspace, entry.key(), entry.value());
                    lookup.setRow(entry.value());
                    return true;
                }
                case EXHAUSTED -> run = null;
            }
        }
        lookup.setRow(null);
        return true;
    }
}
