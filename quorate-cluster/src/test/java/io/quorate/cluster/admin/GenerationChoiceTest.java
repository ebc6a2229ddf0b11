package io.quorate.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.GenerationId;
import io.quorate.cluster.GroupConfig;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GenerationChoiceTest {
    /** A report is {@code NODE GROUP_ID EPOCH_RANGE MEMBERS [GENERATION]}, where each digit is one node. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            one generation                            |     | 1 o 0 123, 2 o 0 123                 | o |
            no data                                   |     | 1 - 0 -                              |   |
            the file prevails over epochs             | 2-b | 1 a 9 1, 2 b 5 2                     | b |
            the file prevails over size               | 2-b | 1 a 9 134, 3 a 9 134, 2 b 5 2        | b |
            the file names the original group         | 2-o | 1 a 9 1 1-a, 2 o 0 123               | o |
            only other data is reachable              | 2-b | 1 a 9 1 1-a                          | b | names generation=2-b
            an outdated file                          | 1-a | 1 a 9 1 1-a, 2 b 5 2 2-b             | b |
            an empty node has the current file        | 1-a | 1 a 9 1 1-a, 3 - 0 - 2-b             | b | file of a node names
            only the nodes' files name one            |     | 1 a 9 1 1-a, 2 b 5 2 2-b             | b |
            equal numbers, one in the own file        | 1-b | 1 a 9 1 1-a, 2 b 5 2 1-b             | b |
            equal numbers in the nodes' files         |     | 1 a 9 1 1-a, 2 b 5 2 1-b             |   | 'generation: 2-GROUP_ID'
            a recovery and the original group         |     | 4 a 9 4, 2 o 0 123, 3 o 0 123        | a |
            a recovery from a member of another       |     | 1 a 5 12, 2 b 9 2                    | b |
            two recoveries without a common member    |     | 1 a 5 1, 2 b 9 2, 3 o 0 123          |   | 'generation: 1-GROUP_ID'
            a rebuilt group and a later sole member   |     | 1 a 5 13, 3 a 5 13, 2 b 9 2          |   | 'generation: 1-GROUP_ID'
            a restore with the epochs of a backup     |     | 1 a 9 1, 2 b 1 2                     |   | 'generation: 1-GROUP_ID'
            a new group and a node of the former one  |     | 1 o 0 123, 2 n 0 123, 3 n 0 123      | n |
            one node of each of two original groups   |     | 1 o 0 123, 2 n 0 123                 |   | 'generation: 1-GROUP_ID'
            """, quoteCharacter = '"')
    void selectsCurrentGeneration(
            String description, String listed, String reports, String expectedGroupId, String expectedProblem) {
        GenerationChoice choice = GenerationChoice.select(
                new GroupConfig("g1", List.of(), listed == null ? null : parseGeneration(listed)),
                Stream.of(reports.split(", "))
                        .map(GenerationChoiceTest::parseReport)
                        .toList());

        assertThat(choice.groupId()).as(description).isEqualTo(expectedGroupId);
        if (expectedProblem == null) {
            assertThat(choice.problem()).isNull();
        } else {
            assertThat(choice.problem()).contains(expectedProblem);
            assertThat(choice.excludesGroupId("a")).isTrue();
        }
    }

    private static GenerationReport parseReport(String text) {
        String[] fields = text.split(" ", -1);
        return new GenerationReport(
                fields[0],
                fields[1].equals("-") ? null : fields[1],
                Long.parseLong(fields[2]) * 1_000_000 + 1,
                fields[3].equals("-") ? Set.of() : Set.of(fields[3].split("")),
                fields.length > 4 ? parseGeneration(fields[4]) : null);
    }

    private static GenerationId parseGeneration(String text) {
        return new GenerationId(Long.parseLong(text.substring(0, 1)), text.substring(2));
    }
}
