package io.quorate.migration.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RowBudgetTest {
    private static final long SECOND = 1_000_000_000;

    private final RowBudget budget = new RowBudget();

    @Test
    void exceedsTheLimitOnlyByTheDeficit() {
        budget.setRate(100, 0);
        budget.chargeRows(2000, 0);
        budget.allowCatchUp(601, 4, 0);

        assertThat(budget.getAllowedRowsPerSecond()).isEqualTo(400);
        assertThat(budget.getExcessRows(SECOND)).isEqualTo(2000 - 400);
        assertThat(budget.getExcessRows(10 * SECOND)).isEqualTo(2000 - 1000 - 600);
        assertThat(budget.getAllowedRowsPerSecond()).isEqualTo(100);
    }

    @Test
    void doesNotCountTheRowsOfARunningTaskAsDeficit() {
        budget.setRate(100, 0);
        budget.allowCatchUp(100, 4, SECOND);
        budget.chargeRows(2000, SECOND);

        assertThat(budget.getExcessRows(10 * SECOND)).isEqualTo(2000 - 1000);
    }
}
