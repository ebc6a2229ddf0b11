package io.quorate.node.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.check.Finding;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuarantineDecisionTest {
    private static final List<String> VOTERS = List.of("n1", "n2", "n3", "n4", "n5");

    /** In {@code states}, 'i' is an intact node, 'd' a damaged one and '-' one that does not respond. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            EXTRA_ROWS | iiiii | [n1, n2] | false
            EXTRA_ROWS | iidii | [n1]     | true
            EXTRA_ROWS | iiddi | []       | true
            EXTRA_ROWS | ddiii | [n1, n2] | false
            DIFFERS    | iiddi | [n1, n2] | false
            DIFFERS    | iiddd | [n1]     | true
            DIFFERS    | iidd- | [n1]     | true
            """)
    void keepsEnoughNodesInService(Finding.Kind kind, String states, String expectedNodes, boolean hasExemption) {
        Map<String, Boolean> damage = new HashMap<>();
        for (int index = 0; index < states.length(); index++) {
            if (states.charAt(index) != '-') {
                damage.put(VOTERS.get(index), states.charAt(index) == 'd');
            }
        }

        QuarantineDecision decision = QuarantineDecision.chooseNodes(
                List.of(new Finding(kind, List.of("n1", "n2"), 7, 3, "shop.items", "PRIMARY", 50)),
                Set.copyOf(VOTERS),
                damage,
                new CheckState(PassProgress.INITIAL, new OpenFindings(List.of()), null));

        assertThat(decision.reasons().keySet()).hasToString(expectedNodes);
        assertThat(decision.exemptFindings().isEmpty()).isNotEqualTo(hasExemption);
    }
}
