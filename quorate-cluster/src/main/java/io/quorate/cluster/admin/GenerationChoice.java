package io.quorate.cluster.admin;

import static io.quorate.cluster.admin.NodeStatus.computeEpochRange;
import static java.util.Objects.requireNonNull;

import io.quorate.base.Majority;
import io.quorate.cluster.GenerationId;
import io.quorate.cluster.GroupConfig;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which of the generations that share a group's name is the current one. Nodes, routers and commands all decide it
 * here: the generation with the highest number in any cluster file, and without one the only generation that has not
 * been replaced.
 *
 * @param groupId the current generation, or null if there is no data or the reports do not decide
 * @param namedGeneration the entry of a cluster file that has decided, if any
 * @param problem why none of the reported data may be used, and the remedy
 */
public record GenerationChoice(
        @Nullable String groupId,
        @Nullable GenerationId namedGeneration,
        @Nullable String problem) {
    /** The nodes that hold the data of one group id, with the newest epoch range and membership among them. */
    private record Holders(String groupId, Set<String> nodeIds, long epochRange, Set<String> memberIds) {
        static Holders fromReports(List<GenerationReport> reports) {
            GenerationReport newest = reports.stream()
                    .max(Comparator.comparingLong(GenerationReport::epoch))
                    .orElseThrow();
            return new Holders(
                    requireNonNull(newest.groupId()),
                    reports.stream().map(GenerationReport::nodeId).collect(Collectors.toSet()),
                    computeEpochRange(newest.epoch()),
                    newest.memberIds());
        }

        /**
         * Returns whether {@code other} cannot continue beside this generation: it is the original group, it retires
         * when it reaches its member with this data, or it has lost a majority of its members to this generation.
         */
        boolean replacesGeneration(Holders other) {
            long takenCount = nodeIds.stream().filter(other.memberIds::contains).count();
            return epochRange == other.epochRange
                    ? !equals(other) && Majority.isReached(takenCount, other.memberIds.size())
                    : epochRange > other.epochRange && (other.epochRange == 0 || takenCount > 0);
        }

        @Override
        public String toString() {
            return "group_id=%s on nodes=%s"
                    .formatted(groupId, nodeIds.stream().sorted().toList());
        }
    }

    /** Decides from {@code reports}, which has at most one report of each node of {@code group}. */
    public static GenerationChoice select(GroupConfig group, Collection<GenerationReport> reports) {
        List<Holders> visible = reports.stream()
                .filter(GenerationReport::hasData)
                .collect(Collectors.groupingBy(
                        report -> requireNonNull(report.groupId()), TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(Holders::fromReports)
                .toList();
        List<GenerationId> namedIds = listNamedGenerations(group, reports);
        long highestNumber =
                namedIds.stream().mapToLong(GenerationId::number).max().orElse(0);
        List<GenerationId> newestIds =
                namedIds.stream().filter(id -> id.number() == highestNumber).toList();
        if (newestIds.size() == 1 || newestIds.stream().anyMatch(id -> id.equals(group.generation()))) {
            return followNamedGeneration(group, newestIds.getFirst(), visible, reports);
        }
        List<Holders> candidates = visible.stream()
                .filter(holders -> visible.stream().noneMatch(other -> other.replacesGeneration(holders)))
                .toList();
        if (newestIds.isEmpty() && (visible.isEmpty() || candidates.size() == 1)) {
            return new GenerationChoice(
                    visible.isEmpty() ? null : candidates.getFirst().groupId(), null, null);
        }
        return new GenerationChoice(null, null, describeConflict(group, visible.toString(), highestNumber));
    }

    /** Returns the distinct generations that the file of {@code group} and the files of the nodes name, in that order. */
    public static List<GenerationId> listNamedGenerations(GroupConfig group, Collection<GenerationReport> reports) {
        return Stream.concat(
                        Stream.ofNullable(group.generation()), reports.stream().map(GenerationReport::namedGeneration))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    /** Returns the sorted ids of the nodes whose cluster files name {@code generation}. */
    public static List<String> listNodesNamingGeneration(
            GenerationId generation, Collection<GenerationReport> reports) {
        return reports.stream()
                .filter(report -> generation.equals(report.namedGeneration()))
                .map(GenerationReport::nodeId)
                .sorted()
                .toList();
    }

    /** Returns the message for {@code generations}, of which no cluster file with {@code highestNumber} singles out one. */
    public static String describeConflict(GroupConfig group, String generations, long highestNumber) {
        return ("group %s has several generations, and the cluster file does not decide between them: %s; "
                        + "set 'generation: %d-GROUP_ID' under the group for the data to keep, and copy the file to every host")
                .formatted(group.name(), generations, highestNumber + 1);
    }

    private static GenerationChoice followNamedGeneration(
            GroupConfig group, GenerationId named, List<Holders> visible, Collection<GenerationReport> reports) {
        boolean isMissing = !visible.isEmpty()
                && visible.stream().noneMatch(holders -> holders.groupId().equals(named.groupId()));
        String problem =
                ("the cluster file%s names generation=%s of group %s, but the reachable data is %s; start the nodes "
                                + "of that generation, copy the current cluster file to this host, or run 'quorate group recover'")
                        .formatted(named.equals(group.generation()) ? "" : " of a node", named, group.name(), visible);
        String origin = named.equals(group.generation())
                ? ""
                : "; if that generation is wrong, correct the file of nodes="
                        + listNodesNamingGeneration(named, reports);
        return new GenerationChoice(named.groupId(), named, isMissing ? problem + origin : null);
    }

    /** Returns whether a node that reports {@code reportedGroupId} holds data that must not be used. */
    public boolean excludesGroupId(@Nullable String reportedGroupId) {
        return reportedGroupId != null && (groupId == null ? problem != null : !groupId.equals(reportedGroupId));
    }
}
