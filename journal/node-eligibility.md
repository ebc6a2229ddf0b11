# One function decides what a node may do

## Problem

Whether a node serves reads, may be promoted and may be copied was assembled from five classes, which called each other
through callbacks that setters injected. Every callback had a permissive default, so a quarantined node stayed out of
service only because `Node.startServices` created the consistency check before it started replication. A read walked
three nested callbacks and about ten volatile fields, in an order that two comments explained: a guard had to be read before
the suspension that replaces it. No unit test could reach the combined rule.

## Options

| Option | For | Against |
|---|---|---|
| Sample every fact into a record for each read | No owner can forget to report a change | Allocates unless escape analysis succeeds, and keeps the order of the reads as a proof obligation |
| The replication thread samples and publishes | One writer | A listing must refuse reads before apply stores it, which is earlier than the next poll |
| Owners update one atomic reference that holds the condition and its evaluation | A read is one volatile load and the clock; all changes are totally ordered | An owner must report each change |

The third was built; the others were rejected on paper. Nothing was timed. `ReplicaStateTest` shows that a permitted read allocates nothing.

- The role is part of the condition, because two rules depend on it, and a second copy could disagree for a moment.
- The initial condition permits nothing, until `DamageMonitor` has read its markers. The check must still be created
  before apply starts, because it observes applied entries.
- Facts without an owner that could report them are sampled: those for promotion in each poll, and those for copying at each
  snapshot request. The read deadline stays outside the record, so that a paused process refuses reads without an update.
- Whether a snapshot may replace the tables asks the primary for a lease, so it is no part of the function. It is now a
  constructor argument (`SnapshotInstaller.Guard`), as are the other former callbacks.
- The binary log has no rule of its own: it calls `checkReadable`, as a session does.

One timing differs: reads resume when a suspension ends, not at the next poll.

## What the table showed

`NodeEligibilityTest` checks all combinations of the flags in 20 classes of roles and reasons. The first guess at an invariant,
"a quarantined node never serves, is never promoted and is never copied", was not the rule:

- While `group repair --from` or a recovery promoted a suspended node, the override also let it serve reads as a replica, for up to 15 s and
  from a copy whose choice could still fail. The override now covers only the promotion; `NodeEligibilityTest` and `ReplicaStateTest` failed without that.
  It was not reproduced on processes. Once promoted, the node still answered as the primary until the choice was committed. It now refuses logins, reads and every entry but those of the check until then
  (`SuspendedPrimaryTest`). That restriction is latched at the promotion: if it could begin within an epoch, a write could be accepted after one on which it depends was refused.
- Copying depends on the store's damage, not on the quarantine, which ends one poll after the damage.
- The snapshot server refuses an uncompared node's tables to members, but not to a backup, which runs a check of its own.

`ApplyLoopTest` now asserts `isQueueFull()` where it asserted the readiness that followed from it.
