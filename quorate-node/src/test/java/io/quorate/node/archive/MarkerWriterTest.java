package io.quorate.node.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.archive.ArchiveAccess;
import io.quorate.node.archive.format.Archive;
import io.quorate.node.archive.format.CommitTimes;
import io.quorate.node.archive.format.ObjectName;
import io.quorate.node.archive.format.Timeline;
import io.quorate.store.GroupVersion;
import io.quorate.store.StoreFixture;
import io.quorate.store.payload.PayloadHeader;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MarkerWriterTest {
    @ParameterizedTest
    @CsvSource({"0, 0", "3600, 1"})
    void recordsTheRetentionAndACommitTimeAheadOfTheClock(
            long aheadSeconds, int conflictCount, @TempDir Path directory) {
        ArchiveAccess access = new ArchiveAccess(directory.resolve("archive").toString(), "0".repeat(64), null);
        NodeConfig config = new NodeConfig("n1", "g1", "a", null, null, null, directory);
        try (StoreFixture fixture = new StoreFixture(directory.resolve("tables"));
                Archive archive = new Archive(access, "g1", () -> {})) {
            archive.initialize();
            long commitMicros = CommitTimes.toMicros(Instant.now().plusSeconds(aheadSeconds));
            byte[] payload = GroupVersion.V4.encodeEntry();
            PayloadHeader.setCommitTime(payload, commitMicros);
            fixture.applyPayload(payload);
            MarkerWriter writer = new MarkerWriter(
                    new ArchiveHost(config, null, fixture.getStore(), null, null, null, null, null, null, null, null),
                    archive,
                    new ArchiveSettings(access.location(), "", Duration.ofDays(7), Duration.ofHours(6)),
                    1);

            writer.runRound();
            writer.runRound();

            Timeline timeline = archive.listTimelines().getFirst();
            assertThat(timeline.findRetention()).contains(Duration.ofDays(7).plusHours(6));
            assertThat(timeline.listClockConflicts())
                    .hasSize(conflictCount)
                    .map(ObjectName.ClockConflict::lastMicros)
                    .allMatch(micros -> micros == commitMicros);
        }
    }
}
