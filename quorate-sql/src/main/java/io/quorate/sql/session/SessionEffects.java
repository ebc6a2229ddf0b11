package io.quorate.sql.session;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.commit.CommitService;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.SessionAccess;
import io.quorate.language.runtime.ExecutionControl;
import io.quorate.language.runtime.SessionOptions;
import io.quorate.language.syntax.Node;
import io.quorate.schema.Collation;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.value.Numbers;
import io.quorate.schema.value.Text;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The access of one attempt's expressions to the session. An effect that a rollback cannot undo first moves the
 * statement to a worker thread, where it is not started again.
 */
final class SessionEffects implements SessionAccess {
    /** The time after a promotion in which routers restore the named locks of their sessions. A later restoration fails if the lock has been granted since. */
    private static final Duration LOCK_RESTORATION_PERIOD = Duration.ofSeconds(2);

    private static final long FIRST_EPOCH = 1;

    private final SqlSession session;
    private final ExecutionControl control;
    private final StatementAdmission admission;
    private final StatementRunner runner;
    private final @Nullable Collation preparedCollation;
    private @Nullable Long assignedInsertId;
    private long skippedRowCount;
    private boolean irreversible;
    private boolean releasesNamedLock;
    private boolean stateChangesRefused;

    SessionEffects(
            SqlSession session,
            ExecutionControl control,
            StatementRunner runner,
            @Nullable Collation preparedCollation,
            StatementAdmission admission) {
        this.admission = admission;
        this.runner = runner;
        this.session = session;
        this.control = control;
        this.preparedCollation = preparedCollation;
    }

    boolean isIrreversible() {
        return irreversible;
    }

    boolean releasesNamedLock() {
        return releasesNamedLock;
    }

    /** For a write whose response a router may recover from the session result, which holds no session state. */
    void refuseStateChanges() {
        stateChangesRefused = true;
    }

    private void checkStateChangeAllowed(String operation) {
        if (stateChangesRefused) {
            throw SqlException.unsupported(
                    operation + " in an autocommit write through a router; run it between BEGIN and COMMIT");
        }
    }

    long getSkippedRowCount() {
        return skippedRowCount;
    }

    @Override
    public void setSkippedRowCount(long rowCount) {
        skippedRowCount = rowCount;
    }

    @Override
    public boolean hasAssignedInsertId() {
        return assignedInsertId != null;
    }

    long getAssignedInsertId() {
        return assignedInsertId == null ? 0 : assignedInsertId;
    }

    @Override
    public SessionOptions getOptions() {
        return session.options;
    }

    @Override
    public @Nullable String getDatabase() {
        return session.getDatabase();
    }

    @Override
    public Collation getConnectionCollation() {
        return preparedCollation == null ? getSessionCollation() : preparedCollation;
    }

    @Override
    public Collation getParameterCollation() {
        Collation collation = getConnectionCollation();
        return collation.getCharacterSet() == session.getConnectionCharset() ? collation : getSessionCollation();
    }

    @Override
    public boolean isPreparedStatement() {
        return preparedCollation != null;
    }

    private Collation getSessionCollation() {
        return session.state.getSettings().getConnectionCollation();
    }

    /** Returns whether {@code collation_connection} has changed since the statement was prepared. */
    boolean hasCollationChanged() {
        return getConnectionCollation() != getSessionCollation();
    }

    @Override
    public @Nullable Object getSystemVariable(String name, boolean global) {
        CommitService commitService = session.services.commitService;
        return switch (name) {
            case "read_only", "super_read_only" ->
                Conversions.fromBoolean(commitService.getUnrestrictedEpoch() == CommitService.NO_EPOCH);
            case "quorate_epoch" -> commitService.getCurrentEpoch();
            case "warning_count" -> (long) session.getWarningCount();
            case "identity", "last_insert_id" -> Numbers.fromUnsigned(getLastInsertId());
            case "collation_database" -> Text.of(getDatabaseCollation().getSqlName());
            case "character_set_database" ->
                Text.of(getDatabaseCollation().getCharacterSet().getSqlName());
            default -> {
                Object value = BinlogVariables.findValue(name, session, control, runner);
                yield value != null
                        ? value
                        : (global ? SessionSettings.DEFAULTS : session.state.getSettings()).getValue(name);
            }
        };
    }

    @Override
    public @Nullable Object getSystemVariable(Node.SystemVariable variable) {
        SystemVariables.checkScope(variable);
        return getSystemVariable(variable.name(), variable.scope() == Node.VariableScope.GLOBAL);
    }

    @Override
    public boolean isUnsignedVariable(Node.SystemVariable variable) {
        return SystemVariables.isUnsigned(variable.name());
    }

    private Collation getDatabaseCollation() {
        String name = getDatabase();
        DatabaseDefinition database =
                name == null ? null : session.services.store.getCatalog().findDatabase(name);
        return database == null ? Collation.DEFAULT : database.collation();
    }

    @Override
    public @Nullable Object getUserVariable(String name) {
        return session.state.listUserVariables().get(name);
    }

