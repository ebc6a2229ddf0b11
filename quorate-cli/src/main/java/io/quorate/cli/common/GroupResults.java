package io.quorate.cli.common;

import io.quorate.base.OperationException;
import io.quorate.base.OperationException.Kind;
import io.quorate.base.Parallel;
import io.quorate.cluster.GroupConfig;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** The result or the failure of one call to each of several groups, by group name and in the order of the groups. */
public record GroupResults<R>(SequencedMap<String, R> results, SequencedMap<String, OperationException> failures) {
    /** Runs {@code call} for all {@code groups} concurrently, and waits for every call. */
    public static <R> GroupResults<R> callGroups(List<GroupConfig> groups, Function<GroupConfig, R> call) {
        Map<String, R> results = new ConcurrentHashMap<>();
        Map<String, OperationException> failures = new ConcurrentHashMap<>();
        Parallel.runAll(groups, groups.size(), group -> {
            try {
                results.put(group.name(), call.apply(group));
            } catch (OperationException e) {
                failures.put(group.name(), e);
            }
        });
        return new GroupResults<>(sortByGroup(results, groups), sortByGroup(failures, groups));
    }

    public GroupResults<R> withoutFailures(Kind kind) {
        SequencedMap<String, OperationException> remaining = new LinkedHashMap<>(failures);
        remaining.values().removeIf(failure -> failure.getKind() == kind);
        return new GroupResults<>(results, remaining);
    }

    /** Lists the groups that failed, and then each distinct failure, with its own groups if there are several. */
    public String describeFailures() {
        Map<String, StringJoiner> groupsByMessage = new LinkedHashMap<>();
        failures.forEach((group, failure) -> groupsByMessage
                .computeIfAbsent(failure.getMessage(), _ -> new StringJoiner(","))
                .add(group));
        StringJoiner description = new StringJoiner("; ", String.join(",", failures.keySet()) + ": ", "");
        groupsByMessage.forEach((message, groups) ->
                description.add(groupsByMessage.size() == 1 ? message : "in " + groups + ": " + message));
        return description.toString();
    }

    /** Throws the first failure, if there is one and no group has a result. */
    public void throwIfAllFailed() {
        if (results.isEmpty() && !failures.isEmpty()) {
            throw failures.firstEntry().getValue();
        }
    }

    /** Returns the kind with which every group failed, or {@code FAILED} if the outcomes differ. */
    public Kind getCommonFailureKind() {
        List<Kind> kinds = failures.values().stream()
                .map(OperationException::getKind)
                .distinct()
                .toList();
        return results.isEmpty() && kinds.size() == 1 ? kinds.getFirst() : Kind.FAILED;
    }

    private static <V> SequencedMap<String, V> sortByGroup(Map<String, V> values, List<GroupConfig> groups) {
        SequencedMap<String, V> sorted = new LinkedHashMap<>();
        for (GroupConfig group : groups) {
            V value = values.get(group.name());
            if (value != null) {
                sorted.put(group.name(), value);
            }
        }
        return sorted;
    }
}
