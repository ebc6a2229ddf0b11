package io.quorate.node.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.check.Finding;
import io.quorate.store.check.EntryDigest;
import io.quorate.store.check.RangeDigest;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RangeVerdictTest {
    private static final Set<String> VOTERS = Set.of("n1", "n2", "n3", "n4", "n5");

    /** A letter is a key and its case the value; '!' is an index mismatch, '0' no entry and '-' no response. */
    private static RangeVerdict compareNodes(String contents, String reference, boolean isPrimaryKey) {
        return RangeVerdict.compareDigests(createDigests(contents), VOTERS, reference, Set.of(), isPrimaryKey);
    }

    private static SortedMap<String, RangeDigest> createDigests(String contents) {
        SortedMap<String, RangeDigest> digests = new TreeMap<>();
        int number = 0;
        for (String content : contents.split(" ", -1)) {
            number++;
            String entries = content.replaceAll("[!0]", "");
            if (!content.equals("-")) {
                digests.put(
                        "n" + number,
                        new RangeDigest(
                                new EntryDigest(entries.length(), entries.hashCode()),
                                null,
                                content.contains("!") ? 1 : 0,
                                entries.chars()
                                        .mapToObj(key -> (long) Character.toLowerCase(key))
                                        .toList()));
            }
        }
        return digests;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ab ab ab ab a  | n1 n2 n3 n4    | 0 | {NO_MAJORITY=[n1, n2, n3, n4, n5]}
            aB aB aB aB ab | n1 n2 n3 n4    | 0 | {NO_MAJORITY=[n1, n2, n3, n4, n5]}
            a a a ab ab    | n1 n2 n3 n4    | 0 | {NO_MAJORITY=[n1, n2, n3, n4, n5]}
            a a ab ab ab   | n1 n2 n3 n4    | 3 | {DIFFERS=[n1, n2]}
            ab ab ab ab -  | n1 n2 n3 n4    | 4 | {}
            ab ab ab ab a  | n1 n2 n3 n4 n5 | 4 | {DIFFERS=[n5]}
            ab ab ab ab a  | n1             | 4 | {DIFFERS=[n5]}
            a a a ab ab    | n1 n2 n3       | 0 | {NO_MAJORITY=[n1, n2, n3, n4, n5]}
            ab ab ab aB aB | n1 n2 n3       | 0 | {NO_MAJORITY=[n1, n2, n3, n4, n5]}
            - ab ab aB aB  | n2 n3          | 0 | {NO_MAJORITY=[n2, n3, n4, n5]}
            a a ab ab ab   | n1 n2          | 3 | {DIFFERS=[n1, n2]}
            """)
    void letsNoSingleUnopenedVoterWinOrLose(String contents, String openedNodes, int confirmedCount, String expected) {
        RangeVerdict verdict = RangeVerdict.compareDigests(
                createDigests(contents), VOTERS, Set.of(openedNodes.split(" ")), null, Set.of(), true);

        assertThat(verdict.confirmedNodes()).hasSize(confirmedCount);
        assertThat(verdict.inconsistentNodes()).hasToString(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            aB aB ab       | n2          | -  | {NO_MAJORITY=[n1, n2, n3]}
            a a ab         | n2          | -  | {NO_MAJORITY=[n1, n2, n3]}
            ab ab a        | n2          | n3 | {DIFFERS=[n3]}
            ab a ab        | n2          | -  | {DIFFERS=[n2]}
            ab ab a        | -           | -  | {DIFFERS=[n3]}
            aB aB aB ab ab | n2 n3       | -  | {NO_MAJORITY=[n1, n2, n3, n4, n5]}
            aB aB ab ab ab | n2          | -  | {DIFFERS=[n1, n2]}
            ab ab a ab -   | n2          | -  | {DIFFERS=[n3]}
            a ab ab ab ab  | n2 n3 n4 n5 | -  | {DIFFERS=[n1]}
            """)
    void letsNoVoterOverruleAnotherThroughItsCopies(String contents, String copies, String damaged, String expected) {
        SortedMap<String, RangeDigest> digests = createDigests(contents);
        Set<String> voters = digests.size() == 3 ? digests.keySet() : VOTERS;

        RangeVerdict verdict = RangeVerdict.compareDigests(digests, voters, null, Set.of(), true)
                .requireIndependentMajority(voters, Set.of(copies.split(" ")), Set.of(damaged), digests, Set.of());

        assertThat(verdict.inconsistentNodes()).hasToString(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            aB aB aB ab ab | NO_MAJORITY | 1 | {NO_MAJORITY=[n1, n2, n3, n4, n5]}
            aB aB aB ab ab | NO_MAJORITY | 2 | {DIFFERS=[n4, n5]}
            a a a ab ab    | EXTRA_ROWS  | 1 | {EXTRA_ROWS=[n4, n5]}
            ab ab ab ab ab | NO_MAJORITY | 1 | {}
            """)
    void overrulesNoDisputedNode(String contents, Finding.Kind kind, long keyspaceId, String expected) {
        OpenFindings findings =
                new OpenFindings(List.of(new Finding(kind, List.of("n1", "n2"), 1, 1, "d.t", "PRIMARY", 1)));

        RangeVerdict verdict = compareNodes(contents, null, true)
                .requireConfirmation(_ -> findings.hasNoMajority(keyspaceId), createDigests(contents), Set.of());

        assertThat(verdict.inconsistentNodes()).hasToString(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            - ab ab ab ab | n1 | 4
            - a a a ab    | n1 | 0
            - - ab ab ab  | n2 | 0
            - - - ab ab   | n1 | 0
            """)
    void confirmsUnanimousRangeThatTheReferenceCannotRead(String contents, String corruptNode, int confirmedCount) {
        SortedMap<String, RangeDigest> digests = createDigests(contents);
        String reference = RangeVerdict.selectReference(digests, "n1", List.of(corruptNode));

        RangeVerdict verdict = RangeVerdict.compareDigests(digests, VOTERS, reference, Set.of(), true);

        assertThat(verdict.confirmedNodes()).hasSize(confirmedCount);
        assertThat(verdict.inconsistentNodes()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ab ab a a a    | {DIFFERS=[n3, n4, n5]}
            a a ab ab a    | {DIFFERS=[n3, n4]}
            ab - a a a     | {}
            """)
    void overrulesNodesThatARepairHasNotCompared(String contents, String expected) {
        assertThat(RangeVerdict.compareDigests(createDigests(contents), VOTERS, null, Set.of("n3", "n4", "n5"), true)
                        .inconsistentNodes())
                .hasToString(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ab 0 0 0 ab    | {DIFFERS=[n2, n3, n4]}
            a a a ab ab    | {DIFFERS=[n4, n5]}
            - a a a ab     | {}
            """)
    void comparesWithTheReferenceInsteadOfTheMajority(String contents, String expected) {
        assertThat(compareNodes(contents, "n1", true).inconsistentNodes()).hasToString(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ab ab ab ab ab    | true  | 5 | {}
            ab ab ab - -      | true  | 3 | {}
            ab ab - - -       | true  | 0 | {}
            ab ab - - - ab    | true  | 0 | {}
            0 ab ab ab aB     | true  | 3 | {DIFFERS=[n1, n5]}
            0 0 0 ab ab       | true  | 3 | {EXTRA_ROWS=[n4, n5]}
            ab ab ab ab c     | true  | 4 | {EXTRA_ROWS=[n5]}
            0 0 0 ab ab       | false | 3 | {}
            ab ab a - -       | true  | 0 | {NO_MAJORITY=[n1, n2, n3]}
            ab ab ab ab ab!   | false | 5 | {DIFFERS=[n5]}
            ab! ab! ab! ab ab | false | 5 | {INDEX_MISMATCH=[n1, n2, n3]}
            """)
    void repairsOnlyNodesThatAnIntactMajorityCanReplace(
            String contents, boolean isPrimaryKey, int confirmedCount, String expected) {
        RangeVerdict verdict = compareNodes(contents, null, isPrimaryKey);
        assertThat(verdict.confirmedNodes()).hasSize(confirmedCount);
        assertThat(verdict.inconsistentNodes()).hasToString(expected);
    }
}
