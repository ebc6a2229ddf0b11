package io.quorate.cluster.status;

import io.quorate.base.OperationException;
import io.quorate.base.Parallel;
import io.quorate.cluster.admin.AdminClient;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.GroupEvent;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.NodeApi;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** Merges the event histories of a group's reachable nodes, which differ while the group has no primary or is below version 4. */
public final class EventReader {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    private EventReader() {}

    /** Returns the events of {@code groups}, oldest first. */
    public static List<GroupEvent> readEvents(AdminClient client, List<GroupView> groups) {
        return Parallel.mapAll(groups, group -> readGroupEvents(client, group)).stream()
                .flatMap(Collection::stream)
                .sorted(Comparator.comparing(GroupEvent::time).thenComparingLong(GroupEvent::logIndex))
                .toList();
    }

    private static Collection<GroupEvent> readGroupEvents(AdminClient client, GroupView group) {
        List<GroupView.NodeView> reachable =
                group.nodes().stream().filter(node -> node.status() != null).toList();
        return Parallel.mapAll(reachable, node -> readNodeEvents(client, node.member())).stream()
                .flatMap(List::stream)
                .collect(Collectors.toMap(GroupEvent::getKey, event -> event, GroupEvent::mergeReport))
                .values();
    }

    private static List<GroupEvent> readNodeEvents(AdminClient client, GroupMember member) {
        try {
            return client.call(member.httpAddress(), NodeApi.EVENTS, Empty.INSTANCE, REQUEST_TIMEOUT)
                    .events();
        } catch (OperationException e) {
            return List.of();
        }
    }
}
