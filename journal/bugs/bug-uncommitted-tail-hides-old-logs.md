# An uncommitted tail hid that every log was rolled back

**Found by** a model that tested membership changes and recoveries (`membership/known-a3-uncommitted-tail-hides-rolled-back-logs`).

**Symptom.** The former primary was promoted, and lacked five acknowledged rows that four replicas served.

**Cause.** The [check for rolled-back logs](bug-old-log-with-current-tables.md) compared only indexes, and the tail was longer than the replicas' tables.

**Fix.** From group version 5 the tables record the epoch of the last applied control entry. A starting node whose log ends in an earlier epoch appends that epoch to its
reports, and no log of an earlier epoch is promoted. Equal epochs prove nothing, as the first fix noted, but unequal ones do. A recovery from such a node discards its own
tail, which it formerly applied on top of the newer tables. `status` uses the same rule.

**Rejected.** Counting the logs that reach the applied index: that cannot be told from four old logs and a current one, which must continue.

**Cost.** One metadata write for each promotion or membership change. Reports grow by 8 bytes only in this state.

**Tests.** `OldLogScenarioTest`: `promotesNoNodeWhoseUncommittedTail...`, `discardsUncommittedTail...`. The simulator's tables record the epoch in every seed.
