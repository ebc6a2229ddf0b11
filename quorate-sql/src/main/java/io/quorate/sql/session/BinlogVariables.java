package io.quorate.sql.session;

import io.quorate.language.runtime.ExecutionControl;
import io.quorate.language.runtime.Role;
import io.quorate.schema.value.GtidSet;
import io.quorate.schema.value.Text;
import io.quorate.sql.api.BinaryLog;
import org.jspecify.annotations.Nullable;

/** The system variables whose values come from the {@link BinaryLog}. */
final class BinlogVariables {
    private BinlogVariables() {}

    /**
     * Returns null if the variable {@code name} has its default. An account that may not read the log sees GTIDs turned
     * off, because mysqldump otherwise takes a global read lock, which that account may not do either.
     */
    static @Nullable Object findValue(
            String name, SqlSession session, ExecutionControl control, StatementRunner runner) {
        BinaryLog.Contents log = session.services.binaryLog.findContents().orElse(null);
        if (log == null) {
            return null;
        }
        return switch (name) {
            case "server_id" -> log.getServerId();
            case "server_uuid" -> Text.of(log.getServerUuid());
            case "binlog_expire_logs_seconds" -> log.getRetention().toSeconds();
            case "log_bin", "gtid_mode", "gtid_executed", "gtid_purged" ->
                session.options.role().includes(Role.REPLICATION)
                        ? readState(name, log, session, control, runner)
                        : null;
            default -> null;
        };
    }

    private static Object readState(
            String name, BinaryLog.Contents log, SqlSession session, ExecutionControl control, StatementRunner runner) {
        return switch (name) {
            case "log_bin" -> 1L;
            case "gtid_mode" -> Text.of("ON");
            default -> {
                control.requireWorker();
                // A deposed primary lacks the transactions that its successor has acknowledged.
                runner.confirmRead();
                GtidSet gtids = name.equals("gtid_purged")
                        ? log.listPurgedGtids()
                        : log.listExecutedGtids(session.getBinlogIndex());
                yield Text.of(gtids.toString());
            }
        };
    }
}
