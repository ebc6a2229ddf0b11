package io.quorate.store.check;

import java.util.Set;

/**
 * The outcome of a {@link TableAudit}.
 *
 * @param keyspaceIds those of all indexes of the table
 * @param suspectBuckets the hash buckets in which the rows and the index entries disagree
 */
public record AuditResult(Set<Long> keyspaceIds, Set<Integer> suspectBuckets) {}
