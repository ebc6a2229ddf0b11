# Compactions during a migration

**Decision: during a migration, each group of eight flushed files is merged once and stays in level 0, within bounds on the runs and on their space. Keyspaces that clients scan are exempt.**
For a migration of two minutes, that halves the bytes of flushes and compactions and saves half to two thirds of their CPU time. Over six minutes it saves a sixth, and a throttled build gains nothing.

## Problem

With 32 million rows at peak load, compactions of the two layouts took 0.9 to 1.3 cores late in a migration, against 0.5 for the build. On one machine, five cold nodes wrote as much as their shared disk accepts.

## Method

`BuildBenchmark` now prints the cost of each keyspace and level. With 8 million rows, `-Dstore.mib=358 -Dtree.divisor=4`, 30,000 writes/s and 250,000 rows/s, its 32 s stand for 130 s on a node of 2 GiB.
Commit `16ac4fbf` lets a build with a row limit keep runs, which the model needs. **All runs were on a loaded machine.** Bytes repeat within 5%; the CPU times only compare variants that ran side by side. Nothing here was measured in a control group of 2 GiB.

## Where the bytes go

One node of a cold group with 4 million rows and a third of the peak load, from each thread's I/O counters in one run. The parts of the build are calculated from the sizes of its files.

| | Written, bytes a row | Read, bytes a row |
|---|---|---|
| The rows: scan, write, read-back | 205 | About 440, with superseded versions |
| The new index: sorted runs, files, read-back | About 45 | About 45 |
| Two kept indexes: read-back | | About 45 |
| Unassigned: footers and indexes of the files that each task opens, alignment | | About 50 |
| **The build, measured** | **250** | **582** |
| The log: 5 to 7 MB/s of blocks, without the inode's | 60 | |
| Flushes and compactions | 45 | 10 |

So **on one machine a third fewer bytes is not available.** The build is 70% of the writes, and four fifths of that is the rows themselves. The second scan covers one range in 64, and is negligible.
A replica's 1.76 disk reads for each SQL read are no defect either: a point read takes 0.77, and a range takes ten for its rows and one or two for the index.

## Result

For each client write; three runs of each, in simultaneous pairs. The model has no range reads, like a primary.

| | Before: bytes | After | Before: CPU, µs | After |
|---|---|---|---|---|
| The build, 130 s | 1,256; 1,300; 1,365 | **632; 622; 624** | 12.7; 12.6; 14.3 | **4.8; 4.3; 4.3** |
| Then ready and waiting, 240 s | 2,469; 2,393; 2,382 | 2,305; 2,357; 2,328 | 24.2; 24.3; 22.6 | 22.1; 22.4; 21.6 |

| Keyspace, during the build | Bytes | CPU, µs | Is the work saved or postponed? |
|---|---|---|---|
| The source's rows | 780 → 357 | 4.8 → 1.7 | Saved, if the cut-over drops them first |
| The shadow rows | 296 → 199 | 1.8 → 0.9 | One more rewrite follows the cut-over |
| `by_reference`, kept | 111 → 12 | 2.5 → 0.2 | Postponed, and then done in one large batch |
| `by_customer`, kept | 95 to 155 → 28 | 2.6 to 4.5 → 0.6 | The same. On a replica it is scanned, and so unchanged. |

The bounds are reached after about 200 s at peak load. The second row includes the postponed work, and the later cycles, which are shorter because both layouts then hold superseded entries.

## The bounds

| Bound | Why |
|---|---|
| Five runs and eight files | Each costs a lookup about 0.4 µs, and 0.008 disk reads for false positives. |
| Level 0 below a tenth of the last level | Its compaction needs that space again. |
| All upper levels of both layouts below 28% of the source | Leveled compaction leaves 21%. The first draft allowed a larger first cycle instead, which every restart would have granted again. |
| No suspension with a row limit, or while space is low | Such a build outlasts the bounds anyway. |
| No suspension above 250 scans a second | See below. |

