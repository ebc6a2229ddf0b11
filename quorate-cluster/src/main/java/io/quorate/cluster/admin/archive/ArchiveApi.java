package io.quorate.cluster.admin.archive;

import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Endpoint;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The admin API for the archive of one group, served by its primary. Every command can be repeated. */
public final class ArchiveApi {
    public static final Endpoint<EnableRequest, Empty> ENABLE =
            Endpoint.ofCommand("archive/enable", EnableRequest.class, Empty.class);

    public static final Endpoint<Empty, Empty> DISABLE =
            Endpoint.ofCommand("archive/disable", Empty.class, Empty.class);

    public static final Endpoint<Empty, Status> STATUS = Endpoint.ofQuery("archive/status", Empty.class, Status.class);

    /** Commits an entry and waits briefly until it is archived, so that the present can be restored on an idle group too. */
    public static final Endpoint<Empty, Status> FLUSH = Endpoint.ofCommand("archive/flush", Empty.class, Status.class);

    /** The longest wait of one {@link #FLUSH}. */
    public static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(10);

    /** Refuses a name that a restored table cannot get. */
    public static final Endpoint<TableName, Empty> CHECK_TARGET =
            Endpoint.ofQuery("archive/check-target", TableName.class, Empty.class);

    /** Creates the staging table of a restored table, in place of the one that an interrupted restore has left. */
    public static final Endpoint<StartLoadRequest, StagingTable> START_LOAD =
            Endpoint.ofCommand("archive/start-load", StartLoadRequest.class, StagingTable.class);

    public static final Endpoint<RowsPart, LoadResult> LOAD_ROWS =
            Endpoint.ofCommand("archive/load-rows", RowsPart.class, LoadResult.class);

    /** Verifies the staging table, and gives it the target's name. */
    public static final Endpoint<FinishLoadRequest, Empty> FINISH_LOAD =
            Endpoint.ofCommand("archive/finish-load", FinishLoadRequest.class, Empty.class);

    public static final Endpoint<StagingTable, Empty> CANCEL_LOAD =
            Endpoint.ofCommand("archive/cancel-load", StagingTable.class, Empty.class);

    private ArchiveApi() {}

    /** With {@code defaultRetention}, a longer retention that the archive has recorded overrides {@code retention}. */
    public record EnableRequest(
            ArchiveAccess access, Duration retention, Duration backupInterval, boolean defaultRetention) {}

    /**
     * The state of a group's archiver.
     *
     * @param location null if the archive is disabled, as are the other nullable components
     * @param lagSeconds the archive has every entry that the primary had applied this long ago
     * @param restorable whether a base backup and the log lead to {@code archivedIndex}
     * @param backupNode the node that is writing a base backup
     * @param ancestorIds the group ids whose data this one continues; null from release 0.3.0
     */
    public record Status(
            String groupId,
            @Nullable String location,
            @Nullable Duration retention,
            @Nullable Duration backupInterval,
            @Nullable Long archivedIndex,
            @Nullable Double lagSeconds,
            boolean restorable,
            @Nullable String backupNode,
            List<String> errors,
            @Nullable List<String> ancestorIds) {}

    public record TableName(String database, String name) {
        @Override
        public String toString() {
            return database + "." + name;
        }
    }

    @SuppressWarnings("ArrayRecordComponent")
    public record StartLoadRequest(TableName target, byte[] encodedDefinition, long autoIncrement) {}

    /** {@code warnings} name the constraints that differ from those of the archived table. */
    public record StagingTable(TableName target, long tableId, long layoutVersion, List<String> warnings) {}

    /** The bytes from {@code offset} on of a batch: the key of its first row, and then the row images, each with its size. */
    @SuppressWarnings("ArrayRecordComponent")
    public record RowsPart(StagingTable table, int offset, int batchBytes, byte[] bytes) {}

    /** {@code nextOffset} is the size of the batch once that is committed, and 0 if its earlier parts are lost. */
    public record LoadResult(int nextOffset) {}

    public record FinishLoadRequest(StagingTable table, long rowCount, long checksum) {}
}
