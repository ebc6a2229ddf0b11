package io.quorate.node.archive;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.base.OperationException;
import io.quorate.base.PeriodicTask;
import io.quorate.base.SqlException;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Json;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.archive.ArchiveAccess;
import io.quorate.cluster.admin.archive.ArchiveApi;
import io.quorate.cluster.http.HttpRoutes;
import io.quorate.cluster.security.TokenCipher;
import io.quorate.commit.CommitService;
import io.quorate.node.archive.format.Archive;
import io.quorate.node.migration.PrimaryRequests;
import io.quorate.sql.session.SqlEngine;
import io.quorate.store.GroupVersion;
import io.quorate.store.payload.RetentionHold;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The archive of one node: serves {@link ArchiveApi}, and runs an {@link ArchiveSession} while the node is the primary. Thread-safe. */
public final class ArchiveService implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration SHUTDOWN_FLUSH_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration MIN_PERIOD = Duration.ofSeconds(1);

    private final ArchiveHost host;
    private final SettingsRecord record;
    private final TokenCipher cipher;
    private final BaseBackupWriter backupWriter;

    private @Nullable PeriodicTask task;
    private volatile @Nullable ArchiveSession session;
    private volatile @Nullable String sessionError;

    /** Registers the entry handler, so create it before the store applies any entry. */
    public ArchiveService(ArchiveHost host) {
        this.host = host;
        record = SettingsRecord.open(host.store());
        cipher = new TokenCipher(host.credentials().adminTokens(), "archive access");
        backupWriter = new BaseBackupWriter(
                host, () -> host.openArchive(openAccess(getSettings())), () -> record.findSettings() != null);
    }

    public void start(HttpRoutes routes, PrometheusRegistry registry, SqlEngine engine) {
        host.network()
                .serveRequests(
                        BaseBackupWriter.SERVICE,
                        Thread::startVirtualThread,
                        (_, request) -> Json.MAPPER.writeValueAsBytes(backupWriter.answerRequest(
                                Json.MAPPER.readValue(request, BaseBackupWriter.Request.class))));
        PeerUploadServer uploads = new PeerUploadServer(host, settings -> host.openArchive(openAccess(settings)));
        host.network()
                .serveRequests(
                        PeerUploadServer.SERVICE,
                        Thread::startVirtualThread,
                        (_, request) -> Json.MAPPER.writeValueAsBytes(
                                uploads.answerRequest(Json.MAPPER.readValue(request, PeerUploadServer.Request.class))));
        routes.addEndpoint(
                ArchiveApi.ENABLE,
                request -> PrimaryRequests.runOnPrimary(host.commits(), epoch -> enableArchive(epoch, request)));
        routes.addEndpoint(
                ArchiveApi.DISABLE,
                _ -> PrimaryRequests.runOnPrimary(host.commits(), epoch -> changeSettings(epoch, null)));
        routes.addEndpoint(ArchiveApi.STATUS, _ -> PrimaryRequests.runOnPrimary(host.commits(), _ -> readStatus()));
        routes.addEndpoint(ArchiveApi.FLUSH, _ -> PrimaryRequests.runOnPrimary(host.commits(), _ -> flushLog()));
        new TableLoader(host, engine).registerRoutes(routes);
        GaugeWithCallback.builder()
                .name("quorate_archive_lag_seconds")
                .help("On the primary of an archived group: the time since which the archive may lack entries")
                .callback(gauge -> findLagSeconds().ifPresent(gauge::call))
                .register(registry);
        GaugeWithCallback.builder()
                .name("quorate_archive_errors")
                .help("The conditions that keep this node from archiving the log or from renewing the base backup")
                .callback(gauge -> gauge.call(listErrors().size()))
                .register(registry);
        task = PeriodicTask.start("run the archive", POLL_INTERVAL, () -> {
            backupWriter.releaseFilesIfDiskIsLow();
            updateSession();
        });
    }

    private Empty enableArchive(long epoch, ArchiveApi.EnableRequest request) {
        host.store().getGroupVersion().requireAtLeast(GroupVersion.V4, "The archive");
        if (request.retention().compareTo(MIN_PERIOD) < 0
                || request.backupInterval().compareTo(MIN_PERIOD) < 0) {
            throw OperationException.ofInvalidInput("the retention period and the backup interval must be at least 1s");
        }
        Duration retention;
        try (Archive archive = host.openArchive(request.access())) {
            ArchiveSettings previous = record.findSettings();
            // A new descriptor in an empty mount point would end the alert, and send the log to the local disk.
            if (request.access().s3() == null
                    && previous != null
                    && previous.location().equals(request.access().location())
                    && !archive.hasDescriptor()) {
                throw OperationException.ofRefusal(
                        "the group's archive at %s is missing on the primary %s; mount it there, or run 'quorate archive disable' first if it is lost"
                                .formatted(previous.location(), host.config().id()));
            }
            archive.initialize();
            retention = selectRetention(archive, request);
        }
        return changeSettings(epoch, createSettings(request.access(), retention, request.backupInterval()));
    }

    /** After {@code archive disable}, only the archive has the retention, as its sum with the backup interval of that time. */
    private Duration selectRetention(Archive archive, ArchiveApi.EnableRequest request) {
        if (!request.defaultRetention()) {
            return request.retention();
        }
        return archive.findRetention(host.groupId().getAsLong())
                .filter(recorded -> recorded.compareTo(request.retention()) > 0
                        && !recorded.equals(request.retention().plus(request.backupInterval())))
                .orElse(request.retention());
    }

    private ArchiveSettings createSettings(ArchiveAccess access, Duration retention, Duration backupInterval) {
        return new ArchiveSettings(
                access.location(),
                Base64.getEncoder().encodeToString(cipher.sealSecret(Json.MAPPER.writeValueAsBytes(access))),
                retention,
                backupInterval);
    }

    private synchronized Empty changeSettings(long epoch, @Nullable ArchiveSettings settings) {
        // A group below version 4 has no settings, and must not get the entry.
        if (settings != null || record.findSettings() != null) {
            host.commitPayload(epoch, SettingsRecord.encodeEntry(settings));
            updateSession();
        }
        return Empty.INSTANCE;
    }

    private ArchiveSettings getSettings() {
        return Optional.ofNullable(record.findSettings())
                .orElseThrow(() -> OperationException.ofRefusal("the archive is disabled"));
    }

    private ArchiveAccess openAccess(ArchiveSettings settings) {
        return cipher.openSecret(Base64.getDecoder().decode(settings.sealedAccess()))
                .map(secret -> Json.MAPPER.readValue(secret, ArchiveAccess.class))
                .orElseThrow(() -> OperationException.ofFailure(
                        "the archive's key was stored under another admin token; run 'quorate archive enable' again"));
    }

    private synchronized void updateSession() {
        long epoch = host.commits().getUnrestrictedEpoch();
        ArchiveSettings settings = record.findSettings();
        ArchiveSession current = session;
        if (current != null && !current.isCurrent(epoch, settings)) {
            session = null;
            current.close();
        }
        try {
            if (epoch != CommitService.NO_EPOCH) {
                followSettings(epoch, settings);
            }
            sessionError = null;
        } catch (OperationException | SqlException e) {
            sessionError = e.getMessage();
        }
    }

    private void followSettings(long epoch, @Nullable ArchiveSettings settings) {
        if (settings == null) {
            if (host.store().getRetentionHolds().containsKey(LogArchiver.HOLD_NAME)) {
                host.commitPayload(epoch, new RetentionHold.Change(LogArchiver.HOLD_NAME, null).encode());
            }
        } else if (!cipher.usesCurrentToken(Base64.getDecoder().decode(settings.sealedAccess()))) {
            host.commitPayload(
                    epoch,
                    SettingsRecord.encodeEntry(
                            createSettings(openAccess(settings), settings.retention(), settings.backupInterval())));
        } else if (session == null) {
            session = new ArchiveSession(host, epoch, settings, host.openArchive(openAccess(settings)), backupWriter);
        }
    }

    private ArchiveApi.Status flushLog() {
        updateSession();
        ArchiveSession current = session;
        if (current != null) {
            current.flushLog(current.getLog().commitHold(), ArchiveApi.FLUSH_TIMEOUT);
        }
        return readStatus();
    }

    /** Gives the last writes a second to reach the archive, because the whole group may be stopping. */
    public void flushBeforeShutdown() {
        ArchiveSession current = session;
        if (current != null) {
            current.flushLog(host.store().getAppliedIndex(), SHUTDOWN_FLUSH_TIMEOUT);
        }
    }

    private ArchiveApi.Status readStatus() {
        List<String> ancestorIds =
                host.listAncestorIds().stream().map(NodeStatus::formatGroupId).toList();
        Optional<ArchiveSettings> settings = Optional.ofNullable(record.findSettings());
        Optional<ArchiveSession> current = Optional.ofNullable(session);
        return new ArchiveApi.Status(
                NodeStatus.formatGroupId(host.groupId().getAsLong()),
                settings.map(ArchiveSettings::location).orElse(null),
                settings.map(ArchiveSettings::retention).orElse(null),
                settings.map(ArchiveSettings::backupInterval).orElse(null),
                current.map(running -> running.getLog().getArchivedIndex()).orElse(null),
                findLagSeconds().orElse(null),
                current.filter(running -> running.getBackups().isRestorable()).isPresent(),
                current.map(running -> running.getBackups().findBackupNode()).orElse(null),
                listErrors(),
                ancestorIds);
    }

    private Optional<Double> findLagSeconds() {
        return Optional.ofNullable(session)
                .map(running -> running.getLog().getLag().toMillis() / 1000.0);
    }

    private List<String> listErrors() {
        return Stream.concat(
                        Stream.ofNullable(sessionError),
                        Stream.ofNullable(session).flatMap(running -> running.listErrors().stream()))
                .toList();
    }

    public List<NodeStatus.Alert> listAlerts() {
        return listErrors().stream()
                .map(error -> new NodeStatus.Alert(
                        "archive: " + error,
                        "quorate archive status " + host.config().group()))
                .toList();
    }

    @Override
    public void close() {
        Optional.ofNullable(task).ifPresent(PeriodicTask::close);
        Optional.ofNullable(session).ifPresent(ArchiveSession::close);
        backupWriter.stopJob();
    }
}