The work that remains at the cut-over is an estimated 1.3 GB at this size, and is bounded by the memtable's size at any other. `CompactionPacer` keeps its floor for 30 s more, so that it does not start at full speed on all nodes while the new layout is cold.
That floor also restarts at 32 MiB/s with each process, which let a restarted node reach 16 files in level 0; it now doubles every 6 s instead of 30 from 11 files on. Neither change was timed.

A restart compacts the runs into the base level once, before the build resumes; the deeper levels then wait again. Two such builds of the model passed verification.

One cold run of the main job on a quiet machine wrote 52 to 54 MiB/s a node, against 58 to 62 before, and still missed the ratio (8.6 → 23 ms). It had the first version, and too few flushes for more than one merge.

The disk reserve covers level 0 and "the level below it", which was taken to be the next level with files. For a shadow table that is the whole last level, so the reserve would have stayed at its maximum throughout. It now uses RocksDB's base level.

## Wrong guess: that the runs of an index stay cached

The first version kept runs in every index. `ReadBenchmark` with the caches of a 2 GiB node (commit `ee19070b`), one saturated loop, three runs of each:

| Files in level 0: rows; `by_customer` | Point reads: CPU, µs | Disk reads | With 10% ranges: CPU, µs | Disk reads |
|---|---|---|---|---|
| 2; 3 | 21.7 to 23.3 | 0.77 | 48 to 53 | 1.65 to 1.71 |
| 6; 6, after 18 flushes | 24.9 to 25.6 | 0.80 | 60 to 62 | 1.93 |
| 11; 9, after 44 flushes | 27.6 to 27.8 | 0.84 | 75 to 78 | 2.35 to 2.40 |

At 17,000 requests a second, the index's runs cost a replica up to 0.3 cores on the request path, to save 0.1 in the idle class. The rows' runs cost it up to 0.1, and an estimated 0.03 on average, because the earlier deferral already kept up to eight files.

## Other shapes of the tree

`Shape` in commit `16ac4fbf`: no migration, a scale of 1:32, bytes a write in the steady state, one run each.

| Rows | Bytes | Two indexes | Bytes |
|---|---|---|---|
| Unchanged | 1,639 | Unchanged | 250 |
| Files a third as large | 1,549 | Files of 4 MiB | 254 |
| Eight files in level 0 | 1,601 | Levels that grow 4 times, files of 4 MiB | 243 |
| Levels that grow 7 times | 1,470 to 1,515 | 5 times, files of 8 MiB | 253 |
| No level between 0 and 5; eight files | 1,559 | 5 times, a base level of 12 MiB | 221 |
| The same with twelve files | 1,274 | 5 times, eight files in level 0 | 190 |

Only more runs gain much, and reads pay for those. With 10% of extra space, the last level alone must rewrite about five entries for each that it receives, so no policy within 2.3 times the table halves the steady state.

## Not built

| Idea | Why |
|---|---|
| Zstandard for the rows | 17.5% fewer bytes, for 1.9 µs a row and 8.5 µs for each block that is read (`zstd -b1 -B4096` on a table file). |
| The read-back from the page cache or from the writer's buffer | It would no longer verify what reached the disk. |
| Compressed sorted runs | They are 7% of the build's writes, and mostly random. |
| No LZ4 for rows that do not compress; no hash index in data blocks | 9% and 3% of the compactions' profile. The first needs a dependable ratio for each keyspace. |
| Direct I/O for compactions | The kernel is 18% of their profile, and submitting direct requests is 11% of the build's. The option cannot change while the store is open. |
| A fifth of the source's size in level 5, so that its last level is never compacted | It would double the time for which the gain lasts, but takes the space that 24 GiB disks lack. |
| A cheaper build | With direct I/O the workers took 2.5 µs a row. Hashes are 10%, keys 8% and the cursors 9%; nothing else exceeds 5%. **The target of 1.2 µs is still missed.** |

`TryPickL0TrivialMove` requires an empty `compression_per_level`, and RocksDB also rewrites every bottommost file that has sequence numbers. Either may explain the [extra rewrite in a bulk load](compaction-cost.md); that was read in its source, not tested.
