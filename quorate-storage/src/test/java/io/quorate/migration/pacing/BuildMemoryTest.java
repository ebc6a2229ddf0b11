package io.quorate.migration.pacing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.RowMemory;
import io.quorate.migration.pacing.BuildMemory.Lease;
import io.quorate.migration.pacing.Throttle.WorkMeter;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

class BuildMemoryTest {
    private static final int MIB = 1 << 20;

    private final BuildMemory memory = new BuildMemory(1, 30 * MIB);

    @Test
    void buildsTakeTurnsForTheSlotsOfTheirNode() {
        Pacer pacer = new Pacer(1);
        Throttle first = new Throttle(pacer);
        Throttle second = new Throttle(pacer);
        WorkMeter running = first.startTask();
        WorkMeter waiting = second.startAdmittedTask();
        assertThat(second.canStartTask()).isFalse();

        running.close();
        WorkMeter next = first.startAdmittedTask();

        waiting.awaitMemory();
        assertThat(first.canStartTask()).isFalse();
        first.cancel();
        assertThatThrownBy(next::awaitMemory).isInstanceOf(CancellationException.class);
    }

    @Test
    void grantsTheNextSlotToAnUrgentTask() {
        Lease running = createLease();
        Lease ordinary = createLease();
        Lease urgent = createLease();
        running.requestSlot(false);
        ordinary.requestSlot(false);
        urgent.requestSlot(true);

        running.close();

        assertThat(urgent.isWaitingForSlot()).isFalse();
        assertThat(ordinary.isWaitingForSlot()).isTrue();
    }

    @Test
    void letsOneTaskAtATimeExceedThePool() {
        Lease first = createLease();
        Lease second = createLease();
        first.reserveRow(MIB);
        second.reserveRow(MIB);

        first.reserveRow(8 * MIB);
        first.reserveRow(16 * MIB);
        assertThatThrownBy(() -> second.reserveRow(8 * MIB)).isInstanceOf(CancellationException.class);
        assertThatThrownBy(() -> createLease().reserveRow(MIB)).isInstanceOf(CancellationException.class);

        first.close();
        second.reserveRow(16 * MIB);
        createLease().reserveRow(MIB);
    }

    @Test
    void refusesARowThatNoTaskCouldProcess() {
        long rowBytes = Runtime.getRuntime().maxMemory() / 4;

        assertThatThrownBy(() -> createLease().reserveRow(rowBytes))
                .isInstanceOf(RowMemory.RefusedException.class)
                .hasMessageContaining("row_bytes=" + rowBytes);
        try (RowMemory.Scope _ = BuildMemory.openLimitScope()) {
            assertThatThrownBy(() -> RowMemory.reserveRow(rowBytes)).isInstanceOf(RowMemory.RefusedException.class);
        }
    }

    /** Returns a lease that throws instead of waiting. */
    private Lease createLease() {
        return memory.createLease(() -> {
            throw new CancellationException();
        });
    }
}
