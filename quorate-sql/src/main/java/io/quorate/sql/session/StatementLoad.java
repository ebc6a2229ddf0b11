package io.quorate.sql.session;

import io.quorate.language.runtime.Role;
import io.quorate.language.syntax.Statement;
import io.quorate.sql.overload.AdmissionControl;
import io.quorate.sql.overload.BulkQueue;
import io.quorate.sql.overload.LoadShedder;
import io.quorate.transaction.InternalDatabase;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The part of one statement in the node's {@link AdmissionControl}. Only {@link #releaseBulkPermit} is thread-safe. */
final class StatementLoad {
    private final SqlSession session;
    private final BulkQueue.@Nullable Permit bulkPermit;
    private boolean isAdmitted;

    /** Null if the delay of the statement says nothing about the load. */
    private @Nullable LoadShedder shedder;

    StatementLoad(SqlSession session, long statementBytes) {
        this.session = session;
        bulkPermit = statementBytes > BulkQueue.MAX_SMALL_STATEMENT_BYTES
                ? session.services.admissionControl.getBulkQueue().requestPermit(statementBytes, session.holdsLocks())
                : null;
        isAdmitted = bulkPermit != null;
    }

    /** Returns what must complete before the first attempt, or null. */
    @Nullable
    CompletableFuture<?> findStartCondition() {
        return bulkPermit == null || bulkPermit.getWaitEnd().isDone() ? null : bulkPermit.getWaitEnd();
    }

    /** Throws error 1637 if the statement would begin new work on an overloaded node. Only the first attempt is checked. */
    void admitStatement(Execution execution) {
        if (isAdmitted) {
            return;
        }
        isAdmitted = true;
        Statement statement = execution.getStatement();
        boolean isData = statement instanceof Statement.DataStatement && execution.admission.namesUserTable();
        if (!isData && !(statement instanceof Statement.EndTransaction && session.transactions.holdsRowLocks())) {
            return;
        }
        AdmissionControl control = session.services.admissionControl;
        shedder = session.isInTransaction() || !session.isAutocommit() || execution.admission.takesLocks()
                ? control.getWrites()
                : control.getReads();
        if (isData && mayRefuse() && !shedder.tryAdmit()) {
            throw AdmissionControl.createRefusal();
        }
    }

    private boolean mayRefuse() {
        SessionTransactions transactions = session.transactions;
        return !(session.isInTransaction() && transactions.hasUsedTable())
                && !transactions.hasSnapshot()
                && !session.holdsLocks()
                && !session.options.user().equals(InternalDatabase.OWNER);
    }

    /** Returns whether an administrator reads the node's state, which no queue limit may prevent. */
    static boolean isInspection(Execution execution) {
        Statement statement = execution.getStatement();
        return execution.session.options.role().includes(Role.ADMIN)
                && (statement instanceof Statement.Show
                        || (statement instanceof Statement.Select && execution.admission.namesTable()))
                && !execution.admission.namesUserTable();
    }

    /** Precedes a wait that another session or the client can prolong. */
    void recordWait() {
        shedder = null;
        releaseBulkPermit();
    }

    void releaseBulkPermit() {
        if (bulkPermit != null) {
            bulkPermit.release();
        }
    }

    /** Precedes the reply. An acknowledged write keeps its permit until it is applied. */
    void finishStatement(boolean wasLong, long durationNanos) {
        if (shedder != null && !wasLong) {
            shedder.recordDelay(durationNanos);
        }
        if (bulkPermit != null) {
            var _ = session.services.commitService.getVisibilityBarrier().whenComplete((_, _) -> bulkPermit.release());
        }
    }
}
