package io.quorate.workload.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupMonitorTest {
    @Test
    void spreadsReadersEvenlyOverTheRemainingNodes() {
        Map<Integer, Long> readerCounts = IntStream.range(0, 120)
                .mapToObj(readerIndex -> GroupMonitor.rankNodes(List.of(1, 2, 3, 4, 5), readerIndex))
                .map(ranking -> ranking.stream()
                        .filter(node -> node % 2 == 1)
                        .findFirst()
                        .orElseThrow())
                .collect(Collectors.groupingBy(node -> node, Collectors.counting()));

        assertThat(readerCounts).isEqualTo(Map.of(1, 40L, 3, 40L, 5, 40L));
    }
}
