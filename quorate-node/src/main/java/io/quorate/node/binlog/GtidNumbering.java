package io.quorate.node.binlog;

import io.quorate.schema.value.GtidSet;
import io.quorate.store.LogHistory;
import io.quorate.store.payload.Ancestor;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Assigns GTIDs to log entries. The source follows from the id of the group that committed an entry. The number is its
 * index, plus one for each additional statement of the earlier entries, because a GTID can have only one DDL statement.
 *
 * @param ancestors oldest first
 * @param statementCounts see {@link BinlogIndex#listStatementCounts}
 */
record GtidNumbering(long groupId, List<Ancestor> ancestors, NavigableMap<Long, Integer> statementCounts) {
    /** The second half of every source: "quorate" after the variant of RFC 9562. */
    private static final long SOURCE_SUFFIX = 0x8071756f72617465L;

    static GtidNumbering read(long groupId, LogHistory history) {
        return new GtidNumbering(
                groupId, history.listAncestors(), history.getBinlogIndex().listStatementCounts());
    }

    static UUID toSource(long groupId) {
        return new UUID(groupId, SOURCE_SUFFIX);
    }

    /** Returns a value of at least 2^30, which the small ids of replicas do not reach. */
    static int toServerId(long groupId) {
        return (int) (groupId >>> 34) | 1 << 30;
    }

    /** Returns the id of the group that logged the entry at {@code index}. */
    long findGroupId(long index) {
        for (Ancestor ancestor : ancestors) {
            if (index <= ancestor.lastIndex()) {
                return ancestor.groupId();
            }
        }
        return groupId;
    }

    /** Returns the number of the last transaction of the entries through {@code index}. */
    long getLastNumber(long index) {
        return index
                + statementCounts.headMap(index, true).values().stream()
                        .mapToLong(count -> count - 1)
                        .sum();
    }

    /** Returns the GTIDs of the entries through {@code lastIndex}. Those of a group whose id is unknown have none. */
    GtidSet listGtids(long lastIndex) {
        GtidSet set = new GtidSet();
        long previousNumber = 0;
        for (Ancestor group : Stream.concat(ancestors.stream(), Stream.of(new Ancestor(groupId, lastIndex)))
                .toList()) {
            long lastNumber = getLastNumber(Math.min(lastIndex, group.lastIndex()));
            if (group.groupId() != Ancestor.UNKNOWN_GROUP_ID) {
                set.addInterval(toSource(group.groupId()), previousNumber + 1, lastNumber);
            }
            previousNumber = lastNumber;
        }
        return set;
    }

    /** Returns the GTIDs in {@code gtids} that a recovery or restore has discarded. */
    GtidSet findDiscardedGtids(GtidSet gtids) {
        GtidSet discarded = new GtidSet();
        for (Ancestor ancestor : ancestors) {
            UUID source = toSource(ancestor.groupId());
            long lastNumber = getLastNumber(ancestor.lastIndex());
            gtids.getIntervals(source)
                    .forEach((first, last) -> discarded.addInterval(source, Math.max(first, lastNumber + 1), last));
        }
        LongStream.concat(
                        listLineageSources().stream().flatMapToLong(source -> findLastNumber(gtids, source)),
                        ancestors.stream()
                                .filter(ancestor -> ancestor.groupId() == Ancestor.UNKNOWN_GROUP_ID)
                                .mapToLong(ancestor -> getLastNumber(ancestor.lastIndex())))
                .forEach(number -> addOtherSuccessors(gtids, number, discarded));
        return discarded;
    }

    /**
     * Adds the GTIDs of the generations outside the lineage that continue it after {@code number}. A client may also
     * read other groups, but each of their sources starts at 1 or continues another source outside the lineage.
     */
    private void addOtherSuccessors(GtidSet gtids, long number, GtidSet discarded) {
        List<UUID> lineageSources = listLineageSources();
        List<UUID> otherSources = gtids.listSources().stream()
                .filter(source -> source.getLeastSignificantBits() == SOURCE_SUFFIX && !lineageSources.contains(source))
                .toList();
        List<UUID> successors = otherSources.stream()
                .filter(source -> number > 0 && gtids.getIntervals(source).firstKey() == number + 1)
                .toList();
        long predecessorCount = otherSources.stream()
                .flatMapToLong(source -> findLastNumber(gtids, source))
                .filter(lastNumber -> lastNumber == number)
                .count();
        if (successors.size() > predecessorCount) {
            successors.forEach(source ->
                    gtids.getIntervals(source).forEach((first, last) -> discarded.addInterval(source, first, last)));
        }
    }

    private List<UUID> listLineageSources() {
        return Stream.concat(ancestors.stream().map(Ancestor::groupId), Stream.of(groupId))
                .map(GtidNumbering::toSource)
                .toList();
    }

    private static LongStream findLastNumber(GtidSet gtids, UUID source) {
        return Stream.ofNullable(gtids.getIntervals(source).lastEntry()).mapToLong(Map.Entry::getValue);
    }
}
