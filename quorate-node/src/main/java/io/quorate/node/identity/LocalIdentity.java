package io.quorate.node.identity;

import io.quorate.cluster.GenerationId;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.replication.DurableState;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which group's data this node holds, and which generation it was told to use. Thread-safe. */
final class LocalIdentity {
    /**
     * @param name the group to which the data belongs, which is not {@code group} if the node has moved with its data
     * @param group the node's group in the cluster file, with the later generation that this node has started or joined
     */
    record Snapshot(long groupId, String name, GroupConfig group) {
        boolean hasMoved() {
            return !name.equals(group.name());
        }

        @Nullable
        String formatGroupId() {
            return groupId == DurableState.NO_GROUP ? null : NodeStatus.formatGroupId(groupId);
        }

        @Nullable
        GenerationId findGeneration() {
            return hasMoved() ? null : group.generation();
        }

        @Nullable
        String formatGeneration() {
            GenerationId generation = findGeneration();
            return generation == null ? null : generation.toString();
        }
    }

    private final LongSupplier groupIdReader;
    private final LongFunction<@Nullable String> storedNameReader;
    private GroupConfig group;
    private long lastGroupId;
    private @Nullable GenerationId reportedGeneration;
    private @Nullable GenerationId recoveredGeneration;

    LocalIdentity(
            GroupConfig group,
            LongSupplier groupIdReader,
            LongFunction<@Nullable String> storedNameReader,
            @Nullable GenerationId savedGeneration) {
        this.group = group;
        this.groupIdReader = groupIdReader;
        this.storedNameReader = storedNameReader;
        lastGroupId = groupIdReader.getAsLong();
        if (savedGeneration != null && savedGeneration.groupId().equals(NodeStatus.formatGroupId(lastGroupId))) {
            recoveredGeneration = savedGeneration;
        }
    }

    /** Returns the generation that this node has started or joined while the cluster file lacks it. The first needs no record. */
    synchronized @Nullable GenerationId findUnrecordedGeneration() {
        return recoveredGeneration != null && recoveredGeneration.number() > 1 ? recoveredGeneration : null;
    }

    synchronized void setGroup(GroupConfig newGroup) {
        group = newGroup;
    }

    /** Records the newest generation of any node's file, which a recovery from this node must supersede. */
    synchronized void setReportedGeneration(@Nullable GenerationId generation) {
        reportedGeneration = generation;
    }

    synchronized Snapshot getSnapshot() {
        long groupId = groupIdReader.getAsLong();
        if (groupId != lastGroupId && lastGroupId != DurableState.NO_GROUP) {
            // Only a recovery replaces the id. The operator has then chosen this data, before any file can say so.
            recoveredGeneration = GenerationId.createSuccessor(
                    NodeStatus.formatGroupId(groupId),
                    Stream.of(group.generation(), reportedGeneration, recoveredGeneration)
                            .flatMap(Stream::ofNullable));
        } else if (groupId != lastGroupId
                && reportedGeneration != null
                && reportedGeneration.number() > 1
                && reportedGeneration.groupId().equals(NodeStatus.formatGroupId(groupId))) {
            // The node has joined on another node's report, and must not depend on that node.
            recoveredGeneration = reportedGeneration;
        }
        lastGroupId = groupId;
        GenerationId listed = group.generation();
        if (recoveredGeneration != null && listed != null && listed.number() >= recoveredGeneration.number()) {
            recoveredGeneration = null;
        }
        String storedName = storedNameReader.apply(groupId);
        boolean hasOtherName = storedName != null && !storedName.equals(group.name());
        GenerationId named = recoveredGeneration == null || hasOtherName ? listed : recoveredGeneration;
        // A file that names this data under another name renames the group.
        boolean isNamed = named != null && named.groupId().equals(NodeStatus.formatGroupId(groupId));
        return new Snapshot(
                groupId,
                storedName == null || isNamed ? group.name() : storedName,
                new GroupConfig(group.name(), group.nodes(), named));
    }
}
