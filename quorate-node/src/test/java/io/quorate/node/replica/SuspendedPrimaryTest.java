package io.quorate.node.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.commit.CommitService;
import io.quorate.node.eligibility.ConditionFlag;
import io.quorate.node.eligibility.ConditionTracker;
import io.quorate.replication.Membership;
import io.quorate.replication.NodeId;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import io.quorate.replication.protocol.ReplicationProtocol;
import io.quorate.store.GroupVersion;
import io.quorate.store.payload.CheckEntry;
import io.quorate.store.payload.PayloadKind;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A quarantined node that {@code group repair} has promoted, and whose choice is not committed yet. */
class SuspendedPrimaryTest implements InputExecutor {
    private static final long EPOCH = 5;
    private static final NodeId NODE = new NodeId("n1");

    private final ConditionTracker conditions = new ConditionTracker();
    private final List<String> protocolCalls = new ArrayList<>();
    private final List<Runnable> timers = new ArrayList<>();
    private CommitPipeline commits;

    @BeforeEach
    void promoteQuarantinedNode() {
        ReplicationProtocol protocol = (ReplicationProtocol) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ReplicationProtocol.class}, (_, method, _) -> {
                    if (method.getName().equals("getMembership")) {
                        return Membership.EMPTY;
                    }
                    protocolCalls.add(method.getName());
                    return (long) protocolCalls.size();
                });
        ReplicaState state = new ReplicaState(NODE, EPOCH, conditions);
        commits = new CommitPipeline(
                protocol,
                this,
                state,
                null,
                new CommitReplies(null, _ -> {}),
                () -> 0,
                new CommitClock(() -> Instant.EPOCH, () -> GroupVersion.LATEST, () -> 0));
        conditions.updateCondition(condition -> condition
                .withFlags(-1, ConditionFlag.SUSPENSION_OVERRIDDEN.getMask())
                .withQuarantineReason("rows differ"));
        state.publishRoleState(new RoleState(Role.PRIMARY, EPOCH, NODE));
    }

    /** Without the override, the repair has failed, and the node steps down in its next poll. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesEveryRequestOfClients(boolean isOverridden) {
        conditions.setFlag(ConditionFlag.SUSPENSION_OVERRIDDEN, isOverridden);

        assertThat(sendClientRequests())
                .allSatisfy(reply -> assertThat(reply.exceptionNow())
                        .isInstanceOfSatisfying(
                                SqlException.class,
                                error -> assertThat(error.getCode()).isEqualTo(ErrorCode.WRITE_REFUSED))
                        .hasMessageContaining("rows differ"));
        assertThat(protocolCalls).isEmpty();
        assertThatThrownBy(commits::checkAccountsAreCurrent).hasMessageContaining("rows differ");
        assertThat(commits.getUnrestrictedEpoch()).isEqualTo(CommitService.NO_EPOCH);
    }

    @Test
    void logsTheChoiceAndThenServes() {
        var _ = sendRequest(
                callback -> commits.submit(EPOCH, new CheckEntry(CheckEntry.NO_VIEW, new byte[1]).encode(), callback));
        assertThat(protocolCalls).containsExactly("submit");

        conditions.updateCondition(condition -> condition.withQuarantineReason(null));

        assertThat(sendClientRequests()).noneMatch(CompletableFuture::isDone);
        assertThat(protocolCalls).hasSize(5);
        assertThat(commits.getUnrestrictedEpoch()).isEqualTo(EPOCH);
    }

    @Test
    void neverRefusesWriteBetweenTwoThatItAccepts() {
        conditions.updateCondition(condition -> condition.withQuarantineReason(null));
        assertThat(commits.getUnrestrictedEpoch()).isEqualTo(EPOCH);

        conditions.setFlag(ConditionFlag.COMPARISON_UNPOLLED, true);

        assertThat(sendClientRequests()).noneMatch(CompletableFuture::isDone);
    }

    private List<CompletableFuture<?>> sendClientRequests() {
        return List.of(
                sendRequest(callback -> commits.confirmQuery(EPOCH, callback)),
                sendRequest(callback -> commits.confirmRead(EPOCH, callback)),
                sendRequest(callback -> commits.confirmEpoch(EPOCH, callback)),
                sendRequest(callback ->
                        commits.submit(EPOCH, PayloadKind.CATALOG.startPayload().toByteArray(), callback)));
    }

    private CompletableFuture<?> sendRequest(Consumer<CommitService.Callback> request) {
        CompletableFuture<?> reply = CommitService.adaptCallback(request);
        while (!timers.isEmpty()) {
            timers.removeFirst().run();
        }
        return reply;
    }

    @Override
    public void execute(Runnable input) {
        input.run();
    }

    @Override
    public void runInput(Runnable input) {
        input.run();
    }

    @Override
    public Future<?> scheduleInput(Runnable input, long delayNanos) {
        timers.add(input);
        return new CompletableFuture<>();
    }
}
