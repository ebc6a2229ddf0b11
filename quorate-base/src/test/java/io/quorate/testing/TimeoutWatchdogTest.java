package io.quorate.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.platform.Threads;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimeoutWatchdogTest {
    /** Blocks in a read that no interrupt ends. Without arguments, it first starts a child JVM and the watchdog. */
    static final class BlockedProgram {
        private BlockedProgram() {}

        public static void main(String[] arguments) throws IOException {
            if (arguments.length > 0) {
                blockChild();
                return;
            }
            BufferedReader childOutput = startProgram("child").inputReader();
            childOutput.readLine();
            new TimeoutWatchdog().testPlanExecutionStarted(null);
            childOutput.transferTo(Writer.nullWriter());
            Threads.sleepUninterruptibly(Polling.TIMEOUT);
        }

        private static void blockChild() throws IOException {
            System.out.println("started");
            System.in.readAllBytes();
        }
    }

    @Test
    void exitsWithThreadDumpsOfTheTestAndItsProcesses() throws Exception {
        Process program = startProgram();

        String output = new String(program.getInputStream().readAllBytes(), UTF_8);

        assertThat(program.waitFor()).isOne();
        assertThat(output).contains(TimeoutWatchdog.TIMEOUT_PROPERTY + "=1 elapsed", "Reader.transferTo", "blockChild");
    }

    private static Process startProgram(String... arguments) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-D" + TimeoutWatchdog.TIMEOUT_PROPERTY + "=1",
                "-cp",
                System.getProperty("java.class.path"),
                BlockedProgram.class.getName());
        builder.command().addAll(List.of(arguments));
        return builder.redirectErrorStream(true).start();
    }
}
