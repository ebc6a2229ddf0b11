package io.quorate.cluster.placement;

import io.quorate.cluster.admin.AdminClient;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.NodeApi;
import java.time.Duration;

/** A planned switchover of {@code group}. */
public record PrimaryMove(String group, GroupMember source, GroupMember target) {
    /** Refused if {@code source} is no longer the primary, so a move planned on an outdated view changes nothing. */
    public NodeApi.PromotionResult execute(AdminClient client, Duration timeout) {
        return client.call(
                source.httpAddress(),
                NodeApi.SWITCHOVER,
                new NodeApi.SwitchoverRequest(source.id(), target.id(), timeout.toMillis()),
                timeout);
    }
}
