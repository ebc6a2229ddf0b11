package io.quorate.replication;

/** The result of an operator's request, with a sentence for the operator. */
public record OperationResult(Outcome outcome, String detail) {
    /** Whether the request took effect. */
    public enum Outcome {
        COMPLETED,
        /** The requested state already held. */
        UNNECESSARY,
        /** Nothing was changed. */
        REFUSED,
        /** The request was started and may still take effect. */
        UNKNOWN
    }
}
