package io.quorate.migration.shadow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.store.Batch;
import io.quorate.store.Cursor;
import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;
import io.quorate.store.bulk.TableFileWriter;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Completes the ranges whose table files are written: ingests those, writes the few changes since their tasks started
 * over them, and switches the ranges to direct writes. Nothing else is stored in such a range, so its files enter the
 * bottom level and cause neither a flush nor a compaction. Build thread only.
 */
final class CatchUp {
    /** An ingest holds up apply for a time that grows with its file count. */
    private static final int MAX_FILES_PER_INGEST = 16;

    /** For the smallest tasks. It grows with them, because the read-back lists all files again after each ingest. */
    private static final long INGEST_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    private static final int MAX_DRAIN_STEP_BYTES = 64 << 10;

    private final BuildContext context;
    private final Capture capture;
    private final long intervalNanos;
    private long ingestNanos;

    CatchUp(BuildContext context) {
        this.context = context;
        capture = context.capture();
        intervalNanos = INGEST_INTERVAL_NANOS
                * context.getTaskBytes()
                / context.limits().minTaskBytes();
        ingestNanos = System.nanoTime() - intervalNanos;
    }

    /** Completes the written ranges. Unless {@code isForced}, it first lets some accumulate. */
    void completeRanges(boolean isForced) throws IOException {
        boolean isDue = isForced || System.nanoTime() - ingestNanos >= intervalNanos;
        for (Part part : context.layout().parts()) {
            if (isDue || context.work().countPendingFiles(part.number()) >= MAX_FILES_PER_INGEST / 2) {
                ingestFiles(part);
                drainWindow(part);
            }
        }
    }

    private void ingestFiles(Part part) throws IOException {
        List<Path> files = context.work().takePendingFiles(part.number());
        for (List<Path> group : groupFiles(files)) {
            context.manifest().ingestFiles(context.keyspaces().getKeyspace(part), group);
            ingestNanos = System.nanoTime();
        }
    }

    /** An ingest is atomic, and {@link IngestCheck} relies on a store holding all files of a task or none. */
    static List<List<Path>> groupFiles(List<Path> files) {
        List<List<Path>> groups = new ArrayList<>();
        for (Path file : files) {
            if (groups.isEmpty()
                    || (groups.getLast().size() >= MAX_FILES_PER_INGEST
                            && !TableFileWriter.haveSameWriter(groups.getLast().getLast(), file))) {
                groups.add(new ArrayList<>());
            }
            groups.getLast().add(file);
        }
        return groups;
    }

    private void drainWindow(Part part) {
        Frontier ingested = context.work().getWrittenFrontier(part.number());
        while (ingested.isAheadOf(capture.getState().getDirectFrontier(part.number()))) {
            capture.checkNotFailed();
            context.environment()
                    .repeatOnApplyThread(batch -> capture.advanceDirectFrontier(
                            part.number(), ingested, () -> drainEntries(part, ingested, batch), batch));
        }
    }

    /** Copies the highest entries of the window below the direct frontier, and returns the next direct frontier. */
    private Frontier drainEntries(Part part, Frontier ingested, Batch batch) {
        Keyspace target = context.keyspaces().getKeyspace(part);
        KeyRange range = DeltaSection.WINDOW.toDeltaRange(
                part.number(), ingested.getRangeFrom(capture.getState().getDirectFrontier(part.number())));
        try (ReadView view = context.openReadView();
                Cursor window = view.openCursor(context.keyspaces().delta(), range.start(), range.end(), true)) {
            for (int entryCount = 1; window.next(); entryCount++) {
                byte[] key = DeltaSection.toShadowKey(window.getKey());
                DeltaSection.writeChange(key, window.getValue(), target, batch);
                if (entryCount >= context.limits().maxDrainEntries() || batch.getSizeBytes() >= MAX_DRAIN_STEP_BYTES) {
                    return new Frontier(key);
                }
            }
        }
        return ingested;
    }
}
