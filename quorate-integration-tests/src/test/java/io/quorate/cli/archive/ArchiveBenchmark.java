package io.quorate.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ByteSize;
import io.quorate.base.PeriodicTask;
import io.quorate.cluster.admin.archive.ArchiveAccess;
import io.quorate.node.archive.format.Archive;
import io.quorate.node.archive.format.CommitTimes;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.OrderWriters;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Measures the archive's lag, its cost to writes, and the rate of a replay. */
class ArchiveBenchmark {
    private static final Duration WARM_UP_TIME = Duration.ofSeconds(Integer.getInteger("warmUpSeconds", 20));
    private static final Duration PHASE_TIME = Duration.ofSeconds(Integer.getInteger("seconds", 10));

    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1).withNodeMemory(ByteSize.parse("2GiB"));

    private final StringJoiner results = new StringJoiner(" ", "result: ", "");
    private final AtomicLong maxLagMillis = new AtomicLong();

    @Test
    void measureArchive(@TempDir Path directory) throws Exception {
        ArchiveFixture archive = new ArchiveFixture(cluster);
        try (OrderWriters writers = new OrderWriters(cluster)) {
            archive.runCommand("enable", "--to=" + directory, "--wait").assertExitCode(0);
            writers.startWrites();
            Thread.sleep(WARM_UP_TIME);
            try (var _ = PeriodicTask.start("sample the lag", Duration.ofMillis(100), () -> recordLag(directory))) {
                results.add(writers.measureWrites("archived", PHASE_TIME));
            }
            cluster.runJsonCommand("archive", "disable", "all");
            results.add(writers.measureWrites("alone", PHASE_TIME));
        }
        results.add("max_lag_ms=" + maxLagMillis);
        // The launcher chooses the JVM options of a restore.
        Process restore = new ProcessBuilder(
                        "../bin/quorate",
                        "archive",
                        "restore",
                        "g1",
                        "--cluster=" + cluster.getConfig().file(),
                        "--until=latest",
                        "--table=shop.orders",
                        "--as=shop.restored")
                .redirectErrorStream(true)
                .start();
        List<String> output = restore.inputReader().readAllLines();
        assertThat(restore.waitFor()).as("%s", output).isZero();
        for (String phase : List.of("replay", "load")) {
            results.add(output.stream()
                    .filter(line -> line.startsWith(phase))
                    .toList()
                    .getLast());
        }
        System.out.println(results);
    }

    /** The age of the newest archived entry, by the names of the objects. */
    private void recordLag(Path directory) {
        ArchiveAccess access = new ArchiveAccess(directory.toString(), "0".repeat(64), null);
        try (Archive objects = new Archive(access, "g1", () -> {})) {
            Instant time =
                    CommitTimes.toInstant(objects.listTimelines().getLast().getLastTimeMicros());
            maxLagMillis.accumulateAndGet(Duration.between(time, Instant.now()).toMillis(), Math::max);
        }
    }
}
