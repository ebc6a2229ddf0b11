package io.quorate.node.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BuildPauseTest {
    private boolean isBuildRunning;
    private long nowNanos;
    private final BuildPause pause = new BuildPause(() -> isBuildRunning, () -> nowNanos);

    @Test
    void endsDuringALongBuildAndStartsAgainWithTheNext() {
        assertThat(pause.isActive()).isFalse();

        isBuildRunning = true;
        assertThat(pause.isActive()).isTrue();
        nowNanos += BuildPause.MAX_DURATION.toNanos() - 1;
        assertThat(pause.isActive()).isTrue();
        nowNanos++;
        assertThat(pause.isActive()).isFalse();
        assertThat(pause.isActive()).isFalse();

        isBuildRunning = false;
        assertThat(pause.isActive()).isFalse();
        isBuildRunning = true;
        assertThat(pause.isActive()).isTrue();
    }
}
