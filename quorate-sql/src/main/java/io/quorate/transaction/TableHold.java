package io.quorate.transaction;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Keeps new writes away from a table until it is closed. */
public interface TableHold extends AutoCloseable {
    /** Completes once every earlier writer of the table has been applied, has failed or has been aborted. */
    CompletableFuture<@Nullable Void> getDrained();

    /** Like {@link #getDrained}, but may complete once the entries of those writers precede any later one in the log. */
    default CompletableFuture<@Nullable Void> getSubmitted() {
        return getDrained();
    }

    /** Makes the held table read its AUTO_INCREMENT counter from the store again, after an entry has reset that. */
    default void discardAutoIncrementCounter() {}

    @Override
    void close();
}
