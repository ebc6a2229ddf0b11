package io.quorate.base;

import org.jspecify.annotations.Nullable;

/**
 * Lets background work limit the memory for rows, whose size only the code that reads or converts them learns. That code
 * calls {@link #reserveRow} before it allocates, which does nothing on a thread without a {@link Scope}.
 */
public final class RowMemory {
    /** Rows up to this size need no reservation. */
    public static final int UNRESERVED_ROW_BYTES = 64 << 10;
    /** The most copies of a row that a task holds while it reads, converts and writes it. */
    public static final int COPY_COUNT = 10;

    private static final ThreadLocal<@Nullable Account> ACCOUNTS = new ThreadLocal<>();

    @FunctionalInterface
    public interface Account {
        /** Returns once the thread may process a row of {@code rowBytes}, or throws {@link RefusedException}. */
        void reserveRow(long rowBytes);
    }

    @FunctionalInterface
    public interface Scope extends AutoCloseable {
        @Override
        void close();
    }

    /** The work cannot continue in this process. Unlike an error of the row, it says nothing about other nodes. */
    public static final class RefusedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        public RefusedException(String message) {
            super(message);
        }
    }

    /** Apply opens one for each row, and in a node a capturing lambda costs a native call (journal/apply-cost.md). */
    private record NestedScope(@Nullable Account outer) implements Scope {
        @Override
        public void close() {
            ACCOUNTS.set(outer);
        }
    }

    private RowMemory() {}

    /** Passes the reservations of the calling thread to {@code account}. The same thread must close the scope. */
    public static Scope openScope(Account account) {
        Account outer = ACCOUNTS.get();
        ACCOUNTS.set(account);
        return new NestedScope(outer);
    }

    /** Like {@link #openScope}, but an open scope stays in effect. */
    public static Scope openDefaultScope(Account account) {
        return ACCOUNTS.get() == null ? openScope(account) : () -> {};
    }

    /** May block, and throw {@link RefusedException} or {@link java.util.concurrent.CancellationException}. */
    public static void reserveRow(long rowBytes) {
        if (rowBytes > UNRESERVED_ROW_BYTES) {
            Account account = ACCOUNTS.get();
            if (account != null) {
                account.reserveRow(rowBytes);
            }
        }
    }
}
