package io.quorate.replication.simulation;

import io.quorate.replication.EntryKind;
import io.quorate.replication.LogEntry;
import io.quorate.replication.NodeId;
import io.quorate.replication.RoleState;
import io.quorate.store.payload.WriteEntryBuilder.TableHeader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks the promises against the group's one committed history, at every step that a client could observe. */
final class SafetyChecker {
    /** {@code commitEpoch} is the epoch of the node that first reported the entry as committed. */
    private record CommittedEntry(LogEntry entry, long commitEpoch, long digest) {}

    /** Counts what the run has exercised. */
    final Map<String, Long> coverage = new HashMap<>();

    private final List<CommittedEntry> history = new ArrayList<>();
    private final Set<Long> startedEpochs = new HashSet<>();
    private final Map<NodeId, Tables> lastShownTables = new HashMap<>();
    private final Map<TableHeader, Long> writeIndexes = new HashMap<>();
    private final Map<TableHeader, Boolean> effects = new HashMap<>();
    private long visibleIndex;

    static void require(boolean condition, String violation, Object detail) {
        if (!condition) {
            throw new AssertionError(violation + ": " + detail);
        }
    }

    void countEvent(String name) {
        coverage.merge(name, 1L, Long::sum);
    }

    long getCommitIndex() {
        return history.size();
    }

    long getVisibleIndex() {
        return visibleIndex;
    }

    long getAcknowledgedCount() {
        return coverage.getOrDefault("acknowledged writes", 0L);
    }

    long getConfirmedReadCount() {
        return coverage.getOrDefault("confirmed reads", 0L);
    }

    int getPromotionCount() {
        return startedEpochs.size();
    }

    void checkCommit(LogImage log, long previousIndex, long commitIndex) {
        require(
                log.getBaseIndex() <= history.size(),
                "P1: a log starts after an uncommitted index",
                log.getBaseIndex());
        require(
                commitIndex <= history.size() || log.getEntry(commitIndex).epoch() == log.state.epoch(),
                "P1: a commit ends at an inherited entry, which a later epoch can replace",
                commitIndex);
        for (long index = Math.max(previousIndex, log.state.base().position().index()) + 1;
                index <= commitIndex;
                index++) {
            LogEntry entry = log.getEntry(index);
            if (index > history.size()) {
                history.add(
                        new CommittedEntry(entry, log.state.epoch(), Tables.extendDigest(getDigest(index - 1), entry)));
                TableHeader write = entry.kind() == EntryKind.DATA ? WriteKind.findHeader(entry.payload()) : null;
                require(
                        write == null || writeIndexes.put(write, index) == null,
                        "P1: a write is committed twice",
                        entry);
            }
            require(isCommitted(entry), "P1: two different entries are committed at one index", entry);
        }
    }

    void checkEpochStart(RoleState state, LogImage log, long appliedIndex) {
        // The log already ends with the first entry of the epoch.
        require(log.getLastIndex() > appliedIndex, "P1: a primary reuses an index that it has applied", state);
        require(startedEpochs.add(state.epoch()), "P2: an epoch started twice", state);
        countEvent("promotions");
        for (long index = log.state.base().position().index() + 1; index <= history.size(); index++) {
            if (getCommitted(index).commitEpoch() < state.epoch()) {
                require(
                        index <= log.getLastIndex() && isCommitted(log.getEntry(index)),
                        "P1: a new primary lacks a committed entry",
                        state);
            }
        }
    }

    void checkTables(Tables tables) {
        require(
                tables.appliedIndex() <= history.size() && tables.digest() == getDigest(tables.appliedIndex()),
                "P1: tables differ from the committed history",
                tables);
    }

    /** Every reply to a write and its apply on every node must agree on whether it {@code takesEffect}. */
    void checkEffect(TableHeader write, boolean takesEffect) {
        require(
                effects.computeIfAbsent(write, _ -> takesEffect) == takesEffect,
                "P1: the reply to a write contradicts its effect",
                write);
    }

    /** {@code readIndex} is the least index at which the client's next statement on that node would read. */
    void checkAcknowledgement(TableHeader write, long readIndex) {
        Long index = writeIndexes.get(write);
        require(index != null, "P1: an acknowledged write is not committed", write);
        checkEffect(write, true);
        require(readIndex >= index, "P2: a statement can miss an acknowledged write", write);
        visibleIndex = Math.max(visibleIndex, index);
        countEvent("acknowledged writes");
    }

    void checkPrimaryRead(long visibleIndexAtArrival, long readIndex) {
        require(
                readIndex >= visibleIndexAtArrival,
                "P2: a read on a primary misses an earlier write",
                visibleIndexAtArrival);
        countEvent("confirmed reads");
    }

    void checkReplicaRead(NodeId node, Tables tables) {
        Tables previous = lastShownTables.put(node, tables);
        require(
                previous == null || tables.appliedIndex() >= previous.appliedIndex(),
                "P3: a node shows older data than before",
                node);
        visibleIndex = Math.max(visibleIndex, tables.appliedIndex());
    }

    private boolean isCommitted(LogEntry entry) {
        LogEntry committed = getCommitted(entry.index()).entry();
        return committed.epoch() == entry.epoch() && Arrays.equals(committed.payload(), entry.payload());
    }

    private long getDigest(long index) {
        return index == 0 ? 0 : getCommitted(index).digest();
    }

    private CommittedEntry getCommitted(long index) {
        return history.get((int) index - 1);
    }
}
