# Leads from the tests of recovery and of the core

Two models listed these suspicions without running them. A third followed each by reading today's code, and ran only those marked so.

| Lead | Result |
|---|---|
| With three nodes over 2 s behind, the majority overrules the copy that `group repair` chose | [Fixed](../bugs/bug-repair-skips-absent-nodes.md). `GroupRepairIT.copiesNoSnapshotFromUncomparedNodes` runs this case. |
| A table that is rewritten twice during a check is not compared | [Fixed](../bugs/bug-check-skips-table-rewritten-twice.md). |
| Backups time out under continuous migrations | [Open](../bugs/bug-check-never-ends-under-rewrites.md). |
| Error 1290 follows a successful implicit commit | Fixed [behind a router](../bugs/bug-committed-transaction-reported-rolled-back.md) and [without one](../bugs/bug-refusal-after-implicit-commit.md), where it was reproduced. |
| `group recover` accepts a quarantined node | [Fixed](../bugs/bug-recover-accepts-quarantined-node.md). |
| `group recover` is never possible from a left-out survivor whose build has failed or was deleted for disk space | No bug. On five real nodes, a survivor with a deleted build, staged writes and a failed snapshot request refused the recovery. Given space, with and without a restart, it repeated the build alone, and was recovered with every row. A failed build is repeated too (`ShadowBuilder.waitForRetry`); that was only read. |
| Of two restores of one backup, neither retires the other | [Fixed](../bugs/bug-old-node-retires-restored-group.md). |
| `coerceTime` and `coerceDateTime` have changed since 0.1.0 without a group version | No different value. Both changes replace one error with error 1235, and a build converts strictly, so it fails on either release. |
| `auto_increment_increment` ends a routed session at a switchover to 0.1.0 | Likely, and not changed. That release refuses the value, so the session ends with an error and generates no wrong id. |
| A repeated `backup create` is refused after a kill between the manifest and the cleanup | True, and not changed. The backup is complete and verifies; `incomplete/` and `transfer-id` remain beside it. |
| EIO from one sector prevents every start | [Fixed](../bugs/bug-unreadable-sector-never-repaired.md). |
| Corruption in a metadata record does not mark the store as damaged | Fixed with the previous one: `Store` records the failure of both kinds of read. |
| A `DELETE` on a full disk is not charged its index entries | [Fixed](../bugs/bug-delete-on-full-disks-stops-group.md). |
| A node with outdated accounts decides logins | [Fixed](../bugs/bug-old-password-accepted-by-empty-node.md). |
| A deposed primary answers 1146 or 1049 | [Fixed](../bugs/bug-deposed-primary-answers-prepare.md). |
| A transaction with a snapshot keeps reading on a quarantined or removed node | Fixed: each of its queries calls `Execution.checkReplicaReadable`. |
| A node stays behind under migrations without a pause | [Fixed](../bugs/bug-node-stays-behind-successive-migrations.md). |
| Only log bytes bound a replay | [Fixed](../bugs/bug-replay-bounded-only-by-bytes.md). |
| A primary with a stalled log keeps every entry in the heap | [Fixed](../bugs/bug-stalled-log-disk-exhausts-primary-heap.md). |

Not followed, because they concern memory or disk space and no answer: `EntryLoader` bounds its chunks by count, the MANIFEST has RocksDB's default size limit,
and a drop of shared tables once freed no space for 45 s. The one build that was discarded as invalid in a run with damaged files left no cause to examine.

## Open leads from the tests of 68b6752 to 46ebdaf

Seen, without a control:

- One failover to a current replica took 8.9 s on a shared machine. No logs were kept.
- After a recovery from the only upgraded node, `node add` of 6b45cd6 nodes fails until they are upgraded.

From the code only: a slow name lookup of a dead non-member may block a router's event loop.

## Leads about migration controls

| Lead | Result |
|---|---|
| A rollout that one group has completed and reverted exits with 0 | [Fixed](../bugs/bug-wait-succeeds-for-reverted-migration.md). |
| `status` advises `resume` after a restore | [Fixed](../bugs/bug-status-advises-resume-after-restore.md). |
| A `retry` after an early `complete` is not postponed | True, and no bug. A retry keeps the last acknowledged settings, of `complete` as of `throttle`. Postponing it again would let `retry --wait` after a failed `complete --wait` exit with 0 on the old layout. `StoredMigrationsTest.retriesWithTheLastRateLimitAndPostponement` tests both orders. |
| A queued `CHECK` or `AUTO_INCREMENT` change of 0.1.0 waits for the upgrade | [Intended](../bugs/bug-upgrade-from-version-1-rolls-back-migration.md): 0.1.0 cannot apply it, and a group that upgrades from there goes straight to version 3. `MigrationStartTest` covers the wait; it was not run on real processes. |

## Open leads from the tests of 445575f

- Over 10,000 conflicts are untested.
- Untested: lost unsynced writes, several routers at once, and P4's bound with slow disks.

## Leads about repeated recoveries

All but the first were run on real processes, on a machine with a load of about 200.

| Lead | Result |
|---|---|
| After a restore to before a rollout and its revert, later rollouts wait | [Fixed](../bugs/bug-restore-halts-completed-revert.md). |
| With four opened nodes and a damaged fifth, none serves | Reproduced, and [changed](../bugs/bug-externally-changed-majority-stops-group.md) to `no_majority`. `group repair` from an opened node restored the rows on all five. |
| Two recoveries rank statuses of different instants, so both might retire | Not seen in 10 simultaneous starts with writers and a silent host: one retired in nine, and neither within 6 s in one. A node reads its own status last, so it needs a write between that read and the retirement, or a restart of the winner during one poll. No data is deleted. Only an agreement of both groups would close the window. |
| A node is promoted while `SuccessorMonitor` delays its SQL listener | True, and not changed. With a silent non-member and a primary killed during that delay, the starting node was promoted in four of five runs, and writes resumed when its listener opened, after 1.2 to 10.7 s. The monitor adds 1 s for a silent host, and at most 5 s. Without it, a replaced group would serve. |
| A recovery by 6b45cd6 ranks below an earlier one by 0.2.0 | [Fixed](../bugs/bug-earlier-release-recovery-ranks-lower.md). |

## Open leads from the tests of 354fcc9

From reading, not run:

- `node add` or `node replace` during `no_majority` may copy the damaged voter, and so decide for it.
- Volumes exchanged on every host of two replicated groups; a rebuild from a snapshot on a sole member's volume.
- `SchemaState` covers all tables, so a rollout's cut-over during DDL without an effect counts as use.
- `lacksRevertedMigration` is also true if the original has left the history of 1,000 migrations.
- A node that does not answer the external-open request; a source that stalls after its acknowledgement; `assignId` on a full disk.

Seen: `migration complete` is no use, although it changes the layout. `ALTER TABLE ... ENGINE=InnoDB` and `TRUNCATE` of an empty table are.
