package io.quorate.router;

import static io.quorate.router.ConnectionIdRanges.computeFirstRange;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectionIdRangesTest {
    @Test
    void separatesRoutersThatStartedWithDifferentFiles() {
        assertThat(computeFirstRange("r2", List.of("r1", "r2")))
                .isEqualTo(computeFirstRange("r2", List.of("r2", "r3")));
        assertThat(listIds(99).stream().map(id -> computeFirstRange(id, List.of(id))))
                .doesNotHaveDuplicates();
    }

    @Test
    void separatesAllRoutersOfOneFile() {
        List<String> ids = listIds(977);

        assertThat(ids.stream().map(id -> computeFirstRange(id, ids)))
                .doesNotHaveDuplicates()
                .allSatisfy(range -> assertThat(range).isEven().isBetween(94, 2046));
    }

    @Test
    void separatesAsManyRoutersAsEarlierReleases() {
        List<String> ids = listIds(1023);

        assertThat(ids.stream().map(id -> computeFirstRange(id, ids)))
                .doesNotHaveDuplicates()
                .allSatisfy(range -> assertThat(range).isEven().isBetween(2, 2046));
    }

    private static List<String> listIds(int count) {
        return IntStream.rangeClosed(1, count).mapToObj(number -> "r" + number).toList();
    }
}
