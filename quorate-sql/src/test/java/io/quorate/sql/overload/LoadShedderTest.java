package io.quorate.sql.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ExpectedFailure;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a shedder in a model of one server and a pool of connections, in steps of one simulated millisecond. */
class LoadShedderTest {
    private static final int CAPACITY = 20_000;
    private static final int POOL_TIMEOUT_MILLIS = 1000;
    private static final double CLOSED_LOOP = -1;

    private record Request(long scheduledMillis, long sentMillis) {}

    /** Rates are fractions of {@link #CAPACITY}. A timely request is answered within the pool's timeout. */
    private record Result(double completedRate, double timelyRate, long refusedCount) {}

    private final Queue<Long> poolQueue = new ArrayDeque<>();
    private final Queue<Request> sockets = new ArrayDeque<>();
    private final Queue<Request> running = new ArrayDeque<>();
    private long nowMillis;
    private boolean isWarmingUp;
    private final LoadShedder shedder = new LoadShedder(
            () -> TimeUnit.MILLISECONDS.toNanos(nowMillis),
            AdmissionControl.DEFAULT_MAX_CONCURRENCY,
            () -> isWarmingUp);
    private int connectionCount = 4000;
    private double speed = 1;
    private double refusalCost = 0.03;
    private long commitMillis = 2;

    /** If true, requests are admitted on arrival and then queue, as for a disk. Otherwise they queue in their sockets. */
    private boolean queuesAfterAdmission;

    private double availableWork;

    @ParameterizedTest
    @CsvSource({"2, false", "5, false", "2, true", "5, true"})
    void answersMostOfTheCapacityInTime(double load, boolean isDiskBound) {
        queuesAfterAdmission = isDiskBound;
        runLoad(0.5, 3000);
        runLoad(load, 8000);

        assertThat(runLoad(load, 20_000).timelyRate()).isGreaterThan(0.8);
        assertThat(shedder.isRefusing()).isTrue();

        runLoad(0.5, 1000);
        assertThat(runLoad(0.5, 11_000).refusedCount()).isZero();
        assertThat(shedder.isRefusing()).isFalse();
    }

    /** {@code refusalCost} is that of a direct connection, relative to a point write on a cold table. */
    @ParameterizedTest
    @ValueSource(ints = {2, 5})
    void answersMostOfTheCapacityInTimeIfRefusalsAreCostly(int load) {
        refusalCost = 0.22;
        runLoad(0.5, 3000);
        runLoad(load, 8000);

        Result result = runLoad(load, 20_000);

        assertThat(result.completedRate()).isGreaterThan(0.8);
        ExpectedFailure.assertStillFails(
                "bug-refusals-are-too-costly",
                () -> assertThat(result.timelyRate()).isGreaterThan(0.8));
    }

    @Test
    void keepsTheThroughputIfRefusalsAreCostlyAndRepeatedAtOnce() {
        refusalCost = 0.3;
        connectionCount = 8000;
        runLoad(0.5, 1000);

        assertThat(runLoad(CLOSED_LOOP, 60_000).completedRate()).isGreaterThan(0.88);
    }

    @ParameterizedTest
    @CsvSource({"0.3, 1.5", "2.5, 5"})
    void followsAChangeOfTheCapacity(double newSpeed, double load) {
        runLoad(0.5, 1000);
        runLoad(load, 8000);
        speed = newSpeed;
        runLoad(load, 10_000);

        assertThat(runLoad(load, 10_000).timelyRate()).isGreaterThan(0.8 * newSpeed);
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 1200, 2000, 2400})
    void refusesNothingFromAClosedLoopOfFewConnections(int loaderCount) {
        connectionCount = loaderCount;
        runLoad(0.1, 1000);
        speed = 0.05;

        assertThat(runLoad(CLOSED_LOOP, 30_000).refusedCount()).isZero();
    }

    @Test
    void refusesNothingIfOnlyTheCommitsAreSlow() {
        commitMillis = 120;

        assertThat(runLoad(0.6, 30_000).refusedCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 700, 2000})
    void refusesNothingWhileItDrainsTheBacklogOfAStall(int stallMillis) {
        connectionCount = 1200;
        runLoad(0.75, 2000);
        speed = 0;
        runLoad(0.75, stallMillis);
        speed = 1;

        assertThat(runLoad(0.75, 10_000).refusedCount()).isZero();
    }

    @Test
    void refusesNothingDuringTheWarmUp() {
        runLoad(0.5, 1000);
        isWarmingUp = true;

        assertThat(runLoad(3, 10_000).refusedCount()).isZero();
        assertThat(shedder.hasBacklog()).isTrue();
    }

    private Result runLoad(double load, int durationMillis) {
        long previousRefusalCount = shedder.getRefusedCount();
        long completedCount = 0;
        long timelyCount = 0;
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
            sendRequests(load);
            executeRequests();
            while (!running.isEmpty() && running.element().sentMillis() + commitMillis <= nowMillis && takeDiskTime()) {
                Request request = running.remove();
                shedder.recordDelay(TimeUnit.MILLISECONDS.toNanos(nowMillis - request.sentMillis()));
                completedCount++;
                timelyCount += nowMillis - request.scheduledMillis() <= POOL_TIMEOUT_MILLIS ? 1 : 0;
            }
        }
        double capacity = CAPACITY * (durationMillis / 1000.0);
        return new Result(
                completedCount / capacity, timelyCount / capacity, shedder.getRefusedCount() - previousRefusalCount);
    }

    private void sendRequests(double load) {
        for (int count = 0; count < load * CAPACITY / 1000; count++) {
            poolQueue.add(nowMillis);
        }
        while (!poolQueue.isEmpty() && nowMillis - poolQueue.element() > POOL_TIMEOUT_MILLIS) {
            poolQueue.remove();
        }
        while (sockets.size() + running.size() < connectionCount && (load == CLOSED_LOOP || !poolQueue.isEmpty())) {
            sockets.add(new Request(load == CLOSED_LOOP ? nowMillis : poolQueue.remove(), nowMillis));
        }
    }

    private void executeRequests() {
        availableWork = Math.min(availableWork, 0) + speed * CAPACITY / 1000;
        while (!sockets.isEmpty() && (queuesAfterAdmission || availableWork > 0)) {
            Request request = sockets.remove();
            boolean isAdmitted = shedder.tryAdmit();
            if (isAdmitted) {
                running.add(request);
            } else {
                shedder.recordDelay(TimeUnit.MILLISECONDS.toNanos(nowMillis - request.sentMillis()));
            }
            availableWork -= queuesAfterAdmission ? 0 : isAdmitted ? 1 : refusalCost;
        }
    }

    private boolean takeDiskTime() {
        if (!queuesAfterAdmission) {
            return true;
        }
        boolean isAvailable = availableWork > 0;
        availableWork -= isAvailable ? 1 : 0;
        return isAvailable;
    }
}
