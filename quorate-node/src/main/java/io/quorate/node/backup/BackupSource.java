package io.quorate.node.backup;

import io.quorate.cluster.admin.GroupMember;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The node to copy.
 *
 * @param minimumIndex covers every write that was acknowledged before the selection, unless the group had no primary
 * @param selectionTime a time before {@code minimumIndex} was read
 * @param confirmed whether a consistency check has found the compared data of the node equal to a majority's
 * @param generationId the source's {@code CheckApi.Generation} at the selection, if only a part was compared
 */
record BackupSource(
        GroupMember member,
        long minimumIndex,
        Instant selectionTime,
        boolean confirmed,
        @Nullable String generationId) {}
