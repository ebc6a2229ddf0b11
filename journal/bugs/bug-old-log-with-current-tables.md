# A primary reused log indexes that the tables had applied

**Found by** a model that restored every node's `log/` from an earlier copy, kept `tables/`, and removed the witnesses.

**Symptom.** Ten acknowledged writes were missing on four of five nodes, and `status` reported no problem. An earlier trial with one node had looked harmless.

**Cause.** A promotion compared only logs. The new primary gave applied indexes to new entries, and each node skipped entries up to its own applied index.

**Fix.** An applied entry is committed, whatever the trust of the node that reports it. `CandidateRole` starts no epoch while a promise reports a higher committed
index than its log holds, and copies the tail if some node has it. `Prober` nominates nobody in that state, explains it, and lets `group recover` proceed, which
a reachable majority otherwise forbids. Reports already carried the index, so no message changed, and a nomination by 0.2.0 is refused too.

The rule never delays a correct promotion, because the most received log of a sufficient set holds every committed entry. The simulator's 3,000 seeds still end.

**Rejected.** Continuing automatically from the newest tables: an unreachable node may have newer ones, or the current log. Storing the epoch of the applied entry:
rolled-back nodes use the same epochs again, so equal positions would prove nothing.

**Limit.** The evidence must be reachable at the promotion. If a whole sufficient set lost both its logs and its tables' newer state,
only a consistency check finds the difference. P1 tolerates one rolled-back machine. An
[uncommitted tail](bug-uncommitted-tail-hides-old-logs.md) later needed the applied epoch after all.

**Tests.** `OldLogScenarioTest`, all of whose scenarios fail without the fix, three of them at the new invariant "a primary reuses an index that it has applied".
