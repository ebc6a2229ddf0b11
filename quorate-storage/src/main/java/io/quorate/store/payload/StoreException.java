package io.quorate.store.payload;

import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** A storage failure. On the apply thread it is fatal, because the state no longer matches the applied index. */
public final class StoreException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** RocksDB gives failed reads and failed writes one status code. Only its message has the operation and the errno. */
    private static final Pattern READ_ERROR_MESSAGE = Pattern.compile(
            "(?i:while (pread|reading|prefetching|open.* read)).*: (Input/output error|Bad message|Structure needs cleaning)");

    public StoreException(String message) {
        super(message);
    }

    public StoreException(String message, Throwable cause) {
        super(message + ": " + cause.getMessage(), cause);
    }

    /** Returns a cause for which {@link #isDamage} holds. */
    public static RocksDBException createCorruption(String problem) {
        return new RocksDBException(problem, new Status(Status.Code.Corruption, Status.SubCode.None, problem));
    }

    /** Returns whether files are corrupt, unreadable or missing, as opposed to unwritable, forbidden or of a newer format. */
    public boolean isDamage() {
        return getCause() instanceof RocksDBException cause
                && cause.getStatus() != null
                && (cause.getStatus().getCode() == Status.Code.Corruption
                        || String.valueOf(cause.getMessage()).contains("No such file or directory")
                        || isReadError());
    }

    /** Returns whether the disk failed a read. Unlike other damage, that may pass. */
    public boolean isReadError() {
        return getCause() instanceof RocksDBException cause
                && READ_ERROR_MESSAGE
                        .matcher(String.valueOf(cause.getMessage()))
                        .find();
    }
}
