package io.quorate.importer.source;

import com.github.shyiko.mysql.binlog.GtidSet;
import io.quorate.base.OperationException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The evidence that nothing has committed on the source since one moment, and that nothing can. A method that finds
 * otherwise throws a refusal with the reason. Confined to the thread of its connection, which a restart of the source ends.
 */
public final class WriteFence {
    private static final int REPLICA_IO_RUNNING_COLUMN = 10;
    private static final int REPLICA_SQL_RUNNING_COLUMN = 11;
    private static final int RETRIEVED_GTIDS_COLUMN = 51;
    /** The values of {@code variables_info.VARIABLE_SOURCE} for an option file or the command line. */
    private static final Set<String> STARTUP_ORIGINS =
            Set.of("GLOBAL", "SERVER", "EXPLICIT", "EXTRA", "USER", "COMMAND_LINE");

    /** {@code setTime} changes with each assignment, and so shows a period in which the source was writable. */
    private record ReadOnlySetting(String origin, String setTime) {}

    private final SourceConnection connection;
    private final boolean allowsUnpersisted;
    private final ReadOnlySetting setting;
    private final GtidSet finalGtids;

    /** With {@code allowsUnpersisted}, {@code super_read_only} may end at the next restart of the source. */
    public WriteFence(SourceConnection connection, List<SourceTable> tables, boolean allowsUnpersisted) {
        this.connection = connection;
        this.allowsUnpersisted = allowsUnpersisted;
        setting = readSetting();
        checkRestartAndReplication();
        // Under super_read_only no write starts, but MySQL accepts XA PREPARE and XA COMMIT of one that has started.
        // Such
        // a transaction keeps its metadata locks, also after its session has ended or the server has restarted.
        if (!tables.isEmpty() && !connection.tryLockTables(tables, SourceConnection.LockMode.READ)) {
            throw createRefusal("a transaction on the source has written to the tables and has not ended; commit or"
                    + " roll back those that XA RECOVER lists, and end the sessions in information_schema.INNODB_TRX");
        }
        connection.unlockTables();
        finalGtids = connection.readExecutedGtids();
    }

    /** Returns a set with every transaction that has changed the tables. */
    public GtidSet getFinalGtids() {
        return finalGtids;
    }

    /** Checks that the source has been read-only without interruption. */
    public void checkReadOnly() {
        if (!readSetting().equals(setting)) {
            throw createRefusal("super_read_only of the source was set again, so it may have been writable meanwhile");
        }
    }

    /** Checks every condition again. */
    public void checkUnchanged() {
        checkRestartAndReplication();
        if (!connection.readExecutedGtids().isContainedWithin(finalGtids)) {
            throw createRefusal("the source still commits transactions");
        }
        checkReadOnly();
    }

    public static OperationException createRefusal(String reason) {
        return OperationException.ofRefusal("cannot complete the import: " + reason);
    }

    /** Returns a warning unless a setting shows that the source has read an option file, and so reads its persisted values too. */
    static Optional<String> findRestartWarning(SourceConnection connection) {
        boolean hasReadFile = !connection.queryRows("""
                SELECT 1 FROM performance_schema.variables_info
                WHERE VARIABLE_SOURCE IN ('GLOBAL', 'SERVER', 'EXPLICIT', 'EXTRA', 'USER', 'PERSISTED') LIMIT 1""").isEmpty();
        return hasReadFile
                ? Optional.empty()
                : Optional.of(
                        "the source has no setting from an option file. If it runs with --no-defaults, it ignores"
                                + " SET PERSIST and takes writes after a restart; add --super-read-only to its command before the completion");
    }

    private ReadOnlySetting readSetting() {
        List<List<String>> rows = connection.queryRows("""
                SELECT VARIABLE_SOURCE, SET_TIME FROM performance_schema.variables_info
                WHERE VARIABLE_NAME = 'super_read_only' AND @@GLOBAL.super_read_only""");
        if (rows.isEmpty()) {
            throw createRefusal(
                    "the source is not read-only: super_read_only=OFF; run SET PERSIST super_read_only = ON there");
        }
        return new ReadOnlySetting(rows.getFirst().get(0), rows.getFirst().get(1));
    }

    private void checkRestartAndReplication() {
        findReplication()
                .or(this::findGroupReplication)
                .or(this::findWritableRestart)
                .ifPresent(reason -> {
                    throw createRefusal(reason);
                });
    }

    private Optional<String> findWritableRestart() {
        if (allowsUnpersisted || isReadOnlyAfterRestart()) {
            return Optional.empty();
        }
        return Optional.of("the source takes writes again after its next restart; run"
                + " SET PERSIST read_only = ON, super_read_only = ON there, or pass --allow-unpersisted-read-only");
    }

    /** A persisted value overrides the options, and {@code read_only=OFF} turns {@code super_read_only} off. */
    private boolean isReadOnlyAfterRestart() {
        List<List<String>> persisted = connection.queryRows("""
                SELECT VARIABLE_NAME, VARIABLE_VALUE FROM performance_schema.persisted_variables
                WHERE VARIABLE_NAME IN ('read_only', 'super_read_only') AND @@GLOBAL.persisted_globals_load""");
        return persisted.stream().allMatch(row -> row.get(1).equals("ON"))
                && (persisted.contains(List.of("super_read_only", "ON")) || STARTUP_ORIGINS.contains(setting.origin));
    }

    private Optional<String> findReplication() {
        return connection.queryRows("SHOW REPLICA STATUS").stream()
                .flatMap(channel -> findReplication(channel).stream())
                .findFirst();
    }

    private Optional<String> findReplication(List<String> channel) {
        if (!channel.get(REPLICA_IO_RUNNING_COLUMN).equals("No")
                || !channel.get(REPLICA_SQL_RUNNING_COLUMN).equals("No")) {
            return Optional.of(
                    "the source is a running replica; make its primary read-only, let it catch up, and run STOP REPLICA");
        }
        return findUnappliedGtids(channel.get(RETRIEVED_GTIDS_COLUMN));
    }

    /** SHOW REPLICA STATUS omits the channels of Group Replication. */
    private Optional<String> findGroupReplication() {
        if (connection.queryRows("""
                SELECT 1 FROM performance_schema.global_variables
                WHERE VARIABLE_NAME = 'group_replication_group_name' AND VARIABLE_VALUE <> ''""").isEmpty()) {
            return Optional.empty();
        }
        List<List<String>> channels = connection.queryRows("""
                SELECT RECEIVED_TRANSACTION_SET FROM performance_schema.replication_connection_status
                WHERE CHANNEL_NAME = 'group_replication_applier'""");
        boolean isMember = !connection.queryRows("""
                SELECT 1 FROM performance_schema.replication_group_members
                WHERE MEMBER_ID = @@server_uuid AND MEMBER_STATE <> 'OFFLINE'""").isEmpty();
        return isMember
                ? Optional.of("the source is a member of a replication group; make the group's primary read-only,"
                        + " let the source catch up, and run STOP GROUP_REPLICATION on the source")
                : channels.stream()
                        .flatMap(channel -> findUnappliedGtids(channel.getFirst()).stream())
                        .findFirst();
    }

    private Optional<String> findUnappliedGtids(String receivedGtids) {
        return Optional.of(connection.subtractGtids(
                        receivedGtids, connection.readExecutedGtids().toString()))
                .filter(gtids -> !gtids.isEmpty())
                .map(gtids -> "the source has received transactions that it has not applied: gtids=" + gtids
                        + "; start its replication, let it catch up, and stop it again");
    }
}
