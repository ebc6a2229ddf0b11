package io.quorate.node.migration;

import io.quorate.migration.CopyChunk;
import io.quorate.migration.Stage;
import io.quorate.migration.cutover.VoterState;
import io.quorate.schema.ByteWriter;
import io.quorate.schema.codec.RowConverter;
import io.quorate.store.Cursor;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Experiment: copies a table through the log from the primary, throttled by the apply lag of a majority. */
record ChunkProducer(
        Store store, EntryCommitter committer, ReportExchange reports, long epoch, Stage.Running stage, ZoneId zone)
        implements Runnable {
    private static final int CHUNK_ROW_COUNT = 250;
    private static final int MAX_PENDING_CHUNKS = 4;
    private static final Duration MAX_MAJORITY_LAG = Duration.ofMillis(100);

    @Override
    public void run() {
        RowConverter converter =
                new RowConverter(stage.plan().source(), stage.plan().target(), zone);
        Queue<CompletableFuture<?>> pending = new ArrayDeque<>();
        byte[] start = {};
        while (true) {
            waitForMajority();
            if (pending.size() == MAX_PENDING_CHUNKS) {
                pending.remove().join();
            }
            CopyChunk chunk = readChunk(start, converter);
            pending.add(committer.commitPayload(epoch, chunk.encode()));
            if (chunk.rows().size() < CHUNK_ROW_COUNT) {
                committer
                        .commitPayload(epoch, new CopyChunk(stage.buildId(), chunk.readIndex(), List.of()).encode())
                        .join();
                return;
            }
            byte[] lastKey = chunk.rows().getLast().sourceKey();
            start = Arrays.copyOf(lastKey, lastKey.length + 1);
        }
    }

    private CopyChunk readChunk(byte[] start, RowConverter converter) {
        List<CopyChunk.Row> rows = new ArrayList<>();
        ByteWriter converted = new ByteWriter();
        try (ReadView view = store.openReadView();
                Cursor cursor =
                        view.openCursor(stage.plan().source().primaryKey().keyspaceId(), start, null, false)) {
            while (rows.size() < CHUNK_ROW_COUNT && cursor.next()) {
                byte[] row = cursor.getValue();
                converted.reset();
                converter.convertRow(row, 0, row.length, converted);
                rows.add(new CopyChunk.Row(cursor.getKey(), converted.toByteArray()));
            }
            return new CopyChunk(stage.buildId(), view.getAppliedIndex(), rows);
        }
    }

    private void waitForMajority() {
        while (true) {
            List<VoterState> voters = reports.listVoterStates(stage.buildId());
            if (voters.stream()
                            .filter(voter -> voter.applyLag().compareTo(MAX_MAJORITY_LAG) <= 0)
                            .count()
                    > voters.size() / 2) {
                return;
            }
            LockSupport.parkNanos(ReportExchange.ACTIVE_INTERVAL.toNanos());
        }
    }
}
