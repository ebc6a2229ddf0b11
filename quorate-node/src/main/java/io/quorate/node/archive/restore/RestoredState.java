package io.quorate.node.archive.restore;

import io.quorate.base.Aead;
import io.quorate.base.OperationException;
import io.quorate.base.Parallel;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.importer.ImportPayloads;
import io.quorate.node.archive.format.Archive;
import io.quorate.node.archive.format.BaseManifest;
import io.quorate.node.archive.format.CommitTimes;
import io.quorate.node.archive.format.ObjectName;
import io.quorate.node.archive.format.Timeline;
import io.quorate.node.backup.BackupManifest;
import io.quorate.node.backup.Backups;
import io.quorate.platform.Directories;
import io.quorate.store.Store;
import io.quorate.store.StoreCheckpoint;
import io.quorate.store.StoreOptions;
import io.quorate.store.payload.StoreException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;

/** A group's tables at a point of its archive, in a work directory. */
public final class RestoredState implements AutoCloseable {
    private static final int DOWNLOAD_CONCURRENCY = 4;

    /** Apply reads no rows, so a row cache would only cost time. */
    private static final StoreOptions STORE_OPTIONS =
            StoreOptions.forMemory(768L << 20).withRowCacheBytes(StoreOptions.SMALL.rowCacheBytes());

    private final RestoreContext context;
    private final Store store;
    private final ObjectName.Base base;
    private final BaseManifest manifest;
    private long epoch;

    private RestoredState(RestoreContext context, Store store, ObjectName.Base base, BaseManifest manifest) {
        this.context = context;
        this.store = store;
        this.base = base;
        this.manifest = manifest;
    }

    /** Replays the log from the first of {@code windows} whose base backup is intact. */
    public static RestoredState restorePoint(
            Archive archive, List<Timeline.Window> windows, RestorePoint point, RestoreContext context)
            throws IOException {
        Thread.ofPlatform().name("cipher-warm-up").daemon().start(Aead::warmUpCipher);
        RestoredState state = null;
        for (int attempt = 0; state == null; attempt++) {
            try {
                state = loadBase(archive, windows.get(attempt).base(), context);
            } catch (OperationException e) {
                if (attempt == windows.size() - 1 || context.deadline().isExpired()) {
                    throw e;
                }
                context.progress().printMessage("warning: " + e.getMessage() + "; using an earlier base backup");
            }
        }
        ObjectName.Base base = state.base;
        try (LogReplayer replayer =
                new LogReplayer(state.store, context, context.workDirectory().resolve("migrations"))) {
            replayer.replayLog(
                    archive,
                    windows.stream()
                            .filter(window -> window.base().equals(base))
                            .findFirst()
                            .orElseThrow(),
                    point);
            state.epoch = Math.max(state.manifest.epoch(), replayer.getLastEpoch());
            return state;
        } catch (RuntimeException e) {
            state.close();
            throw e;
        }
    }

    private static RestoredState loadBase(Archive archive, ObjectName.Base base, RestoreContext context)
            throws IOException {
        BaseManifest manifest = archive.readJson(base, BaseManifest.class);
        Path download = context.workDirectory().resolve("download");
        Path tables = context.workDirectory().resolve("tables");
        Directories.deleteRecursively(download);
        Directories.deleteRecursively(tables);
        long byteCount = manifest.files().stream()
                .mapToLong(BaseManifest.StoredFile::byteCount)
                .sum();
        long freeBytes = Files.getFileStore(Files.createDirectories(download)).getUsableSpace();
        if (freeBytes < 2 * byteCount) {
            throw OperationException.ofRefusal("%s has free_bytes=%d, expected at least %d; pass --work-directory"
                    .formatted(context.workDirectory(), freeBytes, 2 * byteCount));
        }
        context.progress().startPhase("download", "bytes", byteCount);
        Parallel.runAll(
                manifest.files(),
                DOWNLOAD_CONCURRENCY,
                file -> downloadFile(archive, file.listParts(base.groupId()), download.resolve(file.name()), context));
        context.progress().finishPhase();
        Store store = Store.open(tables, STORE_OPTIONS);
        try {
            store.getApplier().installSnapshot(store.prepareSnapshot(download));
            if (store.getAppliedIndex() != base.index()) {
                throw new StoreException("its tables are at log_index=" + store.getAppliedIndex());
            }
            return new RestoredState(context, store, base, manifest);
        } catch (StoreException e) {
            store.close();
            throw OperationException.ofFailure(
                    "cannot use the base backup %s/%s".formatted(archive, base.formatName()), e);
        }
    }

    private static void downloadFile(
            Archive archive, List<ObjectName.FilePart> parts, Path file, RestoreContext context) {
        try (OutputStream output = Files.newOutputStream(file)) {
            for (ObjectName.FilePart part : parts) {
                RestoreContext.checkDeadline(context.deadline());
                byte[] bytes = archive.readObject(part);
                output.write(bytes);
                context.progress().addProgress(bytes.length);
            }
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot write " + file, e);
        }
    }

    public Store getStore() {
        return store;
    }

    public String getGroupId() {
        return NodeStatus.formatGroupId(base.groupId());
    }

    /** Returns the commit time of the last restored entry. */
    public Instant getTime() {
        return CommitTimes.toInstant(store.getCommitTimeMicros());
    }

    /** Refuses a point at which an import had written only a part of any database. */
    public void checkImports() {
        store.getCatalog()
                .listDatabases()
                .forEach(database -> ImportPayloads.checkTablesAreComplete(store, database.name()));
    }

    /** Turns the state into an ordinary backup in {@code directory}, and closes it. */
    public void writeBackup(Path directory) throws IOException {
        context.progress().printMessage("verifying the restored tables");
        BackupManifest.Origin origin =
                new BackupManifest.Origin(manifest.clusterId(), context.group(), getGroupId(), manifest.node(), epoch);
        StoreCheckpoint checkpoint =
                store.createCheckpoint(context.workDirectory().resolve("checkpoint"));
        close();
        Directories.deleteRecursively(context.workDirectory().resolve("tables"));
        Backups.writeBackup(checkpoint.directory(), directory, origin);
    }

    @Override
    public void close() {
        store.close();
    }
}
