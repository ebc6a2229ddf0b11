package io.quorate.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ReplayLimitTest {
    private final ReplayLimit limit = new ReplayLimit();

    @Test
    void allowsAnyNumberOfFailoversFromWhichNodesReturn() {
        for (String nodeId : List.of("n1", "n2", "n3", "n4", "n5", "n1")) {
            limit.recordLostAttempt(nodeId, true, false);
            assertThat(limit.isExceeded(id -> !id.equals(nodeId))).isFalse();
        }
    }

    @Test
    void allowsSwitchoversAndResetsOfOneConnectionAtHighMemoryUsage() {
        limit.recordLostAttempt("n1", false, true);
        limit.recordLostAttempt("n2", false, true);
        limit.recordLostAttempt("n3", true, true);
        limit.recordLostAttempt("n3", true, true);

        assertThat(limit.isExceeded(_ -> true)).isFalse();
    }

    @Test
    void leavesMajorityToGroupWhoseNodesSmallRequestKills() {
        limit.recordLostAttempt("n1", true, false);
        limit.recordLostAttempt("n2", true, false);
        limit.recordComputation("n2");

        assertThat(limit.isExceeded(id -> !id.equals("n1") && !id.equals("n2"))).isTrue();
    }

    @Test
    void allowsRequestThatWasComputingOnFrozenNode() {
        limit.recordLostAttempt("n1", true, false);
        limit.recordLostAttempt("n2", false, false);
        limit.recordComputation("n2");

        assertThat(limit.isExceeded(id -> !id.equals("n1") && !id.equals("n2"))).isFalse();
    }

    @Test
    void allowsRequestThatWasWaitingOnSecondFailedNode() {
        limit.recordLostAttempt("n1", true, false);
        limit.recordLostAttempt("n2", true, false);
        limit.recordComputation("n2");
        limit.recordLostAttempt("n2", true, false);

        assertThat(limit.isExceeded(id -> !id.equals("n1") && !id.equals("n2"))).isFalse();
    }

    @Test
    void allowsComputingRequestAfterFailoverAndConnectionReset() {
        limit.recordLostAttempt("n1", true, false);
        limit.recordLostAttempt("n2", true, false);
        limit.recordComputation("n2");
        limit.recordReachability(id -> !id.equals("n1") && !id.equals("n2"));

        assertThat(limit.isExceeded(id -> !id.equals("n1"))).isFalse();
        assertThat(limit.isExceeded(id -> !id.equals("n2"))).isFalse();
    }

    @Test
    void countsFrozenNodeAndStaysExceededAfterItsReturn() {
        limit.recordLostAttempt("n1", false, true);
        limit.recordLostAttempt("n2", true, true);

        assertThat(limit.isExceeded(id -> !id.equals("n1"))).isTrue();
        assertThat(limit.isExceeded(_ -> true)).isTrue();
    }
}
