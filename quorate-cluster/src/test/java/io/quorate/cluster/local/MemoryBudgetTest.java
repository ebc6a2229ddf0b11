package io.quorate.cluster.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.cluster.MemoryProfile;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    @Test
    void fitsSixHundredSmallNodesInOneHundredTwentyGibibytes() {
        MemoryBudget budget = new MemoryBudget(120L << 30);

        budget.requireCapacity(600);

        assertThat(budget.selectProfile(120)).isEqualTo(MemoryProfile.SMALL);
        assertThat(new MemoryBudget(4L << 30).selectProfile(1)).isEqualTo(MemoryProfile.SMALL);
        assertThat(new MemoryBudget(6L << 30).selectProfile(1)).isEqualTo(MemoryProfile.STANDARD);
        assertThat(budget.selectProfile(2)).isEqualTo(MemoryProfile.STANDARD);
        assertThatThrownBy(() -> budget.requireCapacity(2_000)).hasMessageContaining("available_memory=122880 MiB");
    }
}
