package io.quorate.base;

import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** An expected failure of an operator's request. The message is complete and is shown without a stack trace. */
public final class OperationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** What the caller can conclude about the operation. */
    public enum Kind {
        FAILED(1, 500),
        /** The request or its input is malformed, or names something that is not in the cluster file. */
        INVALID(2, 400),
        UNAUTHENTICATED(1, 401),
        NOT_FOUND(1, 404),
        /** Nothing was changed. */
        REFUSED(3, 409),
        /** Nothing was changed, and the primary may accept the same request. */
        NOT_PRIMARY(3, 421),
        /** The request was not delivered. */
        UNREACHABLE(3, 503),
        /** The request was submitted and may have taken effect. */
        OUTCOME_UNKNOWN(4, 504);

        private final int exitCode;
        private final int httpStatus;

        Kind(int exitCode, int httpStatus) {
            this.exitCode = exitCode;
            this.httpStatus = httpStatus;
        }

        public int getExitCode() {
            return exitCode;
        }

        public int getHttpStatus() {
            return httpStatus;
        }
    }

    private final Kind kind;

    public OperationException(Kind kind, String message) {
        this(kind, message, null);
    }

    public OperationException(Kind kind, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.kind = kind;
    }

    public static OperationException ofInvalidInput(String message) {
        return new OperationException(Kind.INVALID, message);
    }

    public static OperationException ofRefusal(String message) {
        return new OperationException(Kind.REFUSED, message);
    }

    public static OperationException ofFailure(String message) {
        return new OperationException(Kind.FAILED, message);
    }

    /** Returns a failure whose message is {@code message} followed by a description of {@code cause}. */
    public static OperationException ofFailure(String message, Throwable cause) {
        return new OperationException(Kind.FAILED, message + ": " + describeCause(cause), cause);
    }

    /** Returns the simple class name and message of {@code cause} and of the exceptions that caused it. */
    public static String describeCause(Throwable cause) {
        StringJoiner description = new StringJoiner(", caused by ");
        for (Throwable current = cause; current != null; current = current.getCause()) {
            String name = current.getClass().getSimpleName();
            String message = current.getMessage();
            if (message == null) {
                description.add(name);
            } else if (!description.toString().contains(message)) {
                description.add(name + ": " + message);
            }
        }
        return description.toString();
    }

    public Kind getKind() {
        return kind;
    }

    @Override
    public String getMessage() {
        return Objects.requireNonNull(super.getMessage());
    }
}
