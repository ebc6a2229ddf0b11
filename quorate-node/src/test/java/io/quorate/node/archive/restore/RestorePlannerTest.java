package io.quorate.node.archive.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.node.archive.format.CommitTimes;
import io.quorate.node.archive.format.ObjectName;
import io.quorate.node.archive.format.Timeline;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The entry at each index has ten times that index as its commit time. */
class RestorePlannerTest {
    private static ObjectName.Base createBase(long index) {
        return new ObjectName.Base(1, index, 10 * index);
    }

    private static ObjectName.Segment createSegment(long firstIndex, long lastIndex) {
        return new ObjectName.Segment(1, firstIndex, lastIndex, 10 * lastIndex, false);
    }

    private static RestorePoint createTimePoint(long micros) {
        return RestorePoint.ofTime(CommitTimes.toInstant(micros));
    }

    private static List<Timeline.Window> planRestore(RestorePoint point, ObjectName... names) {
        return RestorePlanner.planRestore(List.of(new Timeline(1, List.of(names))), point, null);
    }

    @Test
    void plansExactlyTheIndexesThatABaseAndAnUnbrokenLogReach() {
        Random random = new Random(1);
        for (int round = 0; round < 300; round++) {
            List<ObjectName> names = new ArrayList<>();
            BitSet logged = new BitSet();
            BitSet restorable = new BitSet();
            for (int count = 0; count < 10; count++) {
                int firstIndex = 1 + random.nextInt(30);
                int lastIndex = firstIndex + random.nextInt(6);
                names.add(createSegment(firstIndex, lastIndex));
                logged.set(firstIndex, lastIndex + 1);
            }
            for (int index : random.ints(2, 1, 30).distinct().toArray()) {
                names.add(createBase(index));
                restorable.set(index, logged.nextClearBit(index + 1));
            }
            for (int index = 1; index < 40; index++) {
                for (RestorePoint point : List.of(RestorePoint.beforeIndex(index + 1), createTimePoint(10L * index))) {
                    if (restorable.get(index)) {
                        assertWindowsReach(planRestore(point, names.toArray(ObjectName[]::new)), index);
                    } else {
                        assertThatThrownBy(() -> planRestore(point, names.toArray(ObjectName[]::new)))
                                .hasMessageContaining("the archive covers");
                    }
                }
            }
        }
    }

    private static void assertWindowsReach(List<Timeline.Window> windows, long index) {
        assertThat(windows).isNotEmpty();
        for (Timeline.Window window : windows) {
            long reachedIndex = window.base().index();
            assertThat(reachedIndex).isLessThanOrEqualTo(index);
            for (ObjectName.Segment segment : window.segments()) {
                assertThat(segment.firstIndex()).isLessThanOrEqualTo(reachedIndex + 1);
                reachedIndex = segment.lastIndex();
            }
            assertThat(reachedIndex).isGreaterThanOrEqualTo(index);
        }
    }

    @Test
    void refusesTheLatestPointAndATimeBehindAGap() {
        for (RestorePoint point : List.of(RestorePoint.LATEST, createTimePoint(41))) {
            assertThatThrownBy(() -> planRestore(point, createBase(2), createSegment(3, 4), createSegment(7, 9)))
                    .hasMessageContaining("gap at indexes 5 to 6");
        }
    }

    /** A replaced majority, or a clone with the same key, can still write to the archive. */
    @Test
    void takesTheLatestPointOfTheRunningGroupAlthoughAnotherGenerationIsNewer() {
        List<Timeline> timelines = List.of(
                new Timeline(1, List.of(createBase(2), createSegment(3, 9))),
                new Timeline(2, List.of(new ObjectName.Base(2, 5, 500))));

        assertThat(RestorePlanner.planRestore(timelines, RestorePoint.LATEST, 1L))
                .extracting(Timeline.Window::base)
                .containsExactly(createBase(2));
    }

    @Test
    void needsAChoiceBetweenGenerationsThatBothHaveThePoint() {
        List<Timeline> timelines = List.of(
                new Timeline(1, List.of(createBase(2), createSegment(3, 9))),
                new Timeline(2, List.of(new ObjectName.Base(2, 5, 500))));

        assertThatThrownBy(() -> RestorePlanner.planRestore(timelines, RestorePoint.beforeIndex(6), null))
                .hasMessageContaining("--group-id");
        assertThat(RestorePlanner.planRestore(timelines, RestorePoint.beforeIndex(6), 2L)
                        .getFirst()
                        .base()
                        .groupId())
                .isEqualTo(2);
        assertThat(RestorePlanner.planRestore(timelines, createTimePoint(50), 2L)
                        .getFirst()
                        .base()
                        .groupId())
                .isEqualTo(1);
        assertThatThrownBy(() -> RestorePlanner.planRestore(timelines, RestorePoint.LATEST, null))
                .hasMessageContaining("--group-id");
    }

    @Test
    void refusesTheLatestPointOfAnArchiveThatLacksTheCurrentGeneration() {
        List<Timeline> timelines = List.of(new Timeline(1, List.of(createBase(2), createSegment(3, 9))));

        assertThatThrownBy(() -> RestorePlanner.planRestore(timelines, RestorePoint.LATEST, 2L))
                .hasMessageContaining("group_id=0000000000000002, which lacks the latest point");
        assertWindowsReach(RestorePlanner.planRestore(timelines, createTimePoint(50), 2L), 5);
    }

