package io.quorate.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class IdleProcessTest {
    private Process child;
    private IdleProcess control;

    @BeforeEach
    void startChild() throws IOException {
        child = new ProcessBuilder("cat").start();
        control = new IdleProcess(child.pid());
        // The echo proves that the child has its final name.
        child.getOutputStream().write('x');
        child.getOutputStream().flush();
        assertThat(child.getInputStream().read()).isEqualTo('x');
    }

    @AfterEach
    void killChild() {
        child.destroyForcibly();
    }

    @Test
    void movesAThreadThroughEveryAllowedProcessor() throws IOException {
        List<String> expectedProcessors = ProcessorAffinity.readAllowedProcessors().stream()
                .mapToObj(Integer::toString)
                .toList();
        List<String> visitedProcessors = new ArrayList<>();

        while (visitedProcessors.size() < expectedProcessors.size()) {
            control.rotateThreads("cat");
            visitedProcessors.add(readAllowedProcessors());
        }

        assertThat(visitedProcessors).containsExactlyInAnyOrderElementsOf(expectedProcessors);
    }

    @Test
    void leavesThreadsOfAnotherNameUnconfined() throws IOException {
        String expectedProcessors = readAllowedProcessors();

        control.rotateThreads("task");

        assertThat(readAllowedProcessors()).isEqualTo(expectedProcessors);
    }

    private String readAllowedProcessors() throws IOException {
        return Files.readAllLines(Path.of("/proc", Long.toString(child.pid()), "status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .map(line -> line.substring(line.indexOf(':') + 1).strip())
                .findFirst()
                .orElseThrow();
    }
}