    @Override
    public @Nullable Collation findVariableCollation(String name) {
        return hasCollationChanged() && session.state.hasConnectionCollation(name)
                ? getSessionCollation()
                : session.state.findVariableCollation(name);
    }

    @Override
    public boolean hasConnectionCollation(String name) {
        return !hasCollationChanged() && session.state.hasConnectionCollation(name);
    }

    @Override
    public void setUserVariable(
            String name, @Nullable Object value, @Nullable Collation collation, boolean hasConnectionCollation) {
        checkStateChangeAllowed("@" + name + " :=");
        beginIrreversibleEffect();
        storeUserVariable(name, value, collation, hasConnectionCollation);
    }

    /** {@code hasConnectionCollation} refers to {@link #getConnectionCollation}, which can differ from the session's. */
    void storeUserVariable(
            String name, @Nullable Object value, @Nullable Collation collation, boolean hasConnectionCollation) {
        if (hasConnectionCollation && hasCollationChanged()) {
            session.state.setUserVariable(name, value, getConnectionCollation(), false);
        } else {
            session.state.setUserVariable(name, value, collation, hasConnectionCollation);
        }
    }

    @Override
    public long getLastInsertId() {
        return assignedInsertId == null ? session.getLastInsertId() : assignedInsertId;
    }

    @Override
    public void setLastInsertId(long value) {
        assignedInsertId = value;
    }

    @Override
    public long getPreviousRowCount() {
        return session.previousRowCount;
    }

    @Override
    public long getPreviousFoundRows() {
        return session.previousFoundRows;
    }

    @Override
    public void sleep(Duration duration) {
        beginIrreversibleEffect();
        control.awaitCompletion(new CompletableFuture<>(), duration.toNanos());
    }

    @Override
    public boolean acquireNamedLock(String name, Duration timeout) {
        checkStateChangeAllowed("GET_LOCK");
        beginIrreversibleEffect();
        long epoch = awaitLockRestoration();
        session.state.markChanged();
        boolean acquired = session.services.namedLocks.acquireLock(name, session, control, timeout);
        if (acquired && epoch != CommitService.NO_EPOCH) {
            confirmNamedLock(name, epoch);
            admission.discardUnreadSnapshot();
        }
        return acquired;
    }

    /** Returns the epoch of the session's named locks once routers have had time to restore those of earlier ones. */
    private long awaitLockRestoration() {
        long epoch = getLockEpoch();
        if (epoch > FIRST_EPOCH) {
            sleep(LOCK_RESTORATION_PERIOD.minus(
                    session.services.getTransactions().getEpochAge(epoch)));
        }
        return epoch;
    }

    /** Returns {@code NO_EPOCH} for a direct session on a replica, whose locks are local to that node. */
    private long getLockEpoch() {
        return session.isRoutedForReads() ? session.requireWritableEpoch() : session.getReadEpoch();
    }

    /** Throws error 1290 if a later primary may have granted the locks that this node shows as held or as free. */
    private void confirmLockEpoch(long epoch) {
        if (epoch != CommitService.NO_EPOCH) {
            control.awaitResult(CommitService.adaptCallback(
                    callback -> session.services.commitService.confirmEpoch(epoch, callback)));
        }
    }

    /** Releases the lock and throws if {@code epoch} has ended, since its holder keeps it on the next primary. */
    private void confirmNamedLock(String name, long epoch) {
        CommitService commitService = session.services.commitService;
        try {
            // The lock is held until its record is applied, so that no restoration misses both.
            control.awaitUninterruptibly(session.services.namedLocks.recordGrant(name, session, epoch));
            // A primary still confirms its epoch during a switchover, when routers already move their sessions.
            if (commitService.getWritableEpoch() != epoch) {
                throw commitService.createWriteRefusal();
            }
        } catch (SqlException e) {
            session.services.namedLocks.releaseLock(name, session);
            throw e.getCode() == ErrorCode.OUTCOME_UNKNOWN ? commitService.createWriteRefusal() : e;
        }
    }

    @Override
    public @Nullable Boolean releaseNamedLock(String name) {
        checkStateChangeAllowed("RELEASE_LOCK");
        releasesNamedLock = session.holdsNamedLocks();
        beginIrreversibleEffect();
        confirmLockEpoch(getLockEpoch());
        session.state.markChanged();
        return session.services.namedLocks.releaseLock(name, session);
    }

    @Override
    public long releaseAllNamedLocks() {
        checkStateChangeAllowed("RELEASE_ALL_LOCKS");
        releasesNamedLock = session.holdsNamedLocks();
        beginIrreversibleEffect();
        if (session.holdsNamedLocks()) {
            confirmLockEpoch(getLockEpoch());
        }
        session.state.markChanged();
        return session.services.namedLocks.releaseAll(session);
    }

    @Override
    public @Nullable Long findNamedLockOwner(String name) {
        control.requireWorker();
        confirmLockEpoch(awaitLockRestoration());
        return session.services.namedLocks.findOwner(name);
    }

    private void beginIrreversibleEffect() {
        control.requireWorker();
        irreversible = true;
    }
}
