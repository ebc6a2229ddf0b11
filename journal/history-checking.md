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
