package io.quorate.migration.cutover;

import java.util.List;

/** The primary's next step for a running migration. */
public sealed interface Decision {
    record Wait(String reason) implements Decision {}

    /** Ask every voter for a new report that carries {@code round}. */
    record Reconfirm(long round) implements Decision {}

    /** Hold the table's writes, confirm the primary's own readiness, and append the cut-over entry. */
    record CutOver(List<String> leftOutNodes) implements Decision {}

    record Switchover(String target) implements Decision {}

    record Rollback(String reason) implements Decision {}
}
