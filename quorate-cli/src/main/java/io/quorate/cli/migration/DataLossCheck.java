package io.quorate.cli.migration;

import io.quorate.base.OperationException;
import io.quorate.cli.common.GroupResults;
import io.quorate.cli.common.SqlLossClassifier;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.cluster.admin.migration.UncheckedLossGuard;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Runs an {@link UncheckedLossGuard} in each group of a command, so that a rollout is refused before any group changes.
 * The coordinator checks a group that does not answer before it starts it.
 */
record DataLossCheck(ClusterClient client, List<GroupConfig> groups, Duration timeout) {
    /** Short, because a rollout also starts while a group does not answer. */
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

    void checkGroups(Consumer<UncheckedLossGuard> check) {
        GroupResults<Optional<OperationException>> refusals = GroupResults.callGroups(groups, group -> {
            try {
                check.accept(createGuard(group));
                return Optional.<OperationException>empty();
            } catch (OperationException e) {
                if (e.getKind() != OperationException.Kind.REFUSED) {
                    throw e;
                }
                return Optional.of(e);
            }
        });
        if (groups.size() == 1) {
            refusals.throwIfAllFailed();
        }
        for (Optional<OperationException> refusal : refusals.results().values()) {
            if (refusal.isPresent()) {
                throw refusal.get();
            }
        }
    }

    private UncheckedLossGuard createGuard(GroupConfig group) {
        Duration callTimeout = groups.size() == 1 ? timeout : PROBE_TIMEOUT;
        UncheckedLossGuard.Primary primary = new UncheckedLossGuard.Primary() {
            @Override
            public <Q, R> R call(Endpoint<Q, R> endpoint, Q request) {
                return client.callPrimary(group, endpoint, request, callTimeout);
            }
        };
        return new UncheckedLossGuard(primary, new SqlLossClassifier());
    }
}
