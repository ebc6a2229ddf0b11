package io.quorate.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AutoIncrementCounterTest {
    @ParameterizedTest
    @CsvSource({"2, 5", "5, 6", "7, 8", "9, 10"})
    void staysAboveExplicitIdWhenReservationIsCancelled(long explicitId, long expectedId) {
        AutoIncrementCounter counter = new AutoIncrementCounter();
        counter.advancePast(4L);
        AutoIncrementCounter.Reservation reservation = counter.reserveValues(3, new AutoIncrementSequence(1, 1));

        counter.advancePast(explicitId);
        counter.cancelReservation(reservation);

        assertThat(counter.getNextValue()).isEqualTo(expectedId);
    }
}
