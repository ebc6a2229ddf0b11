package io.quorate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ExpectedFailure;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupConfigTest {
    private static final List<GroupConfig> GROUPS =
            List.of(createGroup("g1", "a1", "a2", "a3"), createGroup("g2", "b1", "b2", "b3"));

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "listed members, a1 a2 a3, a1 a2 a3,",
        "replaced members, a1 c2 c3, a1 a2 a3,",
        "half from the other group, a1 b1, a1 a2 a3,",
        "members that were added one at a time, a1 b1 b2, a1 b1,",
        "members of its own file entry, a1 a2 a3, c1,",
        "node that has moved, b1 b2 b3 a3, a1 a2 a3, g2",
        "data of the other group, b1 b2 b3, a1 a2 a3, g2"
    })
    void findsGroupThatListsMostReportedMembers(
            String description, String reportedIds, String knownIds, String expectedGroup) {
        assertThat(GroupConfig.findOtherGroup(
                                "g1", List.of(reportedIds.split(" ")), List.of(knownIds.split(" ")), () -> GROUPS)
                        .orElse(null))
                .as(description)
                .isEqualTo(expectedGroup);
    }

    @Test
    void acceptsMembersThatFileListsInAnotherGroupBeforeTheirMove() {
        var otherGroup =
                GroupConfig.findOtherGroup("g1", List.of("a1", "b1", "b2"), List.of("a1", "a2", "a3"), () -> GROUPS);

        ExpectedFailure.assertStillFails(
                "bug-moved-node-redirects-router", () -> assertThat(otherGroup).isEmpty());
    }

    private static GroupConfig createGroup(String name, String... nodeIds) {
        Address address = new Address("host", 1);
        return new GroupConfig(
                name,
                Stream.of(nodeIds)
                        .map(id -> new NodeConfig(id, name, "a", address, address, address, Path.of(id)))
                        .toList());
    }
}
