package io.quorate.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ByteReader;
import io.quorate.replication.protocol.ReplicationProtocol;
import io.quorate.store.GroupVersion;
import io.quorate.store.ReadView;
import io.quorate.store.StoreFixture;
import io.quorate.store.payload.PayloadHeader;
import io.quorate.store.payload.PayloadKind;
import io.quorate.store.payload.WriteEntryBuilder;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitClockTest {
    private static final byte[] EMPTY_WRITE = new WriteEntryBuilder().build(null);

    private final List<byte[]> log = new ArrayList<>();
    private StoreFixture fixture;
    private CommitClock clock;
    private long wallMicros = 1000;

    @BeforeEach
    void openStore(@TempDir Path directory) {
        fixture = new StoreFixture(directory);
        fixture.applyPayload(GroupVersion.V3.encodeEntry());
        clock = createClock();
    }

    @AfterEach
    void closeStore() {
        fixture.close();
    }

    private CommitClock createClock() {
        return new CommitClock(
                () -> Instant.EPOCH.plus(wallMicros, ChronoUnit.MICROS),
                () -> fixture.getStore().getGroupVersion(),
                () -> fixture.getStore().getCommitTimeMicros());
    }

    private void appendPayload(long epoch, byte[] payload) {
        clock.appendPayload(epoch, clock.preparePayload(payload), timedPayload -> {
            log.add(timedPayload);
            return log.size();
        });
    }

    private void commitPayload(long epoch, byte[] payload) {
        appendPayload(epoch, payload);
        fixture.applyPayload(log.getLast());
    }

    private List<Long> listTimes() {
        return log.stream()
                .map(payload -> PayloadHeader.read(new ByteReader(payload)).commitTimeMicros())
                .toList();
    }

    private Instant findViewTime() {
        try (ReadView view = fixture.getStore().openReadView()) {
            return view.findCommitTime();
        }
    }

    @Test
    void recordsTheAccountOnlyFromVersion4() {
        assertThat(clock.preparePayload(EMPTY_WRITE, "app")).isEqualTo(EMPTY_WRITE);
        commitPayload(1, GroupVersion.V4.encodeEntry());
        commitPayload(1, clock.preparePayload(EMPTY_WRITE, "app"));

        ByteReader body = new ByteReader(log.getLast());
        assertThat(PayloadHeader.read(body)).isEqualTo(new PayloadHeader(PayloadKind.WRITE, wallMicros, "app"));
        assertThat(body.readBytes(body.remaining())).isEqualTo(Arrays.copyOfRange(EMPTY_WRITE, 2, EMPTY_WRITE.length));
    }

    @Test
    void keepsTheFormatOfVersion3UntilTheVersionIsRaised() {
        commitPayload(1, EMPTY_WRITE);
        clock.appendPayload(1, clock.preparePayload(GroupVersion.V4.encodeEntry()), _ -> ReplicationProtocol.REFUSED);
        commitPayload(1, EMPTY_WRITE);
        // The next primary has not received this entry.
        appendPayload(1, GroupVersion.V4.encodeEntry());
        log.removeLast();
        commitPayload(2, EMPTY_WRITE);

        assertThat(log).containsExactly(EMPTY_WRITE, EMPTY_WRITE, EMPTY_WRITE);
        assertThat(findViewTime()).isNull();
    }

    @Test
    void timesTheEntriesThatFollowAnUnappliedRaise() {
        appendPayload(1, GroupVersion.V4.encodeEntry());
        wallMicros = 1001;
        appendPayload(1, EMPTY_WRITE);

        assertThat(listTimes()).containsExactly(1000L, 1001L);
    }

    @Test
    void neverDecreasesAfterAClockStepOrAFailover() {
        commitPayload(1, GroupVersion.V4.encodeEntry());
        wallMicros = 2000;
        appendPayload(1, EMPTY_WRITE);
        wallMicros = 1500;
        appendPayload(1, EMPTY_WRITE);
        log.subList(1, 3).forEach(fixture::applyPayload);

        fixture.getStore().flush();
        fixture.crashAndReopen();
        clock = createClock();
        wallMicros = 500;
        commitPayload(2, EMPTY_WRITE);
        wallMicros = 2500;
        commitPayload(2, EMPTY_WRITE);

        assertThat(listTimes()).containsExactly(1000L, 2000L, 2000L, 2000L, 2500L);
    }

    @Test
    void leavesALoggedPayloadUnchangedWhenItIsSubmittedAgain() {
        byte[] payload = GroupVersion.V4.encodeEntry();
        appendPayload(1, payload);
        wallMicros = 2000;
        appendPayload(1, payload);

        assertThat(listTimes()).containsExactly(1000L, 2000L);
    }

    @Test
    void showsTheTimeOfItsLastEntryInEachView() {
        commitPayload(1, GroupVersion.V4.encodeEntry());
        try (ReadView earlierView = fixture.getStore().openReadView()) {
            wallMicros = 3_000_001;
            WriteEntryBuilder write = fixture.startWrite(0);
            write.addRowChange(null, fixture.encodeRow(1, 2, "oak"));
            commitPayload(1, write.build(null));

            assertThat(earlierView.findCommitTime()).isEqualTo("1970-01-01T00:00:00.001Z");
            assertThat(findViewTime()).isEqualTo("1970-01-01T00:00:03.000001Z");
            assertThat(fixture.readRows()).hasSize(1);
        }
    }
}
