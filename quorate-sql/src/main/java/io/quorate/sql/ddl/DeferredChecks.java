package io.quorate.sql.ddl;

import io.quorate.base.SqlException;
import org.jspecify.annotations.Nullable;

/** Keeps the first error of the parser's checks that MySQL makes after its parser, and so after the implicit commit. */
final class DeferredChecks {
    private @Nullable SqlException firstError;

    /** Returns whether {@code check} has passed. */
    boolean runCheck(Runnable check) {
        try {
            check.run();
            return true;
        } catch (SqlException e) {
            firstError = firstError == null ? e : firstError;
            return false;
        }
    }

    boolean hasError() {
        return firstError != null;
    }

    void throwFirstError() {
        if (firstError != null) {
            throw firstError;
        }
    }
}
