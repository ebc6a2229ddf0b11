# One policy for the disk

## Problem

Clients could insert until every disk was full. The log then waited for space on the thread that also trims it, no node could
be primary, and every node exited; `DROP TABLE` needed larger disks. Separately, the log kept a fixed 1 GiB, about 140 s at peak
load, so a reboot cost a full snapshot. The log, builds and snapshots each had a threshold of their own, in no defined order.

## Design

`replication.budget.DiskPolicy` makes all of these decisions from one measurement, twice a second, and has no I/O.
docs/operations/disk-space.md lists its thresholds.

| Question | Options | Choice |
|---|---|---|
| How does a node learn what others need? | Fields in appends and their replies; a report from each member to all others | Reports. They leave the commit path and its format alone, and a new primary already has them. |
| Whose disks limit growth? | The primary's; every node's; the best majority's | The primary's and the best majority's. The first alone lets a majority of replicas fill; the second lets one replica stop the group. |
| What is growth? | A net increase of row bytes; any row written | Any row written. Updates of equal size also take space until they are compacted. |
| How do deleted rows become free space? | `compactRange`; `compactFiles`; a time to live of 1 s | The time to live. `compactRange` starts a flush outside the store's confirmed path, and `compactFiles` would need our own choice of files to bound each step. |
| How does a full replica stop? | Block the log's thread; discard appends | Discard. The log's thread must stay free to trim. To the protocol this is the loss of large messages, which the simulator covers. |
| What does a start read? | All unapplied log, at 3 s/GiB; the last 10 segments | The last 10. A later read that finds damage leaves a marker and stops the node, and that start reads everything. |

## What failed

`FullDiskIT` gives each node an emulated file system, at first of 96 MiB with a reserve of a fifth.

- **A reserve smaller than a compaction.** Ascending keys passed. With scattered keys, one compaction took the free space from
  28 MiB to 0 within half a second, and each such peak deposed the primary: three promotions in 4 s. A compaction's input is
  now limited to 1/48 of the file system, the reserve may be a third, and a role changes only after 5 s. Level 0 and the level
  below it still compact together, 32 MiB in the small profile, so the test now uses 160 MiB.
- **Suspending a replica by measurement alone.** Between two measurements it went from above its threshold to 1 MiB free. Its
  flush then failed, and without the flush it could not trim the log. Replicas now count received bytes against the last
  measurement, as the primary does with admitted bytes, stop at half of the reserve instead of a quarter, and delete spare
  segments below a quarter.
- **Handing over only at a negative headroom.** Admission refuses a write that exceeds the headroom, so a primary could stop just
  above zero, refuse every write, and never count as full. The test met that only when a flush happened to leave less than its 400 KB
  write; a sparse file now produces that state. A primary hands over at a headroom of a quarter of the reserve, which exceeds
  the largest write once the reserve is 0.5 GiB. Suspension keeps its own timer, so that a compaction's peak does not trigger it.
- **Always giving the space of builds to an incoming snapshot** (found by reading). A left-out node whose snapshot could never
  fit would have deleted the build that was its other way to catch up.

## What the reserve has to cover

A migration of 32 million rows (8,442 MiB) was refused on machines with 24 GiB free: it needed 8,997 MiB, and 8,028 to 8,991 were left above 1.5 reserves of 4 GiB.
The reserve was a sixteenth of the file system's nominal size, which there includes blocks that only another user may take.

| Use of the reserve | Bound | Its share |
|---|---|---|
| A flush, and the log | 256 MiB of memtables | A quarter |
| One compaction below level 0; `CompactionLimiter` delays the others | Was 25 files, and is now 10: 640 MiB. Such a compaction normally takes one file and the ten or fewer that it overlaps. | Three quarters |
| The compaction of level 0 with the level below it | **None.** It is about 0.5 GiB under a steady load, and can be several GiB after a bulk load. | The same |

Only the last needed 4 GiB, and only at times. The reserve is now 1.5 GiB, and grows with the measured size of that compaction up to its former value. So it is
never smaller than before while the space is needed. A fixed 1.5 GiB would have let a bulk load fill the disk until level 0 could not be compacted.

