package io.quorate.workload.history;

import io.quorate.workload.Findings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Checks reads and writes against the order of each final list. That order is the only candidate for a linearization,
 * so no search is needed: an operation must come after everything that had completed on its row when it was sent.
 */
final class OrderChecker {
    private final History history;
    private final Findings violations;
    private final Map<Long, History.Write> writesByToken = new HashMap<>();
    /** For each row, the list length that a completed operation has shown to be committed. */
    private final Map<Long, RunningMaximum> committedLengths = new HashMap<>();

    private OrderChecker(History history, Findings violations) {
        this.history = history;
        this.violations = violations;
        for (History.Write write : history.writes()) {
            writesByToken.put(write.token(), write);
            if (write.isAcknowledged()) {
                write.keys()
                        .forEach(key -> getLengths(committedLengths, key)
                                .addValue(
                                        write.time().endNanos(),
                                        history.getFinalList(key).indexOf(write.token()) + 1L));
            }
        }
        history.reads().forEach(read -> addLengths(committedLengths, read));
    }

    /** Writes, and reads on the primary, are linearizable. */
    static void checkLinearizability(History history, Findings violations) {
        OrderChecker checker = new OrderChecker(history, violations);
        history.finalTables().getFirst().lists().forEach(checker::checkWriteOrder);
        history.reads().stream()
                .filter(History.Read::onPrimary)
                .forEach(read -> checker.checkRead(
                        read, checker.committedLengths, read.time().startNanos()));
    }

    /** Reads on any node see a prefix of the committed writes that never moves backwards. */
    static void checkReplicaReads(History history, Findings violations) {
        OrderChecker checker = new OrderChecker(history, violations);
        history.reads().stream()
                .collect(Collectors.groupingBy(History.Read::node))
                .values()
                .forEach(checker::checkReadsOfNode);
    }

    private static RunningMaximum getLengths(Map<Long, RunningMaximum> lengthsByKey, long key) {
        return lengthsByKey.computeIfAbsent(key, _ -> new RunningMaximum());
    }

    private static void addLengths(Map<Long, RunningMaximum> lengthsByKey, History.Read read) {
        read.lists()
                .forEach((key, list) ->
                        getLengths(lengthsByKey, key).addValue(read.time().endNanos(), list.size()));
    }

    private void checkWriteOrder(long key, List<Long> finalList) {
        for (int index = 0; index < finalList.size(); index++) {
            History.Write write = writesByToken.get(finalList.get(index));
            if (write == null || !write.keys().contains(key)) {
                violations.add(
                        "row %d has token %d, which no client appended to it".formatted(key, finalList.get(index)));
            } else if (index
                    < getLengths(committedLengths, key)
                            .getMaximumBefore(write.time().startNanos())) {
                violations.add("in row %d = %s, an operation that had completed earlier follows %s"
                        .formatted(key, finalList, write));
            }
        }
    }

    private void checkReadsOfNode(List<History.Read> reads) {
        Map<Long, RunningMaximum> shownLengths = new HashMap<>();
        RunningMaximum newestShownWriteNanos = new RunningMaximum();
        for (History.Read read : reads) {
            addLengths(shownLengths, read);
            newestShownWriteNanos.addValue(read.time().endNanos(), findNewestWriteNanos(read));
        }
        for (History.Read read : reads) {
            // A node that has shown a write has applied everything that was committed before that write was sent.
            long prefixNanos = Math.max(
                    findNewestWriteNanos(read),
                    newestShownWriteNanos.getMaximumBefore(read.time().startNanos()));
            if (checkRead(read, shownLengths, read.time().startNanos())) {
                checkRead(read, committedLengths, prefixNanos);
            }
        }
    }

    private long findNewestWriteNanos(History.Read read) {
        return read.lists().values().stream()
                .filter(list -> !list.isEmpty())
                .map(list -> writesByToken.get(list.getLast()))
                .filter(Objects::nonNull)
                .mapToLong(write -> write.time().startNanos())
                .max()
                .orElse(0);
    }

    /** Returns whether each list is a prefix of the final one, at least as long as it was before {@code nanos}. */
    private boolean checkRead(History.Read read, Map<Long, RunningMaximum> lengthsByKey, long nanos) {
        for (Map.Entry<Long, List<Long>> row : read.lists().entrySet()) {
            List<Long> finalList = history.getFinalList(row.getKey());
            int length = row.getValue().size();
            long minLength = getLengths(lengthsByKey, row.getKey()).getMaximumBefore(nanos);
            if (length < minLength
                    || length > finalList.size()
                    || !finalList.subList(0, length).equals(row.getValue())) {
                violations.add("expected row %d to be a prefix of %s with at least %d tokens in %s"
                        .formatted(row.getKey(), finalList, minLength, read));
                return false;
            }
        }
        return true;
    }
}
