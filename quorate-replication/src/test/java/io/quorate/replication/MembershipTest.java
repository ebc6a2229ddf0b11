package io.quorate.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Enumerates the sets of voters as bit masks. */
class MembershipTest {
    /** One node of the intersection may have been rolled back, and the other still remembers. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5, 6, 7})
    void setWithUnverifiedNodesSharesTwoNodesWithEachMajorityOfAnAdjacentMembership(int voterCount) {
        for (int otherVoterCount = Math.max(2, voterCount - 1); otherVoterCount <= voterCount + 1; otherVoterCount++) {
            for (int majority : listSufficientSets(otherVoterCount, TrustState.VERIFIED)) {
                assertThat(listSufficientSets(voterCount, TrustState.UNVERIFIED))
                        .allMatch(set -> Integer.bitCount(set & majority) >= 2);
            }
        }
    }

    private static List<Integer> listSufficientSets(int voterCount, TrustState trust) {
        Membership membership = new Membership(IntStream.range(0, voterCount)
                .mapToObj(index -> new Member(new NodeId("n" + index), "", true, 0, 0))
                .toList());
        return IntStream.range(0, 1 << voterCount)
                .filter(set -> membership.isSufficient(
                        member -> (set & (1 << membership.members().indexOf(member))) != 0 ? trust : TrustState.STALE))
                .boxed()
                .toList();
    }
}
