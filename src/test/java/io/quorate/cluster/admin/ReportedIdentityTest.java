package io.quorate.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.Address;
import io.quorate.testing.ExpectedFailure;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportedIdentityTest {
    /** A group is EPOCH_RANGE/MEMBERS/USE_START/LAST_USE, and its first member is its primary. A time of 0 is null. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "neither in use, 1/n1/0/10, 2/n2/0/20, n2",
        "neither in use and the earlier one written last, 1/n1/0/30, 2/n2/0/20, n1",
        "restore after the last use, 1/n1/5/10, 20/n2/0/0, n2",
        "use after a restore that never ran, 1/n1/5/30, 20/n2/0/0, n1",
        "no recorded use, 1/n1/0/0, 2/n2/0/0, n2",
        "only the earlier one in use, 1/n1/25/25, 2/n2/0/20, n1",
        "the earlier one has hung since its use, 1/n1/5/5, 2/n2/0/20, n2",
        "only the later one in use, 1/n1/0/30, 2/n2/20/20, n2",
        "two sole members in use, 1/n1/30/40, 2/n2/20/20, n2",
        "rebuilt after the use of the later one, 1/n1 n3/30/40, 2/n2/20/25, n1",
        "cut off when the later one began, 1/n1 n3/10/40, 2/n2/20/30, n1 n2",
        "rebuilt group returns, 1/n1 n3/0/10, 2/n2/20/30, n1 n2",
        "two rebuilt groups, 1/n1 n3 n5/30/40, 2/n2 n4/0/20, n1",
        "larger later group, 1/n1/30/40, 2/n2 n3/0/20, n2",
        "recovery from a member, 1/n1 n2 n3/30/40, 2/n2/0/20, n1 n2",
        "group that was never recovered, 0/n1/30/40, 2/n2/0/20, n2",
        "own identity, 1/n1/0/10, 2/n1 n2/20/20, n1 n1",
        "same epoch range, 1/n1/0/10, 1/n2/20/20, n2",
        "same epoch range and both in use, 1/n1/10/30, 1/n2/20/30, n1 n2",
        "later one on an earlier release, 1/n1/30/40, 2/n2, n2",
        "rebuilt group on an earlier release, 1/n1 n3, 2/n2/0/20, n1"
    })
    void retiresEveryOtherPrimary(String description, String earlier, String later, String expectedIds) {
        List<NodeStatus> statuses = List.of(parsePrimary(earlier), parsePrimary(later));

        assertThat(statuses.stream()
                        .filter(status -> ReportedIdentity.findOutrankingPrimary(status, statuses)
                                .isEmpty())
                        .map(NodeStatus::id))
                .as(description)
                .containsExactly(expectedIds.split(" "));
    }

    /** This release recovered n1 at second 2,000,000. An earlier release recorded a promotion of n2. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "later recovery, 0/2000010, 1/n2, 1, recovery from n2, 2000020, n2",
        "later recovery and upgrade, 0/2000010, 1/n2/0/0, 1, recovery from n2, 2000020, n2",
        "earlier recovery, 0/0, 1/n2, 1, recovery from n2, 1999990, n1",
        "abandoned later recovery, 0/2000030, 1/n2, 1, recovery from n2, 2000020, n1",
        "later restart, 0/2000010, 1/n2, 1, no primary, 2000020, n1",
        "event of another epoch range, 0/2000010, 2/n2, 1, recovery from n2, 2000020, n1",
        "recovery from a member with a wrong clock, 0/0, 1/n2 n1, 1, recovery from n2, 2000020, n1 n2"
    })
    void ranksRecoveryOfEarlierReleaseByEventTime(
            String description,
            String usage,
            String otherGroup,
            long eventEpochRange,
            String cause,
            String eventTime,
            String expectedIds) {
        List<NodeStatus> statuses = List.of(parsePrimary("2000001/n1/" + usage), parsePrimary(otherGroup));
        List<GroupEvent> events = List.of(new GroupEvent(
                parseTime(eventTime),
                "g1",
                10,
                GroupEvent.Type.PROMOTION,
                "n2",
                cause,
                null,
                eventEpochRange * 1_000_000 + 1));

        assertThat(statuses.stream()
                        .filter(status -> ReportedIdentity.findOutrankingPrimary(status, statuses, _ -> events)
                                .isEmpty())
                        .map(NodeStatus::id))
                .as(description)
                .containsExactly(expectedIds.split(" "));
    }

    /** After the last use of n1, 6b45cd6 restored a backup to n2 and started it. The event is the one that it records. */
    @Test
    void retiresRecoveryForLaterRestoreByEarlierRelease() {
        NodeStatus recovered = parsePrimary("2000001/n1/0/2000010");
        NodeStatus restored = parsePrimary("1/n2");
        GroupEvent promotion = new GroupEvent(
                parseTime("2000020"),
                "g1",
                10,
                GroupEvent.Type.PROMOTION,
                "n2",
                "no primary since n2 started",
                null,
                restored.epoch());

        Optional<NodeStatus> successor = ReportedIdentity.findOutrankingPrimary(
                recovered, List.of(recovered, restored), _ -> List.of(promotion));

        ExpectedFailure.assertStillFails(
                "bug-earlier-release-restore-ranks-lower",
                () -> assertThat(successor).contains(restored));
    }

    private static NodeStatus parsePrimary(String group) {
        String[] fields = group.split("/", -1);
        Address address = new Address("host", 1);
        List<GroupMember> members = Stream.of(fields[1].split(" "))
                .map(id -> new GroupMember(id, "a", address, address, address, true))
                .toList();
        String id = members.getFirst().id();
        return new NodeStatus(
                id,
                "g1",
                id,
                NodeStatus.Role.PRIMARY,
                NodeStatus.State.RUNNING,
                NodeStatus.Trust.VERIFIED,
                false,
                Long.parseLong(fields[0]) * 1_000_000 + 1,
                id,
                10,
                10,
                10,
                1,
                null,
                0,
                members,
                List.of(),
                List.of(),
                new NodeStatus.Resources(1, 1, false, false, false, Instant.MAX, null),
                new NodeStatus.Traffic(0, 0, null, null),
                fields.length == 2 ? null : new NodeStatus.Usage(parseTime(fields[2]), parseTime(fields[3])));
    }

    private static Instant parseTime(String seconds) {
        return seconds.equals("0")
                ? null
                : Instant.parse("2026-01-01T00:00:00Z").plusSeconds(Long.parseLong(seconds));
    }
}
