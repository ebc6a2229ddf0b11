package io.quorate.node.replica;

import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.migration.LocalBuilds;
import io.quorate.migration.pacing.Pacer;
import io.quorate.platform.Directories;
import io.quorate.replication.EntryKind;
import io.quorate.replication.LogEntry;
import io.quorate.store.Store;
import io.quorate.store.StoreFixture;
import io.quorate.store.TestCompactions;
import io.quorate.store.payload.StoreException;
import io.quorate.store.payload.WriteEntryBuilder;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A compaction finds a damaged block, after which RocksDB refuses every write. */
@Timeout(300)
class ApplyAfterDamageTest {
    private static final int ROWS_PER_ENTRY = 500;

    @TempDir
    private Path directory;

    @Test
    void stopsApplyAndContinuesWithTheUnwrittenEntriesAfterASnapshot() throws IOException {
        CompletableFuture<Throwable> failure = new CompletableFuture<>();
        try (StoreFixture peer = new StoreFixture(directory.resolve("peer"));
                StoreFixture node = new StoreFixture(directory.resolve("node"));
                ApplyLoop applyLoop = new ApplyLoop(node.getStore(), new Pacer(), failure::complete);
                LocalBuilds builds = new LocalBuilds(
                        node.getStore(), applyLoop, new Pacer(), directory.resolve("builds"), () -> {})) {
            Store store = node.getStore();
            TestCompactions.setEnabled(store, false);
            int round = 0;
            do {
                byte[] payload = buildEntry(peer, round);
                peer.applyPayload(payload);
                node.applyPayload(payload);
                store.flush();
            } while (++round < 3);
            damageLargestTableFile();
            // The fourth file in level 0 starts the compaction.
            byte[] lastWritten = buildEntry(peer, round++);
            peer.applyPayload(lastWritten);
            node.applyPayload(lastWritten);
            TestCompactions.setEnabled(store, true);
            waitUntil("RocksDB refuses writes", () -> !tryWriteAndFlush(store));
            long writtenIndex = store.getAppliedIndex();
            Path checkpoint = peer.getStore()
                    .createCheckpoint(directory.resolve("checkpoint"))
                    .directory();

            applyLoop.start(() -> {});
            for (int count = 0; count < 2; count++) {
                byte[] payload = buildEntry(peer, round++);
                peer.applyPayload(payload);
                LogEntry entry = new LogEntry(1, peer.getStore().getAppliedIndex(), EntryKind.DATA, payload);
                applyLoop.queueBatch(
                        new CommittedBatch(List.of(entry), payload.length, System.nanoTime(), new ArrayDeque<>()));
            }

            waitUntil("apply has stopped", () -> store.isApplyStopped() || failure.isDone());
            assertThat(failure).isNotDone();
            assertThat(store.isDamaged()).isTrue();
            assertThat(store.getAppliedIndex()).isEqualTo(writtenIndex);
            assertThatThrownBy(() -> applyLoop.submit(_ -> true).join()).hasCauseInstanceOf(StoreException.class);

            assertThat(applyLoop
                            .installSnapshot(store.prepareSnapshot(checkpoint), builds)
                            .join())
                    .isTrue();

            waitUntil(
                    "every entry is applied",
                    () -> store.getAppliedIndex() == peer.getStore().getAppliedIndex());
            assertThat(node.readRows()).isEqualTo(peer.readRows());
            assertThat(store.isDamaged()).isFalse();
            assertThat(failure).isNotDone();
        }
    }

    private static byte[] buildEntry(StoreFixture fixture, int round) {
        WriteEntryBuilder builder = fixture.startWrite(0);
        for (long row = 0; row < ROWS_PER_ENTRY; row++) {
            builder.addRowChange(null, fixture.encodeRow(row * 100 + round, row, "x".repeat(200)));
        }
        return builder.build(null);
    }

    private static boolean tryWriteAndFlush(Store store) {
        try {
            store.getApplier().runTask(batch -> {
                batch.putLocalMetadata("probe", new byte[0]);
                return true;
            });
            store.flush();
            return true;
        } catch (StoreException e) {
            assertThat(e.isDamage()).isTrue();
            return false;
        }
    }

    private void damageLargestTableFile() throws IOException {
        File largest = Directories.listRecursively(directory.resolve("node")).stream()
                .map(Path::toFile)
                .filter(file -> file.getName().endsWith(".sst"))
                .max(Comparator.comparingLong(File::length))
                .orElseThrow();
        try (RandomAccessFile file = new RandomAccessFile(largest, "rw")) {
            file.seek(largest.length() / 2);
            file.writeLong(0);
        }
    }
}
