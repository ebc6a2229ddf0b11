package io.quorate.importer.source;

import io.quorate.base.OperationException;
import io.quorate.cluster.admin.importer.SourceOptions;

/** A failed connection or request to the source, after which an import connects again. */
public final class SourceUnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    SourceUnavailableException(SourceOptions source, Throwable cause) {
        super("cannot read from the source " + source + ": " + OperationException.describeCause(cause), cause);
    }

    public SourceUnavailableException(String message) {
        super(message);
    }
}
