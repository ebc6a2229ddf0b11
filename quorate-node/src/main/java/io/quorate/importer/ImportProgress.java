package io.quorate.importer;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.quorate.cluster.admin.importer.ImportStatus.State;
import io.quorate.importer.source.SourceSchema;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What an import has done. It commits with the rows that it describes.
 *
 * @param state never {@link State#FAILED}, so that a failed import can resume
 * @param snapshots the GTID set at which each table without a key was copied
 * @param historyId identifies the server and its history in the last run, and is only compared. Release 0.2.0 stores
 *     just the {@code server_uuid}, and earlier ones nothing.
 */
record ImportProgress(
        State state,
        @Nullable String error,
        Position position,
        Scan copy,
        Map<String, String> snapshots,
        Verification verification,

        @JsonProperty("server_uuid") @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
        String historyId) {
    /** The applied transactions, and the number of applied changes of each large one that is unfinished. */
    record Position(String gtids, Map<String, Long> partialChangeCounts) {}

    /** A pass over the tables has finished those before {@code tableIndex}, and that one up to the encoded key values. */
    record Scan(int tableIndex, byte @Nullable [] lastKeyValues, long rowCount) {
        static final Scan START = new Scan(0, null, 0);

        Scan addRows(long addedCount) {
            return new Scan(tableIndex, lastKeyValues, rowCount + addedCount);
        }
    }

    /** The rows that the transactions in {@code gtids} changed are compared, but for {@code changedKeylessTables}. That stored list also has the tables of uncertain cascades. */
    record Verification(Scan scan, String gtids, List<String> changedKeylessTables) {}

    static ImportProgress startAt(String gtids) {
        return new ImportProgress(
                State.COPYING,
                null,
                new Position(gtids, Map.of()),
                Scan.START,
                Map.of(),
                new Verification(Scan.START, gtids, List.of()),
                null);
    }

    /** Returns whether changed rows are compared with the source. */
    boolean checksChanges() {
        return state == State.VERIFYING || state == State.FOLLOWING;
    }

    /** Returns whether the tables, which are otherwise complete, have a part of a large transaction. */
    boolean hasPartialTransaction() {
        return checksChanges() && !position.partialChangeCounts.isEmpty();
    }

    /** Returns the pass of the current state. */
    Scan getScan() {
        return checksChanges() ? verification.scan : copy;
    }

    long estimateRowCount(SourceSchema schema) {
        return state == State.COPYING ? Math.max(copy.rowCount, schema.estimateRowCount()) : copy.rowCount;
    }

    /** The row count is an estimate, so a pass that has reached it is not finished. */
    double computeScanFraction(SourceSchema schema) {
        return Math.min(0.99, (double) getScan().rowCount / Math.max(1, estimateRowCount(schema)));
    }

    ImportProgress withScan(Scan scan) {
        return checksChanges()
                ? withVerification(new Verification(scan, verification.gtids, verification.changedKeylessTables))
                : new ImportProgress(state, error, position, scan, snapshots, verification, historyId);
    }

    ImportProgress withState(State newState) {
        return new ImportProgress(newState, error, position, copy, snapshots, verification, historyId);
    }

    ImportProgress withError(@Nullable String newError) {
        return new ImportProgress(state, newError, position, copy, snapshots, verification, historyId);
    }

    ImportProgress withPosition(Position newPosition) {
        return new ImportProgress(state, error, newPosition, copy, snapshots, verification, historyId);
    }

    ImportProgress withSnapshot(String table, String gtids) {
        Map<String, String> newSnapshots = new TreeMap<>(snapshots);
        newSnapshots.put(table, gtids);
        return new ImportProgress(state, error, position, copy, newSnapshots, verification, historyId);
    }

    ImportProgress withCheckedChanges(String gtids, Collection<String> keylessTables) {
        Set<String> changedTables = new TreeSet<>(verification.changedKeylessTables);
        changedTables.addAll(keylessTables);
        return withVerification(new Verification(verification.scan, gtids, List.copyOf(changedTables)));
    }

    ImportProgress startVerification() {
        return withState(State.VERIFYING).withVerification(new Verification(Scan.START, position.gtids, List.of()));
    }

    /** Restarts the verification if it compared another history, whose rows can differ at the same GTIDs. */
    ImportProgress withHistory(String newHistoryId) {
        ImportProgress changed =
                new ImportProgress(state, error, position, copy, snapshots, verification, newHistoryId);
        return checksChanges() && !newHistoryId.equals(historyId) ? changed.startVerification() : changed;
    }

    private ImportProgress withVerification(Verification newVerification) {
        return new ImportProgress(state, error, position, copy, snapshots, newVerification, historyId);
    }
}
