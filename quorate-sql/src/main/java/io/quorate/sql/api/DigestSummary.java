package io.quorate.sql.api;

import io.quorate.language.parse.StatementDigest;

/** The totals of the statements with one digest on this node. */
public record DigestSummary(
        StatementDigest digest,
        long count,
        long errorCount,
        long totalNanos,
        long maxNanos,
        long sentRowCount,
        long affectedRowCount) {}
