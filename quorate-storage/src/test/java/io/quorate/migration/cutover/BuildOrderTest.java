package io.quorate.migration.cutover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class BuildOrderTest {
    @Test
    void parsesItsNamesAndListsThemForAnotherValue() {
        assertThat(BuildOrder.parseName("replicas_first")).isEqualTo(BuildOrder.REPLICAS_FIRST);
        assertThatThrownBy(() -> BuildOrder.parseName("last"))
                .hasMessage(
                        "invalid quorate.build.order=last, expected one of [all_nodes, early_switchover, replicas_first]");
    }
}
