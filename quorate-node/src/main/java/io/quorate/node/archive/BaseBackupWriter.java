package io.quorate.node.archive;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.commit.CommitService;
import io.quorate.node.archive.format.Archive;
import io.quorate.node.archive.format.BaseManifest;
import io.quorate.node.archive.format.CommitTimes;
import io.quorate.node.archive.format.ObjectName;
import io.quorate.node.check.Divergences;
import io.quorate.node.eligibility.NodeEligibility;
import io.quorate.node.storage.DataDirectory;
import io.quorate.platform.Directories;
import io.quorate.platform.IoBudget;
import io.quorate.store.StoreCheckpoint;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Uploads checkpoints of this node's tables at the primary's request, without the files that the archive has. Thread-safe. */
final class BaseBackupWriter {
    static final String SERVICE = "archive-backup";

    private static final Logger LOG = LoggerFactory.getLogger(BaseBackupWriter.class);
    private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /** Asks for a backup at or after {@code minimumIndex}. Repeating it polls that backup. */
    record Request(long groupId, long minimumIndex) {}

    record Response(boolean finished, @Nullable String error) {}

    private final ArchiveHost host;
    private final Supplier<Archive> archiveOpener;
    private final BooleanSupplier isEnabled;
    private final Path checkpointDirectory;

    /** By name. Lets the attempt after a failure continue. Confined to the thread of the running job. */
    private final Map<String, BaseManifest.StoredFile> uploadedFiles = new HashMap<>();

    private final BackupJobs jobs = new BackupJobs(this::runJob, System::nanoTime);

    private volatile boolean isClosed;

    BaseBackupWriter(ArchiveHost host, Supplier<Archive> archiveOpener, BooleanSupplier isEnabled) {
        this.host = host;
        this.archiveOpener = archiveOpener;
        this.isEnabled = isEnabled;
        checkpointDirectory = new DataDirectory(host.config().dataDirectory()).getArchiveDirectory();
        Directories.deleteRecursively(checkpointDirectory);
    }

    Response answerRequest(Request request) {
        return jobs.answerRequest(request);
    }

    /** The checkpoint keeps compacted files on the disk, also while an upload hangs. Call it regularly. */
    void releaseFilesIfDiskIsLow() {
        if (host.isDiskLow().getAsBoolean()) {
            Directories.deleteRecursively(checkpointDirectory);
        }
    }

    void stopJob() {
        isClosed = true;
    }

    private Response runJob(Request request) {
        try {
            if (!Deadline.after(APPLY_TIMEOUT)
                    .waitUntil(() -> host.store().getServedIndex() >= request.minimumIndex(), POLL_INTERVAL)) {
                throw OperationException.ofFailure("it has not applied log_index=" + request.minimumIndex());
            }
            try (Archive archive = archiveOpener.get()) {
                writeBackup(archive, request.groupId());
            } finally {
                Directories.deleteRecursively(checkpointDirectory);
            }
            return new Response(true, null);
        } catch (IOException | RuntimeException e) {
            return new Response(true, ArchiveSession.describeFailure(e));
        }
    }

    private void checkEligible(long groupId) {
        jobs.recordProgress();
        NodeEligibility eligibility = host.conditions().getEligibility();
        boolean isPrimary = host.commits().getWritableEpoch() != CommitService.NO_EPOCH;
        String refusal = null;
        if (isClosed || !isEnabled.getAsBoolean() || groupId != host.groupId().getAsLong()) {
            refusal = "it no longer archives this group";
        } else if (isPrimary && host.replica().getMembership().listVoters().size() > 1) {
            refusal = "it has become the primary";
        } else if (!isPrimary && !eligibility.servesReads()) {
            refusal = "it " + eligibility.readRefusal();
        } else if (host.store().isDamaged()) {
            refusal = "its tables are damaged";
        } else if (host.isDiskLow().getAsBoolean()) {
            refusal = "its disk is almost full";
        }
        if (refusal != null) {
            throw OperationException.ofRefusal(refusal);
        }
    }

