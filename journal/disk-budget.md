# One policy for the disk

## Problem

Clients could insert until every disk was full. The log then waited for space on the thread that also trims it, no node could
be primary, and every node exited; `DROP TABLE` needed larger disks. Separately, the log kept a fixed 1 GiB, about 140 s at peak
load, so a reboot cost a full snapshot. The log, builds and snapshots each had a threshold of their own, in no defined order.

## Design

`replication.budget.DiskPolicy` makes all of these decisions from one measurement, twice a second, and has no I/O.
docs/disk-space.md lists its thresholds.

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
