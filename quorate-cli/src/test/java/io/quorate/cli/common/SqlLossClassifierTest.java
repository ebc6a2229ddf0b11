package io.quorate.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;

class SqlLossClassifierTest {
    private static final String DEFINITION = "CREATE TABLE t (id INT PRIMARY KEY, price DECIMAL(10,2))";

    private final SqlLossClassifier classifier = new SqlLossClassifier();

    @Test
    void findsOnlyAColumnThatLosesDigits() {
        assertThat(classifier.findLossyColumn("d", "ALTER TABLE t CHANGE price cost INT", (_, _) -> DEFINITION))
                .isPresent();
        assertThat(classifier.findLossyColumn("d", "ALTER TABLE t MODIFY price DECIMAL(12,4)", (_, _) -> DEFINITION))
                .isEmpty();
    }

    @Test
    void readsNoDefinitionForAStatementThatConvertsNothing() {
        assertThat(classifier.findLossyColumn("d", "ALTER TABLE t ADD KEY (price)", (_, _) -> fail()))
                .isEmpty();
        assertThat(classifier.findLossyColumn("d", "ALTER TABLE", (_, _) -> fail()))
                .isEmpty();
    }
}
