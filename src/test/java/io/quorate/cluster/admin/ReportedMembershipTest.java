package io.quorate.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportedMembershipTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "rebuilt group, 1000001, n1 n3, 2000001, n2, true",
        "group that was never recovered, 7, n1 n3, 2000001, n2, false",
        "recovery from a member, 1000001, n1 n2 n3, 2000001, n2, false",
        "two sole members, 1000001, n1, 2000001, n2, false",
        "two rebuilt groups, 1000001, n1 n3 n5, 2000001, n2 n4, false",
        "same epoch range, 1000001, n1 n3, 1000002, n2, false"
    })
    void outranksOnlyLaterSoleNonMember(
            String description, long epoch, String ids, long otherEpoch, String otherIds, boolean expected) {
        var membership = new ReportedMembership(epoch, Set.of(ids.split(" ")));
        var other = new ReportedMembership(otherEpoch, Set.of(otherIds.split(" ")));

        assertThat(membership.outranksLaterRecovery(other)).as(description).isEqualTo(expected);
    }
}
