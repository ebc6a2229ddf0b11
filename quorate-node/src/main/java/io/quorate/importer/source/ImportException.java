package io.quorate.importer.source;

/** A condition that stops an import until an operator acts. The message can contain values of rows. */
public final class ImportException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ImportException(String message) {
        super(message);
    }

    public ImportException(String message, Throwable cause) {
        super(message, cause);
    }
}
