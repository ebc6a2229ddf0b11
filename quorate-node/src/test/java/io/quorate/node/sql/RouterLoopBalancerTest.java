package io.quorate.node.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RouterLoopBalancerTest {
    private final RouterLoopBalancer balancer = new RouterLoopBalancer(3);

    @Test
    void fillsTheLastLoopsFirst() {
        assertThat(assignLoops("a", "b", "c", "d")).containsExactly(2, 1, 0, 2);
    }

    @Test
    void separatesTheConnectionsOfOneHostAlthoughAnotherLoopHasFewer() {
        RouterLoopBalancer.Assignment first = balancer.assignLoop("reader");
        assignLoops("reader", "reader");
        first.release();

        assertThat(assignLoops("writer", "writer", "writer")).containsExactly(2, 1, 0);
    }

    @Test
    void reusesAReleasedLoopOnce() {
        RouterLoopBalancer.Assignment first = balancer.assignLoop("a");
        assignLoops("a", "a");
        first.release();
        first.release();

        assertThat(assignLoops("a", "a", "a")).containsExactly(2, 2, 1);
    }

    private List<Integer> assignLoops(String... hosts) {
        return Stream.of(hosts).map(host -> balancer.assignLoop(host).getLoopIndex()).toList();
    }
}
