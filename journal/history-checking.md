# Checking the promises from client histories

**Problem.** The checkers must judge a black box from outside, on millions of operations with unknown outcomes, and each
must be able to fail.

| Option | Verdict |
|---|---|
| Registers with a search for a linearization | Not built. The search is exponential in concurrent and unknown writes, and an overwritten value hides a lost write. |
| Counters, as in the main job | Cheap enough for peak load, but an unknown write can mask a lost one on the same row, and counters show no order. |
| Lists of unique tokens | Chosen. The final list is the order, so every check is a sorted sweep, and each write is accounted for by name. |

- **Clients stay on one node.** Clients that follow the primary stop talking to a deposed one exactly when it matters.
- **Roles come from SQL.** A client reads `@@read_only` and `@@quorate_epoch` around each request. No node returns to an
  epoch, so equal answers tell under which role the request ran.
- **Cut-over timings** use a postponed migration. Three rounds without a fault measure the time from `complete` to the
  first read of the new layout; faults then fall uniformly in 1.5 times that. Of the first 235, 107 began after a client
  had read the new layout.
- **Partitions** drop messages inside the node, under `--enable-fault-injection`. A proxy would need peer addresses that
  differ by sender, which replicated membership rules out, and packet filters need root.

## What the seeded defects showed about the checkers

- A node patched to serve reads at once after a restart was **not detected** at first. Clients read only the current hot
  rows, which a restarted node had never shown. A client now repeats its last read after it reconnects. The test also
  moved to a patch and a fault that keep the node behind for seconds, so the gain of the repeat alone is not known.
- With a patched quorum, nodes exit on their own invariants when the partition heals, and the run ended without a verdict.
  The history is now checked against the nodes that still serve, and the exit is one more failed check.

## Rules and constants at commit 76fbdddb

Each round combines a change, a scenario and a fault. The 24 changes (`LayoutChange`) are metadata changes, index builds
and rewrites of columns, types, collations, `ENUM` values, indexes, the primary key and `AUTO_INCREMENT`. Three quarters of
the faults begin within milliseconds of the scenario's last request, on either side of its log entry; the rest hit the backfill.

| `--scenarios` | The fault follows |
|---|---|
| `postponed` | `complete` |
| `immediate` | `start`, which is repeated under one `--id` until it is answered |
| `retry` | `retry` of a cancelled migration, or the `complete` of that attempt |
| `revert` | `revert` of a completed migration |
| `queued` | `complete` of a migration behind which another one waits |
| `duplicate`, `duplicate_with_wait` | `complete` of a new unique index, which races with the insert of a duplicate, under each `--on-conflict` setting |

| Checker | Fails if | Shown to fail on nodes patched to |
|---|---|---|
| P1 | An acknowledged token is missing on a node, a refused one is present, or any is repeated | count a restored machine toward a bare majority |
| P2 | Two nodes acknowledge writes in one epoch, or an epoch does after a later one | commit with two of five |
| P3 | A result mixes layouts or has that of a rolled-back migration, the table is missing, or a node's layout goes back | swap the table in two steps |
| P4 | A saved row is missing, a deleted one is back, nodes or indexes differ, an acknowledged control is lost, or a migration completes despite a duplicate or rolls back without cause | drop a tombstone; ignore `pause` |
| P5 | A node without a majority acknowledges a write or reports a successful failover | commit with two of five |
| Linearizability | An operation on the primary is ordered before one that had already completed | commit with two of five; read before an acknowledged write is applied |
| Replica reads | A read is no prefix of the final list, or a node loses or skips a write | serve reads at once after a restart |
| Atomicity | A read or a final table has part of a transaction | apply only the first row of an entry |
| Recovery | A node exits, or writes, a migration or a node do not recover within two minutes | commit with two of five |
| Node verification | A node's log shows a build that failed verification, or a quarantine. Not run with `--cluster`. | lose a table file in each node's first build |
| Group check | `quorate group check` is not `consistent` after the last round | keep an index entry of a changed row |

`FaultBenchIT` compiles those patches into a temporary directory; the product has no defect switch. `PromiseTest` adds

`FailureScenariosIT` runs these on real processes:

- A copy finishes while the nodes restart one after another, at least 25 times, and none returns to zero.
- A replica that missed the cut-over and holds the most received log at a failover never serves the old layout as primary.
- With 60,000 writes unapplied on every replica and one replica dead, killing the primary loses nothing.
- With 50,000 replica reads/s offered across a cut-over, no read fails or is mixed. The test asserts no rate. As a
  benchmark, `quorate bench main-job --no-faults --rows 20000 --writes-per-second 200`, the run is valid only if 99% of the
  reads complete, with a p99 of at most 25 ms from their scheduled time.
- With two nodes left, writes and `quorate failover` are refused with the reason, and the group recovers unaided when a
  third process restarts.
