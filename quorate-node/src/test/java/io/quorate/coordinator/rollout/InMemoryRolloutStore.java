package io.quorate.coordinator.rollout;

import io.quorate.base.OperationException;
import io.quorate.cluster.admin.Json;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/** Stores the same JSON documents as {@link SqlRolloutStore}. */
final class InMemoryRolloutStore implements RolloutStore {
    private final SequencedMap<String, Rollout> rollouts = new LinkedHashMap<>();

    private final Map<String, String> restoreIds = new HashMap<>();

    volatile boolean failsLists;

    synchronized void restoreRollout(Rollout backup) {
        rollouts.put(backup.getId(), backup.handleStoreRestore("restored"));
    }

    @Override
    public synchronized Optional<Rollout> findRollout(String id) {
        return Optional.ofNullable(rollouts.get(id));
    }

    @Override
    public synchronized List<Rollout> listUnsettledRollouts() {
        if (failsLists) {
            throw new OperationException(OperationException.Kind.UNREACHABLE, "no primary");
        }
        return rollouts.values().stream()
                .filter(rollout -> !rollout.isSettled())
                .toList();
    }

    @Override
    public synchronized List<Rollout> listNewestRollouts(int limit) {
        return rollouts.reversed().values().stream()
                .sorted(Comparator.comparing(Rollout::createdAt).reversed())
                .limit(limit)
                .toList();
    }

    @Override
    public synchronized List<Rollout> listRolloutsSince(Instant time) {
        return rollouts.values().stream()
                .filter(rollout -> rollout.createdAt().toEpochMilli() >= time.toEpochMilli())
                .toList();
    }

    @Override
    public synchronized boolean compareAndSet(Rollout rollout) {
        boolean matches = findRollout(rollout.getId()).map(Rollout::revision).orElse(0L) == rollout.revision() - 1;
        if (matches) {
            rollouts.put(rollout.getId(), SqlRolloutStore.decodeRollout(1, Json.MAPPER.writeValueAsBytes(rollout)));
        }
        return matches;
    }

    @Override
    public synchronized Map<String, String> readRestoreIds() {
        return Map.copyOf(restoreIds);
    }

    @Override
    public synchronized void saveRestoreId(String group, String restoreId) {
        restoreIds.put(group, restoreId);
    }
}
