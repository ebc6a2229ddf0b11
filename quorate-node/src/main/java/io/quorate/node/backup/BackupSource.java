package io.quorate.node.backup;

import io.quorate.cluster.admin.GroupMember;
import java.time.Instant;

/**
 * The node to copy.
 *
 * @param minimumIndex covers every write that was acknowledged before the selection, unless the group had no primary
 * @param selectionTime a time before {@code minimumIndex} was read
 * @param confirmed whether a consistency check has found all of the node's data equal to a majority's
 */
record BackupSource(GroupMember member, long minimumIndex, Instant selectionTime, boolean confirmed) {}
