# A silently damaged node serves until a check finds it

Open in part. A limit that the documents state, listed as a bug by a model that reviewed them.

A node whose table files are valid but lack rows serves reads, can be promoted and can be the source of a snapshot until a check
compares that range.

**Fixed.**

| Gap | Fix | Cost | Test |
|---|---|---|---|
| A backup was confirmed by a pass before its checkpoint, which on a large table compares most ranges hours earlier | A second pass follows the copy, and a finding on the source discards it | A backup runs two passes | `BackupFaultIT.refusesSourceThatLosesRowsBetweenItsCheckAndItsCheckpoint` |
| The background check paused for a whole build, which can last 20 hours | It pauses for 5 minutes, which spares short builds | 2% of a thread during a long build | `BuildPauseTest` |
| An emptied table, the only silent damage seen so far, was found only at the start of the next pass, up to two weeks later | The first range of every index is repeated 10 s after a promotion and every 10 minutes, so also on a snapshot's receiver | At most half of the pass's steps, in a group with very many indexes | `FirstRangeScanTest` |

Without its fix, the backup was created. The other two tests cover only the schedule. In one run on five processes, a table that was emptied in the middle of
a pass over 2.4 million rows was found 11 s after a promotion, and one that was emptied at the start of a build after 6 minutes.

A backup can [still miss damage](bug-backup-keeps-overwritten-damage.md) if the damaged rows are overwritten before the second pass. If that pass is incomplete, the backup is
[not confirmed](bug-backup-confirmed-without-second-check.md).

**Changes to a stopped node.** RocksDB locks a running store, so a change with valid checksums needs a stopped node or a defect in the process.

| Change | Result | Test |
|---|---|---|
| A table file is replaced by another of the same size | RocksDB already compared its unique id with the manifest, and reports corruption. | `ExternalChangeTest` |
| The manifest is truncated or older | It names a deleted file, or gives the exact state of an earlier applied index, as after a crash. | `ExternalChangeTest` |
| A RocksDB tool deletes rows or drops a column family | **Was served. Fixed:** the node is out of service until a pass has compared it. | `ExternalChangeIT`. Without the fix, the first read had 0 of 5,000 rows. |

Every writable open of RocksDB creates a write-ahead log file with a new number. RocksDB's `SwitchMemtable` replaces that file only after a write to it,
and the store makes none, so the number is constant until the next open. The store records it after its own open and removes the record before the next.
A crash at any point therefore leaves a matching record or none. A digest of the manifest was rejected, because it could be recorded only at a clean stop.

Below group version 3 the other program may be an earlier release, so nothing is reported. An open [without a change](bug-snapshot-settles-no-majority.md#evidence-of-a-write) counts as none.
If every voter reports an open, they all serve during that pass, because it needs a primary. A start costs three more fsyncs.

## Snapshots and new primaries

| Gap | Fix | Bound | Test |
|---|---|---|---|
| A snapshot's receiver served its source's damage | It refuses reads while the primary compares it with the other nodes, the first range of every index first | 5 s from when it could serve, but at least four steps, and at most 30 s. None with fewer than three members, without a primary, or below group version 4. It stays promotable, behind the ready nodes. | `SnapshotComparisonIT` |
| With three voters, a damaged node and one snapshot of it overruled the intact node, and replaced it if only values differed | Until a third node has confirmed all of a snapshot, its receiver and one other voter cannot overrule a voter. The finding is `no_majority`. | The marker survives a restart, and ends with the comparison or a later pass | `CopiedMajorityIT`, `RangeVerdictTest` |
| A new primary was compared at 2% of a thread | After a promotion, or a receiver's unfinished comparison, the rest of the current pass and one whole pass run without pauses | Only while every node serves under 10 requests a second and builds nothing. With traffic it takes [up to 20% of a thread](../sequential-check.md#an-early-pass-under-traffic). | `CheckPacingTest` |

A receiver in a group with traffic compares only the first ranges, in a fifth of the time.

The bound was at first 5 s alone. On a machine with a load average of 175, that comparison ended unfinished, and `SnapshotComparisonIT` read 4,900 of 5,000 rows.
The test is unchanged.

| Option | Why it was rejected, by reasoning |
|---|---|
| The receiver waits for a whole pass | At the 2,600 entries a second of a cold check, 3 billion rows take 13 days for each index. The group would lack a replica for that long after every lost disk. |
| Compare the snapshot's files with a third node's | Nodes flush and compact independently, so equal rows give different files |
| No pauses under load | The pass would compete for the disk when clients send a failover's backlog to cold caches. A low thread priority does not limit disk reads. |
| The receiver cannot be promoted while it waits | A failover could depend on it, and the comparison needs a primary |
| Treat the receiver like an externally opened node, which no verdict counts | With five voters, one down and one damaged, the source and a third node would no longer be a majority, and the damaged node would stay in service |

So a table that an idle group compares within 5 s is confirmed before its receiver serves. Of a larger one only the start is, and any bound that keeps the replica
available leaves a remainder. The cost of the comparison under peak load was not measured.

## What stays open

It needs a defect of the node or its memory, a tool that was run on every voter, or one that also removes the record.
A whole `tables/` of another group is [detected separately](bug-foreign-tables-are-served.md).
Take two runs in which a node applies the same log. In the second its files change at time T, and keep valid
checksums. No peer receives anything different before the node reads the changed range for a comparison. A client can read that range first,
however early the comparison is scheduled, and a promotion or a snapshot can come first too. So no schedule of checks closes the gap. Only a test
of each read can: against a peer, or against a hash tree that apply maintains.

| Option | Why it was rejected, by reasoning |
|---|---|
| Compare each read with a peer | A round trip and a second execution for every read, and no reads from a replica that is cut off |
| A hash tree over every index | A new storage format, and several more writes for each row |
| Serve, promote or copy a node only after a pass since every start | A pass over 3 billion rows takes four hours without pauses, and needs a primary, so a restarted group would never get one. It also misses damage to a running node. |
| Compare the first ranges before a switchover | It would make the test below pass, and protect neither a failover nor a replica's reads. |

Damage that only removes rows is not made permanent by a snapshot while one intact node remains: that node has [extra rows](../../docs/operations/consistency.md#findings), and is never repaired automatically.

Test: `GroupCheckIT.backgroundCheckDeposesAndRepairsPrimaryWithEmptyTable` promotes a node with an emptied table during a build,
and expects the assertion of its row count to fail. `TableDamage` writes through the store's own code, as a defect would.
