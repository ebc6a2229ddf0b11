package io.quorate.workload.history;

import io.quorate.workload.Findings;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Every read and every final table shows a transaction in all of its rows, in the same order, or in none. */
final class AtomicityChecker {
    private AtomicityChecker() {}

    static void checkHistory(History history, Findings violations) {
        Map<Long, List<Long>> keysByToken = history.writes().stream()
                .filter(write -> write.keys().size() > 1)
                .collect(Collectors.toMap(History.Write::token, History.Write::keys));
        for (History.Read read : history.reads()) {
            findPartialTransactions(read.lists(), keysByToken)
                    .forEach(keys -> violations.add("rows %s show different transactions in %s".formatted(keys, read)));
        }
        for (History.FinalTable table : history.finalTables()) {
            findPartialTransactions(table.lists(), keysByToken)
                    .forEach(keys -> violations.add(
                            "rows %s end with different transactions on %s".formatted(keys, table.node())));
        }
    }

    /** Returns each set of rows that disagree about the transactions which wrote exactly that set. */
    private static Stream<List<Long>> findPartialTransactions(
            Map<Long, List<Long>> lists, Map<Long, List<Long>> keysByToken) {
        return lists.values().stream()
                .flatMap(List::stream)
                .map(keysByToken::get)
                .filter(Objects::nonNull)
                .distinct()
                .filter(keys -> keys.stream()
                                .map(key -> listTransactions(lists.getOrDefault(key, List.of()), keys, keysByToken))
                                .distinct()
                                .count()
                        > 1);
    }

    private static List<Long> listTransactions(List<Long> tokens, List<Long> keys, Map<Long, List<Long>> keysByToken) {
        return tokens.stream()
                .filter(token -> keys.equals(keysByToken.get(token)))
                .toList();
    }
}
