package io.quorate.platform;

import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class AddressSpaceHolderTest {
    /** Sends the process id of its holder to the given port, and exits when that connection closes. */
    static final class Program {
        public static void main(String[] arguments) throws IOException {
            long holderId = AddressSpaceHolder.startProcess().orElse(0);
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[0]))) {
                new DataOutputStream(socket.getOutputStream()).writeLong(holderId);
                socket.getInputStream().readAllBytes();
            }
        }
    }

    private Process program;
    private Socket connection;
    private long holderId;

    @BeforeEach
    void startProgram() throws IOException {
        assumeTrue(Files.readString(Path.of("/proc/self/maps")).contains("libc.so.6"), "needs glibc");
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            program = new ProcessBuilder(
                            ProcessHandle.current().info().command().orElseThrow(),
                            "-XX:+UseSerialGC",
                            "-Xmx32m",
                            "-cp",
                            System.getProperty("java.class.path"),
                            Program.class.getName(),
                            Integer.toString(listener.getLocalPort()))
                    .start();
            connection = listener.accept();
        }
        holderId = new DataInputStream(connection.getInputStream()).readLong();
        assertThat(holderId).isPositive();
        waitUntil(
                "the holder's main thread has exited",
                () -> readStatus(getHolderDirectory()).contains("State:\tZ"));
    }

    @AfterEach
    void stopProgram() throws IOException {
        if (connection != null) {
            program.destroyForcibly();
            connection.close();
        }
    }

    @Test
    void socketsOfKilledProcessCloseBeforeItsMemoryIsFreed() throws Exception {
        sendSignal("STOP");
        try {
            waitUntil("the holder has stopped", () -> hasThreadWithStatus("State:\tT"));

            program.destroyForcibly();

            assertThat(connection.getInputStream().read()).isEqualTo(-1);
            program.waitFor();
            assertThat(hasThreadWithStatus("VmRSS")).isTrue();
        } finally {
            sendSignal("CONT");
        }
        waitUntil("the holder has freed the memory", () -> !hasThreadWithStatus("VmRSS"));
    }

    @Test
    void monitorsCountTheProcessOnce() throws IOException {
        assertThat(ResidentMemory.measureBytes(holderId)).isZero();
        assertThat(Files.readString(getHolderDirectory().resolve("cmdline"))).isEmpty();
        assertThat(program.children()).isEmpty();
    }

    @Test
    void holderRunsNoSignalHandlerAndEndsAfterNormalExit() throws Exception {
        sendSignal("TERM");
        connection.close();

        assertThat(program.waitFor()).isZero();
        waitUntil("the holder has ended", () -> !hasThreadWithStatus("VmRSS"));
    }

    @Test
    void processContinuesWithoutItsHolder() throws Exception {
        sendSignal("KILL");
        waitUntil("the holder has ended", () -> !hasThreadWithStatus("VmRSS"));
        connection.close();

        assertThat(program.waitFor()).isZero();
    }

    private Path getHolderDirectory() {
        return Path.of("/proc", Long.toString(holderId));
    }

    private boolean hasThreadWithStatus(String text) {
        String[] threadIds = getHolderDirectory().resolve("task").toFile().list();
        for (String threadId : threadIds == null ? new String[0] : threadIds) {
            if (readStatus(getHolderDirectory().resolve("task").resolve(threadId))
                    .contains(text)) {
                return true;
            }
        }
        return false;
    }

    /** Returns an empty string if the process or thread has ended. */
    private static String readStatus(Path directory) {
        try {
            return Files.readString(directory.resolve("status"));
        } catch (IOException _) {
            return "";
        }
    }

    private void sendSignal(String signal) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("/bin/sh", "-c", "kill -" + signal + " " + holderId)
                        .start()
                        .waitFor())
                .isZero();
    }
}
