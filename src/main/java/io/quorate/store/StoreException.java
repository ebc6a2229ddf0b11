package io.quorate.store;

import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** A storage failure. On the apply thread it is fatal, because the state no longer matches the applied index. */
public final class StoreException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public StoreException(String message) {
        super(message);
    }

    public StoreException(String message, Throwable cause) {
        super(message + ": " + cause.getMessage(), cause);
    }

    /** Returns a cause for which {@link #isDamage} holds. */
    static RocksDBException createCorruption(String problem) {
        return new RocksDBException(problem, new Status(Status.Code.Corruption, Status.SubCode.None, problem));
    }

    /** Returns whether files are corrupt or missing, as opposed to inaccessible or of a newer format. */
    public boolean isDamage() {
        return getCause() instanceof RocksDBException cause
                && cause.getStatus() != null
                && (cause.getStatus().getCode() == Status.Code.Corruption
                        || String.valueOf(cause.getMessage()).contains("No such file or directory"));
    }
}
