package io.quorate.sql.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.overload.BulkQueue.Permit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BulkQueueTest {
    private static final int LARGE_BYTES = 2 * BulkQueue.CAPACITY_BYTES;
    private static final int SMALL_BYTES = 10_000;

    private final List<Runnable> expiries = new ArrayList<>();
    private final BulkQueue queue = new BulkQueue(expiries::add);
    private final List<Permit> holders = Stream.generate(() -> queue.requestPermit(LARGE_BYTES, false))
            .limit(BulkQueue.MIN_CONCURRENCY)
            .toList();

    @Test
    void grantsPermitsInOrderAfterThoseOfLockHolders() {
        Permit large = queue.requestPermit(LARGE_BYTES, false);
        Permit small = queue.requestPermit(SMALL_BYTES, false);
        Permit lockHolder = queue.requestPermit(SMALL_BYTES, true);
        assertThat(holders).allMatch(BulkQueueTest::hasStarted);
        assertThat(queue.getWaiterCount()).isEqualTo(3);

        holders.get(0).release();
        assertThat(Stream.of(large, small, lockHolder).map(BulkQueueTest::hasStarted))
                .containsExactly(false, false, true);

        holders.get(1).release();
        assertThat(List.of(large, small)).allMatch(BulkQueueTest::hasStarted);
    }

    @Test
    void returnsTheShareOfALongStatementOnce() {
        Permit first = queue.requestPermit(LARGE_BYTES, false);
        Permit second = queue.requestPermit(LARGE_BYTES, false);

        expiries.getFirst().run();
        holders.getFirst().release();

        assertThat(Stream.of(first, second).map(BulkQueueTest::hasStarted)).containsExactly(true, false);
    }

    @Test
    void endsAWaitWithoutAddingCapacity() {
        Permit withdrawn = queue.requestPermit(LARGE_BYTES, false);
        Permit waiting = queue.requestPermit(SMALL_BYTES, false);

        withdrawn.release();

        assertThat(Stream.of(withdrawn, waiting).map(BulkQueueTest::hasStarted)).containsExactly(true, false);
    }

    private static boolean hasStarted(Permit permit) {
        return permit.getWaitEnd().isDone();
    }
}