    private void writeBackup(Archive archive, long groupId) throws IOException {
        checkEligible(groupId);
        archive.checkDescriptor();
        loadUploadedFiles(archive, groupId);
        jobs.recordProgress();
        StoreCheckpoint checkpoint = host.store()
                .createCheckpoint(Files.createDirectories(checkpointDirectory).resolve("checkpoint"));
        ObjectName.Base name = new ObjectName.Base(
                groupId, host.store().verifyCheckpoint(checkpoint), checkpoint.readCommitTimeMicros());
        if (checkpoint.hasStagedWrites()) {
            throw OperationException.ofRefusal("it was left out of a cut-over, and has not finished its build");
        }
        jobs.recordProgress();
        List<BaseManifest.StoredFile> files = new ArrayList<>();
        List<Path> newFiles = new ArrayList<>();
        for (Path file : Directories.listChildren(checkpoint.directory())) {
            BaseManifest.StoredFile stored = uploadedFiles.get(file.toFile().getName());
            if (stored != null
                    && isTableFile(file)
                    && stored.byteCount() == Files.size(file)
                    && stored.modificationTime()
                            .equals(Files.getLastModifiedTime(file).toInstant())) {
                files.add(stored);
                Files.delete(file);
            } else {
                newFiles.add(file);
            }
        }
        // The newest files are the first that a compaction replaces.
        for (Path file : newFiles.reversed()) {
            BaseManifest.StoredFile stored = uploadFile(archive, groupId, file);
            if (isTableFile(file)) {
                // The file is in the page cache now. Damage would otherwise be part of every later backup.
                checkpoint.verifyTableFile(stored.name());
            }
            uploadedFiles.put(stored.name(), stored);
            files.add(stored);
            Files.delete(file);
        }
        BaseManifest manifest = new BaseManifest(
                host.credentials().clusterId(),
                host.config().id(),
                host.commits().getCurrentEpoch(),
                files,
                host.listAncestorIds());
        if (!archive.listFileParts(groupId).containsAll(manifest.listParts(groupId))) {
            throw OperationException.ofFailure("a file was deleted from the archive during the backup");
        }
        checkEligible(groupId);
        if (Divergences.readDivergences(host.store(), host.config().group()).stream()
                .anyMatch(event -> event.subject().equals(manifest.node()) && event.logIndex() >= name.index())) {
            throw OperationException.ofFailure("it was found to differ from its peers during the backup");
        }
        archive.writeJson(name, manifest);
        uploadedFiles.clear();
        LOG.info(
                "archived a base backup at log_index={}: files={}, uploaded={}",
                name.index(),
                files.size(),
                newFiles.size());
    }

    private static boolean isTableFile(Path file) {
        return file.toString().endsWith(".sst");
    }

    /** Table files differ between nodes, so only this node's last backup has any that it can reuse. */
    private void loadUploadedFiles(Archive archive, long groupId) {
        archive.listBases(groupId).reversed().stream()
                .flatMap(base -> BaseManifest.findManifest(archive, base).stream())
                .filter(manifest -> manifest.node().equals(host.config().id()))
                .limit(1)
                .flatMap(manifest -> manifest.files().stream())
                .forEach(file -> uploadedFiles.putIfAbsent(file.name(), file));
        Set<ObjectName> parts = archive.listFileParts(groupId);
        uploadedFiles.values().removeIf(file -> !parts.containsAll(file.listParts(groupId)));
    }

    private BaseManifest.StoredFile uploadFile(Archive archive, long groupId, Path file) throws IOException {
        BaseManifest.StoredFile stored = new BaseManifest.StoredFile(
                file.toFile().getName(),
                Files.size(file),
                Files.getLastModifiedTime(file).toInstant(),
                CommitTimes.toMicros(Instant.now()),
                ThreadLocalRandom.current().nextLong(Long.MAX_VALUE));
        try (DataInputStream input = new DataInputStream(Files.newInputStream(file))) {
            long remainingBytes = stored.byteCount();
            for (ObjectName.FilePart part : stored.listParts(groupId)) {
                checkEligible(groupId);
                byte[] bytes = new byte[(int) Math.min(Archive.PART_BYTES, remainingBytes)];
                for (int offset = 0; offset < bytes.length; ) {
                    int count = Math.min(host.ioBudget().getRequestBytes(), bytes.length - offset);
                    host.ioBudget().acquireBytes(IoBudget.Kind.READ, count);
                    input.readFully(bytes, offset, count);
                    offset += count;
                    jobs.recordProgress();
                }
                archive.writeObject(part, ByteBuffer.wrap(bytes));
                remainingBytes -= bytes.length;
            }
        }
        return stored;
    }
}
