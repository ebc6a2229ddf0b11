package io.quorate.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.OperationException;
import io.quorate.base.OperationException.Kind;
import io.quorate.cluster.GroupConfig;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GroupResultsTest {
    @Test
    void reportsPartialRefusalAsFailure() {
        GroupResults<String> outcomes = callGroups(Map.of("g10", Kind.REFUSED));

        outcomes.throwIfAllFailed();
        assertThat(outcomes.results().keySet()).containsExactly("g9", "g1");
        assertThat(outcomes.getCommonFailureKind()).isEqualTo(Kind.FAILED);
        assertThat(outcomes.withoutFailures(Kind.REFUSED).failures()).isEmpty();
    }

    @Test
    void reportsRefusalOnlyIfEveryGroupRefused() {
        GroupResults<String> refusals = callGroups(Map.of("g9", Kind.REFUSED, "g10", Kind.REFUSED, "g1", Kind.REFUSED));
        GroupResults<String> mixed =
                callGroups(Map.of("g9", Kind.REFUSED, "g10", Kind.OUTCOME_UNKNOWN, "g1", Kind.REFUSED));

        assertThat(refusals.getCommonFailureKind()).isEqualTo(Kind.REFUSED);
        assertThat(mixed.getCommonFailureKind()).isEqualTo(Kind.FAILED);
        assertThatThrownBy(refusals::throwIfAllFailed).hasMessage("g9");
    }

    @Test
    void describesEachFailureWithItsOwnGroups() {
        assertThat(callGroups(Map.of("g9", Kind.NOT_FOUND, "g1", Kind.UNREACHABLE))
                        .describeFailures())
                .isEqualTo("g9,g1: in g9: g9; in g1: g1");
    }

    private static GroupResults<String> callGroups(Map<String, Kind> failureKinds) {
        List<GroupConfig> groups = Stream.of("g9", "g10", "g1")
                .map(name -> new GroupConfig(name, List.of()))
                .toList();
        return GroupResults.callGroups(groups, group -> {
            if (failureKinds.containsKey(group.name())) {
                throw new OperationException(failureKinds.get(group.name()), group.name());
            }
            return group.name();
        });
    }
}
