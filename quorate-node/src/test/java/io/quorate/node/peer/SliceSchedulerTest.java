package io.quorate.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class SliceSchedulerTest {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final StringBuilder writtenSlices = new StringBuilder();
    private long nowNanos;
    private final SliceScheduler scheduler = new SliceScheduler(tasks::add, () -> nowNanos);
    private Duration sliceDuration = Duration.ZERO;

    @Test
    void finishesTheOldestFrameFirst() {
        addFrame('a', scheduler.allocateFrameNumber(), 3);
        addFrame('b', scheduler.allocateFrameNumber(), 3);
        addFrame('c', SliceScheduler.FIRST_FRAME_NUMBER, 1);

        assertThat(runTasks()).isEqualTo("caaabbb");
    }

    @Test
    void boundsTheSilenceOfEveryConnection() {
        sliceDuration = SliceScheduler.MAX_WAIT.dividedBy(2);
        addFrame('a', scheduler.allocateFrameNumber(), 6);
        addFrame('b', scheduler.allocateFrameNumber(), 3);

        assertThat(runTasks()).isEqualTo("aabaabaab");
    }

    private void addFrame(char connectionName, long frameNumber, int sliceCount) {
        scheduler.addSlice(frameNumber, () -> {
            writtenSlices.append(connectionName);
            nowNanos += sliceDuration.toNanos();
            if (sliceCount > 1) {
                addFrame(connectionName, frameNumber, sliceCount - 1);
            }
        });
    }

    private String runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        return writtenSlices.toString();
    }
}
