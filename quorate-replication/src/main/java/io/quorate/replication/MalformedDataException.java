package io.quorate.replication;

/** Thrown when a peer message or a durable record cannot be decoded. */
public final class MalformedDataException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedDataException(String message) {
        super(message);
    }
}
