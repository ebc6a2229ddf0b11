package io.quorate.node.warmup;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.commit.CommitService;
import io.quorate.commit.CommitTag;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.api.DdlService;
import io.quorate.sql.api.RowSet;
import io.quorate.sql.api.StatementContext;
import io.quorate.store.ApplyExecutor;
import io.quorate.store.ApplyResult;
import io.quorate.store.Batch;
import io.quorate.store.GroupVersion;
import io.quorate.store.Store;
import io.quorate.store.payload.CatalogEntry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Commits entries directly to a scratch store, with no log and no peers. Thread-safe. */
final class ScratchLog implements CommitService, DdlService, ApplyExecutor {
    private static final long EPOCH = 1;

    private final Store store;
    private final Executor applyExecutor;

    /**
     * Raises {@code store} to the latest group version, whose code a real group runs. {@code applyExecutor} runs its tasks
     * on the calling thread.
     */
    ScratchLog(Store store, Executor applyExecutor) {
        this.store = store;
        this.applyExecutor = applyExecutor;
        var _ = applyPayload(GroupVersion.LATEST.encodeEntry());
    }

    @Override
    public long getWritableEpoch() {
        return EPOCH;
    }

    @Override
    public long getVisibleIndex() {
        return store.getAppliedIndex();
    }

    @Override
    public CompletableFuture<@Nullable Void> getVisibilityBarrier() {
        return CommitService.adaptCallback(callback -> confirmRead(EPOCH, callback));
    }

    @Override
    public long getCurrentEpoch() {
        return EPOCH;
    }

    @Override
    public SqlException createWriteRefusal() {
        return new SqlException(ErrorCode.WRITE_REFUSED, "The warm-up has ended");
    }

    @Override
    public void checkReadable() {}

    @Override
    public void submit(long epoch, byte[] payload, Callback callback) {
        applyExecutor.execute(() -> {
            callback.acknowledgeEarly();
            applyExecutor.execute(() -> callback.complete(applyPayload(payload)));
        });
    }

    @Override
    public <T extends @Nullable Object> CompletableFuture<T> submit(Function<Batch, T> task) {
        return CompletableFuture.supplyAsync(() -> store.getApplier().runTask(task), applyExecutor);
    }

    /** Returns the error with which apply rejects the entry, if any. Only the apply thread may call it. */
    @Nullable
    SqlException applyPayload(byte[] payload) {
        ApplyResult result = store.getApplier().apply(store.getAppliedIndex() + 1, payload);
        store.getApplier().writeBatch();
        return result instanceof ApplyResult.Rejected(SqlException error) ? error : null;
    }

    @Override
    public void confirmRead(long epoch, Callback callback) {
        applyExecutor.execute(() -> callback.complete(null));
    }

    @Override
    public CompletableFuture<@Nullable Void> changeCatalog(long epoch, CatalogEntry entry) {
        return CommitService.adaptCallback(callback -> submit(epoch, entry.encode(), callback));
    }

    @Override
    public Alteration alterTable(
            long epoch, Supplier<TableDefinition> table, String statement, StatementContext context) {
        throw SqlException.unsupported("migrations of a scratch table");
    }

    @Override
    public boolean hasMigration(CommitTag tag) {
        return false;
    }

    @Override
    public List<TableDefinition> listMigrationTargets() {
        return List.of();
    }

    @Override
    public RowSet listMigrations() {
        return new RowSet(List.of(), List.of());
    }
}
