package io.quorate.node.check;

import io.quorate.cluster.admin.check.Finding;
import io.quorate.cluster.admin.check.ScanPosition;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The findings that wait for an operator. Immutable and free of I/O. */
record OpenFindings(List<Finding> findings) {
    private static final int MAX_FINDING_COUNT = 100;

    /** At the limit, only a finding that protects another node is added. */
    OpenFindings addFinding(Finding finding) {
        List<Finding> others = removeFindings(finding::isSameCondition).findings;
        boolean fits = others.size() < MAX_FINDING_COUNT
                || (isProtecting(finding) && !finding.nodes().stream().allMatch(this::isProtected));
        return finding.needsOperator() && fits
                ? new OpenFindings(
                        Stream.concat(others.stream(), Stream.of(finding)).toList())
                : this;
    }

    /** Removes the findings that a whole scan, which ended at {@code position} and included their nodes, did not repeat. */
    OpenFindings removeResolved(ScanPosition position) {
        return removeFindings(finding -> isResolved(finding, position));
    }

    /** Like {@link #removeResolved}, after a scan that could not find an index mismatch. */
    OpenFindings removeResolvedDifferences(ScanPosition position) {
        return removeFindings(
                finding -> finding.kind() != Finding.Kind.INDEX_MISMATCH && isResolved(finding, position));
    }

    private static boolean isResolved(Finding finding, ScanPosition position) {
        return finding.keyspaceId() == position.keyspaceId()
                && finding.logIndex() <= position.firstLogIndex()
                && Collections.disjoint(finding.nodes(), position.missedNodes());
    }

    /** Moves the protecting findings of a rewritten table to its new keyspaces, and omits the other ones without a keyspace. */
    OpenFindings mapToIndexes(Map<Long, CheckedIndex> indexes) {
        return new OpenFindings(findings.stream()
                .flatMap(finding -> indexes.containsKey(finding.keyspaceId())
                        ? Stream.of(finding)
                        : indexes.values().stream()
                                .filter(index -> isProtecting(finding) && isRewrittenIndex(finding, index))
                                .map(index -> finding.withKeyspaceId(index.keyspaceId())))
                .toList());
    }

    private static boolean isRewrittenIndex(Finding finding, CheckedIndex index) {
        boolean isSameTable = finding.tableId() == 0
                ? finding.table().equals(index.tableName())
                : finding.tableId() == index.tableId();
        // A rewrite can replace the primary key with one of another name.
        boolean isPrimaryKey =
                finding.kind() == Finding.Kind.EXTRA_ROWS || finding.index().equals("PRIMARY");
        return isSameTable
                && (isPrimaryKey ? index.isPrimaryKey() : finding.index().equals(index.indexName()));
    }

    OpenFindings removeFindings(Predicate<Finding> condition) {
        return new OpenFindings(findings.stream().filter(condition.negate()).toList());
    }

    boolean hasIndexMismatch(long keyspaceId) {
        return findings.stream()
                .anyMatch(
                        finding -> finding.keyspaceId() == keyspaceId && finding.kind() == Finding.Kind.INDEX_MISMATCH);
    }

    Optional<Finding> findNoMajority() {
        return findings.stream()
                .filter(finding -> finding.kind() == Finding.Kind.NO_MAJORITY)
                .findFirst();
    }

    boolean hasNoMajority(long keyspaceId) {
        return findings.stream()
                .anyMatch(finding -> finding.keyspaceId() == keyspaceId && finding.kind() == Finding.Kind.NO_MAJORITY);
    }

    /** Returns whether {@code node} may hold the only copy of some rows, so that its tables must not be replaced. */
    boolean isProtected(String node) {
        return findings.stream()
                .anyMatch(finding -> isProtecting(finding) && finding.nodes().contains(node));
    }

    static boolean isProtecting(Finding finding) {
        return finding.kind() == Finding.Kind.EXTRA_ROWS || finding.kind() == Finding.Kind.NO_MAJORITY;
    }
}