    @Test
    void takesNoTimeFromAGenerationThatBeganWhileTheGroupContinued() {
        Timeline original = new Timeline(1, List.of(createBase(2), createSegment(3, 9)));
        ObjectName lastSegment = new ObjectName.Segment(2, 6, 7, 200, false);
        List<Timeline> withCopy =
                List.of(original, new Timeline(2, List.of(new ObjectName.Base(2, 5, 60), lastSegment)));
        List<Timeline> withSuccessor =
                List.of(original, new Timeline(2, List.of(new ObjectName.Base(2, 5, 91), lastSegment)));

        for (Long currentGroupId : new Long[] {null, 1L}) {
            assertThatThrownBy(() -> RestorePlanner.planRestore(withCopy, createTimePoint(150), currentGroupId))
                    .hasMessageContaining("--group-id");
            assertWindowsReach(RestorePlanner.planRestore(withCopy, createTimePoint(50), currentGroupId), 5);
        }
        assertWindowsReach(RestorePlanner.planRestore(withSuccessor, createTimePoint(150), null), 7);
    }

    @Test
    void takesNoTimeFromACopyThatIsOlderThanTheCurrentGeneration() {
        Timeline copy = new Timeline(1, List.of(createBase(2), createSegment(3, 9)));
        Timeline current = new Timeline(2, List.of(new ObjectName.Base(2, 5, 60)));

        for (Long currentGroupId : new Long[] {null, 2L}) {
            assertThatThrownBy(() ->
                            RestorePlanner.planRestore(List.of(current, copy), createTimePoint(80), currentGroupId))
                    .hasMessageContaining("--group-id");
        }
    }

    @Test
    void disputesAClusterFileThatNamesACopyOrAReplacedGeneration() {
        Timeline original = new Timeline(1, List.of(createBase(2), createSegment(3, 9)));
        List<Timeline> withCopy = List.of(original, new Timeline(2, List.of(new ObjectName.Base(2, 5, 60))));
        List<Timeline> withSuccessor = List.of(original, new Timeline(2, List.of(new ObjectName.Base(2, 5, 91))));

        assertThat(RestorePlanner.isDisputed(withCopy, 1)).isFalse();
        assertThat(RestorePlanner.isDisputed(withCopy, 2)).isTrue();
        assertThat(RestorePlanner.isDisputed(withSuccessor, 1)).isTrue();
        assertThat(RestorePlanner.isDisputed(withSuccessor, 2)).isFalse();
    }

    @Test
    void acceptsOnlyAncestorsAndTheGenerationsThatFollowOne() {
        List<Timeline> timelines = LongStream.rangeClosed(1, 4)
                .mapToObj(id -> new Timeline(id, List.of(new ObjectName.Base(id, 5, 100 * id))))
                .toList();

        for (long selectedId : List.of(2L, 3L, 4L)) {
            RestorePlanner.checkLineage(timelines, selectedId, 4, List.of(2L));
        }
        assertThatThrownBy(() -> RestorePlanner.checkLineage(timelines, 1, 4, List.of(2L)))
                .hasMessageContaining("only group_id=0000000000000001");
        assertThatThrownBy(() -> RestorePlanner.checkLineage(timelines, 3, 4, List.of()))
                .hasMessageContaining("--group-id");
    }

    @Test
    void findsTheNewestTimelineThatStartsAfterTheEndOfTheSelectedOne() {
        List<Timeline> timelines = List.of(
                new Timeline(1, List.of(new ObjectName.Base(1, 5, 100))),
                new Timeline(2, List.of(new ObjectName.Base(2, 5, 200), new ObjectName.Base(2, 9, 400))),
                new Timeline(3, List.of(new ObjectName.Base(3, 5, 300))));

        assertThat(RestorePlanner.findLastSuccessorId(timelines, 1)).contains(3L);
        assertThat(RestorePlanner.findLastSuccessorId(timelines, 2)).isEmpty();
        assertThat(RestorePlanner.findLastSuccessorId(timelines, 3)).isEmpty();
    }

    @Test
    void usesNoBaseOfADamagedNode() {
        ObjectName[] names = {
            createBase(2),
            createBase(4),
            createBase(7),
            createSegment(3, 9),
            new ObjectName.DamagedBase(1, 2),
            new ObjectName.DamagedBase(1, 7)
        };

        assertThat(planRestore(RestorePoint.LATEST, names))
                .extracting(Timeline.Window::base)
                .containsExactly(createBase(4));
        assertThatThrownBy(() -> planRestore(createTimePoint(30), names)).hasMessageContaining("--allow-unconfirmed");
    }

    @Test
    void refusesOnlyTheTimesBesideEntriesOfAWrongClock() {
        // The entries 5 to 8 have the time of a clock that showed 1000 at the time 50.
        ObjectName[] names = {
            createBase(1),
            createSegment(2, 3),
            createSegment(4, 4),
            new ObjectName.Segment(1, 5, 8, 1000, false),
            new ObjectName.Segment(1, 9, 9, 1100, false),
            new ObjectName.Segment(1, 10, 10, 1200, false),
            new ObjectName.ClockConflict(1, 60, 1000)
        };

        for (long micros : new long[] {55, 500, 1000}) {
            assertThatThrownBy(() -> planRestore(createTimePoint(micros), names))
                    .hasMessageContaining("--before-index");
        }
        assertWindowsReach(planRestore(createTimePoint(30), names), 3);
        assertWindowsReach(planRestore(createTimePoint(1100), names), 9);
        assertWindowsReach(planRestore(RestorePoint.beforeIndex(7), names), 6);
        assertWindowsReach(planRestore(RestorePoint.LATEST, names), 10);
    }
}
