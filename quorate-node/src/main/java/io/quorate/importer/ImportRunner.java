package io.quorate.importer;

import io.quorate.base.Deadline;
import io.quorate.base.Futures;
import io.quorate.base.OperationException;
import io.quorate.base.SqlException;
import io.quorate.cluster.admin.importer.SourceOptions;
import io.quorate.commit.CommitService;
import io.quorate.importer.source.ImportException;
import io.quorate.importer.source.SourceUnavailableException;
import io.quorate.store.payload.CatalogEntry;
import io.quorate.store.payload.StoreException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one run for each runnable import while this node is the primary. The caller serializes all but the getters. */
final class ImportRunner {
    private static final Logger LOG = LoggerFactory.getLogger(ImportRunner.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private record Retry(String reason, Deadline earliestStart) {}

    private final ImportHost host;
    private final ImportRegistry registry;
    private final SourceCipher cipher;
    private final Map<String, ImportRun> runs = new ConcurrentHashMap<>();
    private final Map<String, Retry> retries = new ConcurrentHashMap<>();

    ImportRunner(ImportHost host, ImportRegistry registry, SourceCipher cipher) {
        this.host = host;
        this.registry = registry;
        this.cipher = cipher;
    }

    Optional<ImportRun> findActiveRun(String id) {
        return Optional.ofNullable(runs.get(id)).filter(ImportRun::isActive);
    }

    /** Returns why the last run has ended, until a later one is active. */
    Optional<String> findRetryReason(String id) {
        return Optional.ofNullable(retries.get(id)).map(Retry::reason);
    }

    void superviseRuns() {
        long epoch = host.commits().getUnrestrictedEpoch();
        runs.forEach((id, run) -> {
            Throwable failure = run.getFailure();
            if (failure != null || run.getEpoch() != epoch) {
                stopRun(id);
                if (failure != null && run.getEpoch() == epoch) {
                    handleFailure(epoch, registry.getImport(id), failure);
                }
            } else if (run.isActive()) {
                retries.remove(id);
            }
        });
        for (StoredImport stored : registry.listImports()) {
            if (epoch == CommitService.NO_EPOCH || !stored.isRunnable()) {
                retries.remove(stored.id());
                continue;
            }
            try {
                superviseImport(epoch, stored);
            } catch (RuntimeException e) {
                stopRun(stored.id());
                handleFailure(epoch, registry.getImport(stored.id()), e);
            }
        }
    }

    private void superviseImport(long epoch, StoredImport stored) {
        String id = stored.id();
        StoredImport.Settings settings = stored.settings();
        if (!cipher.usesCurrentToken(settings.sealedSource())) {
            commitSettings(epoch, id, cipher.openSource(settings.sealedSource()), settings.maxRowsPerSecond());
        }
        Retry retry = retries.get(id);
        if (!runs.containsKey(id) && (retry == null || retry.earliestStart.isExpired())) {
            ImportRun run = new ImportRun(
                    host,
                    epoch,
                    stored,
                    cipher.openSource(settings.sealedSource()),
                    () -> registry.getImport(id).getScanRateLimit());
            runs.put(id, run);
            run.start();
        }
    }

    /** The message of an {@link ImportException} can contain values of rows, and so is not logged. */
    private void handleFailure(long epoch, StoredImport stored, Throwable failure) {
        if (!stored.isRunnable()) {
            return;
        }
        String message = String.valueOf(failure.getMessage());
        if (failure instanceof SourceUnavailableException
                || failure instanceof SqlException
                || failure instanceof StoreException) {
            Retry previous = retries.put(stored.id(), new Retry(message, Deadline.after(RETRY_DELAY)));
            if (previous == null) {
                LOG.warn("import {} retries: {}", stored.id(), message);
            }
            return;
        }
        if (failure instanceof ImportException) {
            LOG.warn("import {} has failed; run 'quorate import show {}'", stored.id(), stored.id());
        } else {
            LOG.error("import {} has failed", stored.id(), failure);
            message = OperationException.describeCause(failure);
        }
        commitProgress(epoch, stored, stored.getProgress().withError(message), null);
    }

    void stopRun(String id) {
        Optional.ofNullable(runs.remove(id)).ifPresent(ImportRun::stop);
    }

    void stopRuns() {
        runs.keySet().forEach(this::stopRun);
    }

    StoredImport.Settings createSettings(SourceOptions source, long maxRowsPerSecond) {
        return new StoredImport.Settings(source.toString(), cipher.sealSource(source), maxRowsPerSecond);
    }

    void commitSettings(long epoch, String id, SourceOptions source, long maxRowsPerSecond) {
        commitEntry(epoch, new ImportEntry(id, null, createSettings(source, maxRowsPerSecond), null), null);
    }

    /** Replaces the progress of an import that has no run. */
    void commitProgress(long epoch, StoredImport stored, ImportProgress progress, @Nullable CatalogEntry catalogEntry) {
        commitEntry(epoch, ImportEntry.ofRevision(stored.id(), stored.revision().createNext(progress)), catalogEntry);
    }

    void commitEntry(long epoch, ImportEntry entry, @Nullable CatalogEntry catalogEntry) {
        byte[] payload = entry.encode(catalogEntry == null ? null : catalogEntry.encode());
        Futures.joinFuture(
                CommitService.adaptCallback(callback -> host.commits().submit(epoch, payload, callback)));
    }
}
