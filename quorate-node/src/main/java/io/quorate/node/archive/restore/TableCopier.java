package io.quorate.node.archive.restore;

import io.quorate.base.ByteWriter;
import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.admin.archive.ArchiveApi;
import io.quorate.schema.DefinitionCodec;
import io.quorate.schema.TableDefinition;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import io.quorate.store.check.EntryDigest;
import io.quorate.store.check.TableContent;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** Copies one table of a {@link RestoredState} into a running group, across failovers. */
public final class TableCopier {
    /** In Base64, a part fits the admin API's limit of a request. */
    private static final int PART_BYTES = 640 << 10;

    private static final int BATCH_BYTES = 512 << 10;

    /** Outlasts a failover. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);

    private static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    /** {@code warnings} name the constraints that differ from those of the archived table. */
    public record Result(long rowCount, List<String> warnings) {}

    private final ClusterClient client;
    private final GroupConfig group;
    private final RestoreContext context;

    public TableCopier(ClusterClient client, GroupConfig group, RestoreContext context) {
        this.client = client;
        this.group = group;
        this.context = context;
    }

    public Result copyTable(RestoredState state, ArchiveApi.TableName source, ArchiveApi.TableName target) {
        Store store = state.getStore();
        try (ReadView view = store.openReadView()) {
            TableDefinition table = view.getCatalog().findTable(source.database(), source.name());
            if (table == null) {
                throw OperationException.ofRefusal(
                        "table %s did not exist at index=%d (%s); 'quorate archive changes' lists its drops and renames"
                                .formatted(source, view.getAppliedIndex(), state.getTime()));
            }
            EntryDigest digest = TableContent.readTable(view, table).rows();
            ByteWriter definition = new ByteWriter();
            DefinitionCodec.writeTable(table, definition);
            ArchiveApi.StagingTable staging = callPrimary(
                    ArchiveApi.START_LOAD,
                    new ArchiveApi.StartLoadRequest(
                            target, definition.toByteArray(), store.getNextAutoIncrement(table.id())),
                    REQUEST_TIMEOUT);
            try {
                context.progress().startPhase("load", "rows", digest.entryCount());
                copyRows(view, table, staging);
                context.progress().finishPhase();
                callPrimary(
                        ArchiveApi.FINISH_LOAD,
                        new ArchiveApi.FinishLoadRequest(staging, digest.entryCount(), digest.checksum()),
                        context.deadline().getRemaining());
            } catch (RuntimeException e) {
                cancelLoad(staging);
                throw e;
            }
            return new Result(digest.entryCount(), staging.warnings());
        }
    }

    private void cancelLoad(ArchiveApi.StagingTable staging) {
        try {
            client.callPrimary(group, ArchiveApi.CANCEL_LOAD, staging, CANCEL_TIMEOUT);
        } catch (OperationException e) {
            context.progress()
                    .printMessage("warning: cannot drop the staging table, which the next restore replaces: "
                            + e.getMessage());
        }
    }

    private void copyRows(ReadView view, TableDefinition table, ArchiveApi.StagingTable staging) {
        ByteWriter batch = new ByteWriter();
        try (io.quorate.store.Cursor cursor =
                view.openUncachedCursor(table.primaryKey().keyspaceId(), new byte[0], null)) {
            for (boolean hasRow = cursor.next(); hasRow; ) {
                batch.reset();
                batch.writeSizedBytes(cursor.getKey());
                int rowCount = 0;
                for (; hasRow && batch.length() < BATCH_BYTES; hasRow = cursor.next(), rowCount++) {
                    batch.writeSizedBytes(cursor.getValue());
                }
                sendBatch(staging, batch);
                context.progress().addProgress(rowCount);
            }
        }
    }

    private void sendBatch(ArchiveApi.StagingTable staging, ByteWriter batch) {
        for (int offset = 0; offset < batch.length(); ) {
            RestoreContext.checkDeadline(context.deadline());
            byte[] part = Arrays.copyOfRange(batch.array(), offset, Math.min(batch.length(), offset + PART_BYTES));
            offset = callPrimary(
                            ArchiveApi.LOAD_ROWS,
                            new ArchiveApi.RowsPart(staging, offset, batch.length(), part),
                            REQUEST_TIMEOUT)
                    .nextOffset();
        }
    }

    /** Every request can be repeated, so an unknown outcome is retried too. */
    private <Q, R> R callPrimary(Endpoint<Q, R> endpoint, Q request, Duration timeout) {
        Deadline deadline = Deadline.after(context.deadline().limitTimeout(timeout));
        while (true) {
            try {
                return client.callPrimary(group, endpoint, request, deadline.getRemaining());
            } catch (OperationException e) {
                if (e.getKind() != OperationException.Kind.OUTCOME_UNKNOWN || deadline.isExpired()) {
                    throw e;
                }
                deadline.sleepAtMost(RETRY_INTERVAL);
            }
        }
    }
}
