package io.quorate.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.replication.DiskCondition;
import io.quorate.replication.DurableState;
import io.quorate.replication.LogEntry;
import io.quorate.replication.RecoveredState;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs random log operations against a model, with a power loss at a random write or fsync. */
class PowerLossTest {
    private record Content(long epoch, long baseIndex, List<String> entries) {
        long getLastIndex() {
            return baseIndex + entries.size();
        }

        Content truncateAfter(long index) {
            return new Content(epoch, baseIndex, entries.subList(0, (int) (index - baseIndex)));
        }

        DurableState toState() {
            return LogHarness.createStateWithBase(baseIndex).withEpoch(epoch);
        }
    }

    private final FaultyDisk disk = new FaultyDisk();
    /** The content after each change since the last acknowledged sync; a restart must find one of them. */
    private final List<Content> possibleContents = new ArrayList<>(List.of(new Content(0, 0, List.of())));

    @TempDir
    private Path root;

    static LongStream generateSeeds() {
        return LongStream.range(0, Long.getLong("quorate.log.seeds", 20));
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void recoversPrefixWithEveryAcknowledgedChangeAndNoDamage(long seed) throws Exception {
        runWithRestarts(new Random(seed), 1);
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void recoversNothingThatAFailedFsyncLeftInThePageCache(long seed) throws Exception {
        runWithRestarts(new Random(~seed), 2);
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void makesDurableWhatAFailedFsyncLeftInThePageCacheWithoutDirectIo(long seed) throws Exception {
        disk.disableDirectIo();
        runWithRestarts(new Random(~seed), 2);
    }

    private void runWithRestarts(Random random, int restartsPerPowerLoss) throws Exception {
        try (LogHarness harness = new LogHarness(root, disk, OptionalLong.of(0))) {
            harness.log.saveState(LogHarness.VERIFIED_STATE);
            assertThat(harness.syncChanges()).isTrue();
        }
        for (int restart = 0; restart < 25; restart++) {
            long appliedIndex = possibleContents.getLast().baseIndex() + random.nextInt(200);
            try (LogHarness harness = new LogHarness(root, disk, OptionalLong.of(appliedIndex))) {
                verifyRecovery(harness);
                disk.failAfter(random.nextInt(40));
                runUntilFailure(harness, random);
            }
            if (restart % restartsPerPowerLoss == 0) {
                disk.losePower(random);
            }
            disk.failAfter(Long.MAX_VALUE);
        }
    }

    private void verifyRecovery(LogHarness harness) throws InterruptedException {
        RecoveredState recovered = harness.files.getRecoveredState();
        Content content = new Content(
                recovered.state().epoch(), recovered.state().base().position().index(), harness.readRecoveredEntries());
        assertThat(harness.failure).isNull();
        assertThat(harness.files.getCondition()).isEqualTo(DiskCondition.MATCHES_WITNESS);
        assertThat(possibleContents).contains(content);
        assertThat(recovered.controlEntries().stream().map(LogHarness::describeEntry))
                .containsExactlyElementsOf(content.entries().stream()
                        .filter(entry -> !entry.contains("DATA"))
                        .toList());
        possibleContents.clear();
        possibleContents.add(content);
        if (content.entries().isEmpty()) {
            harness.log.resetLog(content.baseIndex());
        }
    }

    private void runUntilFailure(LogHarness harness, Random random) throws InterruptedException {
        while (true) {
            for (int remaining = random.nextInt(1, 20); remaining > 0; remaining--) {
                possibleContents.add(executeChange(harness.log, possibleContents.getLast(), random));
            }
            Content content = possibleContents.getLast();
            assertThat(harness.readEntries(content.baseIndex() + 1, content.getLastIndex()))
                    .isEqualTo(content.entries());
            if (!harness.syncChanges()) {
                return;
            }
            possibleContents.retainAll(List.of(content));
        }
    }

    private static Content executeChange(DurableLog log, Content content, Random random) {
        int choice = random.nextInt(200);
        if (choice < 6) {
            long index = Math.max(content.baseIndex(), content.getLastIndex() - random.nextInt(choice == 0 ? 100 : 10));
            log.truncateAfter(index);
            return content.truncateAfter(index);
        }
        if (choice < 10) {
            int trimmedCount = random.nextInt(content.entries().size() / 2 + 1);
            Content next = new Content(
                    content.epoch() + 1,
                    content.baseIndex() + trimmedCount,
                    content.entries().subList(trimmedCount, content.entries().size()));
            log.saveState(next.toState());
            log.trimThrough(next.baseIndex());
            return next;
        }
        if (choice == 10) {
            Content next = new Content(content.epoch(), content.getLastIndex() + random.nextInt(1, 50), List.of());
            log.saveState(next.toState());
            log.resetLog(next.baseIndex());
            return next;
        }
        LogEntry entry = LogHarness.generateEntry(random, content.getLastIndex() + 1, choice == 11 ? 400_000 : 2000);
        log.appendEntry(entry);
        return new Content(
                content.epoch(),
                content.baseIndex(),
                Stream.concat(content.entries().stream(), Stream.of(LogHarness.describeEntry(entry)))
                        .toList());
    }
}