By the figures above, the nodes now have 11,868 to 12,831 MiB for that build, and at its estimated peak 2.1 GiB more than the level at which they release the log of absent
members. The estimate and the log's retention were left alone: retained log already counts as free for a build. In the next such run the migration was admitted and finished, with at least 5.8 GiB free on four nodes. On the fifth,
[compactions were far behind](compaction-cost.md), so its reserve grew to 4 GiB and it deleted its build.

That node then asked for a snapshot that could not fit, from one source after another twice a second, and each kept a checkpoint for it. It now releases those, and waits for space or for 15 s.

A compaction that starved for more than 5 s could also cause the deletion of a build by its temporary output. That threshold now has the same credit as the one for growth.

## Not solved

If another program takes all space as soon as it is free, [the flush that must precede a drop cannot run](bugs/bug-drop-on-exhausted-disk.md).

## Replay

One run, standard profile, on a shared machine with a load average above 60, so only CPU times are meaningful. A replica was
away for 85 s at 10,000 writes/s. Each of its peers kept 326 MiB of log, and was back at 161 MiB, spare files included, after it
had caught up without a snapshot. Until it served reads, it applied about 1.2 million entries, and again the initial load of
500,000 rows, with these CPU times:

| Thread | Seconds |
|---|---|
| Apply | 4.9 |
| Its three writers together | 8.3 |
| Replication | 4.4 |
| Log reader, on the replica and on the primary | 0.8 and 0.7 |

Apply is the limit, at an estimated 150,000 entries/s. That is just the rate at which catching up at 30,000 writes/s takes a
quarter of the absence. The run took 18 s, or 65,000 entries/s; it has not been repeated on an idle machine.

## Rules and constants at commit 76fbdddb

Other programs can take the reserve. A node with over 1 MiB of data therefore also preallocates `tables/space-reserve`, of the size of its
memtables (16 to 256 MiB) but at most an eighth of the reserve, and releases it for each flush on a full disk. `DROP` and `TRUNCATE` then
still free space, unless that program takes the released space at once.

### When space runs low

| Free space, in reserves | The node |
|---|---|
| Below 2 | Trims the log that absent members need; a running member may still lack up to one reserve of it. Then it releases files that only outgoing snapshots hold, and compacts deleted rows. |
| Below 1.5 | Pauses its builds, and deletes spare log segments. `quorate status` reports `disk almost full`. |
| Below 1.25, for 5 s | Deletes one unfinished build every 5 s. They start again when they fit. Avoids the primary role if a majority has two reserves free. |
| Below 1 | Counts as full. |

For the last two, up to a quarter of a reserve that a running compaction holds counts as free.

| Full nodes | Result |
|---|---|
| So many that no reachable majority has space | A transaction that inserts or updates rows is rolled back at its commit, with error 1021. Reads, `DELETE`, `TRUNCATE`, `DROP` and `migration cancel` work. Writes resume by themselves once space is free. |
| Fewer | The group continues. A full primary switches over once a majority has two reserves free, and refuses growth otherwise. Below half of its reserve, a replica receives no writes and serves no reads. Enlarge its disk, and it catches up without a restart. |

A transaction needs space for its log entry, and for its uncompressed rows and index entries in the table and in a running
build. From 4 MiB on, it needs the latter twice. A build's new generated column counts with the length of its result if that follows from its operands' lengths, and otherwise with its declared size, up to 3,072 bytes more than its operands.

A `DELETE` logs the rows that it removes, and writes a tombstone into each index. If these do not fit in the reserve, it gets error 1021 too: add a `LIMIT`, and retry once the earlier deletions are compacted.
On a full disk, a series of deletions may take an eighth of the reserve in each half second.

A compaction waits if it could leave less than a quarter of the reserve, and a scan or another compaction will return space. A scan
keeps the table files that it began with, so end long reads to get the space of deleted rows back.

A cursor copies its result to the temporary directory, and gets error 1021 if that would leave less than an eighth of the small profile's
reserve free there. If the data shares that file system, open cursors count as used space.
