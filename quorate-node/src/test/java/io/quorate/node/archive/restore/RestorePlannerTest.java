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
        assertThat(RestorePlanner.planRestore(timelines, RestorePoint.LATEST, null)
                        .getFirst()
                        .base()
                        .groupId())
                .isEqualTo(2);
    }
}
