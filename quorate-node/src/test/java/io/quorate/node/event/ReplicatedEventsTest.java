package io.quorate.node.event;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.GroupEvent;
import io.quorate.cluster.admin.GroupEvent.Reporter;
import io.quorate.store.ReadView;
import io.quorate.store.StoreFixture;
import io.quorate.store.check.MetadataDigester;
import io.quorate.store.check.RangeDigest;
import io.quorate.store.check.RangeDigester;
import io.quorate.store.check.RangeQuery;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicatedEventsTest {
    private StoreFixture fixture;
    private ReplicatedEvents events;

    @BeforeEach
    void openStore(@TempDir Path directory) {
        fixture = new StoreFixture(directory);
        events = ReplicatedEvents.open(fixture.getStore(), new EventCodec("g1"));
    }

    @AfterEach
    void closeStore() {
        fixture.close();
    }

    @Test
    void prefersReportOfPromotedNodeAndKeepsEveryObservation() {
        // The observer's clock is behind, and the promoted node knows no duration.
        GroupEvent observed = createPromotion(1, "seen by n3", Reporter.OBSERVER, "n3: fenced");
        GroupEvent performed = createPromotion(2, "switchover from n1", Reporter.PARTICIPANT, "n2: fenced");

        replicateReports(List.of(observed));
        replicateReports(List.of(performed));

        assertThat(events.mergeReports(List.of())).containsExactly(performed.addObservations(List.of("n3: fenced")));
        assertThat(events.listChanges(List.of(observed, performed))).isEmpty();
    }

    @Test
    void retainsNewestEventsAndNeverReplicatesARemovedOneAgain() {
        List<GroupEvent> cutOvers = IntStream.range(0, ReplicatedEvents.MAX_EVENT_COUNT + 100)
                .mapToObj(number -> createCutOver(number, "table shop.items"))
                .toList();

        replicateReports(cutOvers.subList(0, 400));
        replicateReports(cutOvers.subList(400, cutOvers.size()));
        fixture.crashAndReopen();
        events = ReplicatedEvents.open(fixture.getStore(), new EventCodec("g1"));
        fixture.replayLog();

        assertThat(events.mergeReports(List.of()).reversed()).isEqualTo(cutOvers.subList(100, cutOvers.size()));
        assertThat(fixture.getStore().listMetadata(MetadataDigester.EVENT_PREFIX))
                .hasSize(ReplicatedEvents.MAX_EVENT_COUNT);
        assertThat(events.listChanges(cutOvers)).isEmpty();
    }

    @Test
    void loadsTruncatedEventUnchanged() {
        GroupEvent event = createCutOver(1, "x" + "😀".repeat(100_000));

        replicateReports(List.of(event));
        events.loadState();

        assertThat(event.cause()).hasSizeLessThan(5_000);
        assertThat(events.mergeReports(List.of())).containsExactly(event);
    }

    @Test
    void changesDigestOfConsistencyCheck() {
        RangeDigest before = digestMetadata();

        replicateReports(List.of(createCutOver(1, "table shop.items")));

        assertThat(digestMetadata()).isNotEqualTo(before);
    }

    private void replicateReports(List<GroupEvent> reports) {
        fixture.applyPayload(events.encodeEntry(events.listChanges(reports)));
    }

    private RangeDigest digestMetadata() {
        try (ReadView view = fixture.getStore().openReadView()) {
            return RangeDigester.digestRange(view, new RangeQuery(MetadataDigester.ID, 0, "", null, true, true));
        }
    }

    private static GroupEvent createPromotion(long second, String cause, Reporter reporter, String observation) {
        return new GroupEvent(
                Instant.ofEpochSecond(second),
                "g1",
                10,
                GroupEvent.Type.PROMOTION,
                "n2",
                cause,
                null,
                2L,
                reporter,
                List.of(observation));
    }

    private static GroupEvent createCutOver(int number, String cause) {
        return new GroupEvent(
                Instant.ofEpochSecond(number, 7),
                "g1",
                number,
                GroupEvent.Type.CUT_OVER,
                "m" + number,
                cause,
                5L,
                null);
    }
}
