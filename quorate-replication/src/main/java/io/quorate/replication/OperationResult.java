package io.quorate.replication;

/** The result of an operator's request, with a sentence for the operator. */
public record OperationResult(Outcome outcome, String detail) {
    public static OperationResult ofCompletion(String detail) {
        return new OperationResult(Outcome.COMPLETED, detail);
    }

    public static OperationResult ofNoChange(String detail) {
        return new OperationResult(Outcome.UNNECESSARY, detail);
    }

    public static OperationResult ofRefusal(String detail) {
        return new OperationResult(Outcome.REFUSED, detail);
    }

    public static OperationResult ofUnknownOutcome(String detail) {
        return new OperationResult(Outcome.UNKNOWN, detail);
    }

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
