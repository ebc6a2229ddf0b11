package io.quorate.store;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import java.util.Map;
import java.util.function.BiPredicate;

/** The databases of unfinished imports, which clients may read but not change. Thread-safe. */
public final class ImportTargets {
    private volatile Map<String, String> importIdsByDatabase = Map.of();

    /** No view from this applied index on has a part of a source transaction. */
    private volatile long firstWholeIndex;

    private volatile BiPredicate<String, ReadView> partialTransactionTest = (_, _) -> false;

    /** {@code test} reads from a view whether it has a part of a source transaction in a database. */
    public void setPartialTransactionTest(BiPredicate<String, ReadView> test) {
        partialTransactionTest = test;
    }

    /** Records the state of all imports at {@code index}, before a view can have it. Call it on the apply thread. */
    public void recordPartialTransactions(long index, boolean exists) {
        if (exists || firstWholeIndex == Long.MAX_VALUE) {
            firstWholeIndex = exists ? Long.MAX_VALUE : index;
        }
    }

    /** Returns false if {@link #hasPartialTransaction} is false for every view at {@code appliedIndex}. */
    public boolean mayHavePartialTransaction(long appliedIndex) {
        return appliedIndex < firstWholeIndex;
    }

    /** Returns whether {@code view} has only some of the changes that a source transaction made to {@code database}. */
    public boolean hasPartialTransaction(String database, ReadView view) {
        return mayHavePartialTransaction(view.getAppliedIndex()) && partialTransactionTest.test(database, view);
    }

    public void replaceTargets(Map<String, String> idsByDatabase) {
        importIdsByDatabase = Map.copyOf(idsByDatabase);
    }

    public boolean isTarget(String database) {
        return importIdsByDatabase.containsKey(database);
    }

    /** Throws error 1044 if an import writes to {@code database}. */
    public void checkWriteAccess(String database) {
        String id = importIdsByDatabase.get(database);
        if (id != null) {
            throw new SqlException(
                    ErrorCode.DATABASE_ACCESS_DENIED,
                    "Access denied to database '%s': it is read-only until 'quorate import complete %s'"
                            .formatted(database, id));
        }
    }
}
