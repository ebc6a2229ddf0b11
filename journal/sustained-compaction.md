# Compactions in a build that lasts

**Questions for separate machines.** Where does a node's time go once the deferred compactions have returned, and why do writes then queue for seconds?
Does a policy that does not depend on the table's size remove that backlog, and what rate follows? One machine cannot answer them: its five nodes saturate one disk at a third of the load.
The smallest cluster is the headline setting: five nodes and five client machines. A run takes a quarter of an hour, so two variants are compared on two such sets, which swap them.
The final comparison needs three runs of each of three commits, and a ten-minute copy with its control, which is two and a half hours of one set. It runs on four sets at once, and each set runs every commit that it compares.

**Decision: during a build, the levels between 0 and the last are tiers, merged in bounded steps on the schedule that rewrites the fewest bytes for five runs. The last level is rewritten only as far as the space requires.**
In a model of 512 million rows, that halves the bytes of flushes and compactions and saves 42% of their processor time, for the whole build. [The runs](headline-runs-0.4.0.md) have the result on separate machines.

## Where the time went

`c3f8f2f4`, 32 million rows, throttled to ten minutes, with faults; verified. The method is that of [the runs](headline-runs-0.4.0.md#method). The columns are means from 310 to 415 s, with three replicas serving.
The last two are `1dc3d2e0`, which has the tiers and the [batches of requests](request-batching.md), on other machines.

| Cores of 8 | Primary | A replica | Primary, after | A replica, after |
|---|---|---|---|---|
| Computing: requests | 1.7 | 1.9 | 2.2 | 1.9 |
| Computing: apply, replication and the log | 1.1 | 1.0 | 1.2 | 0.9 |
| Computing: flushes and compactions | 0.9 | 1.1 | 0.8 | 0.8 |
| Computing: the build | 0.1 | 0.2 | 0.2 | 0.2 |
| Sending: interrupts and the tunnel | 1.7 | 2.0 | 1.5 | 1.6 |
| Idle, or waiting for the disk | 2.8 | 1.6 | 2.2 | 2.7 |
| Withheld by the host | 0 | 0.4 | 0 | 0.1 |
| Request threads that wait for a core | 0.3 | 1.1 | 0.5 | 0.4 |
| MB/s written | 119 | 120 | 81 | 95 |

A node cannot use its last 1.4 cores, so the replicas were saturated. At 420 s the primary was killed, and its successor had 1.4 cores of compactions and lost 0.7 to its host. Writes then fell 8 s behind, and 2% never completed.
**No single cost explains the backlog.** It begins whenever the sum reaches 6.5 cores, and the network was a larger part of that than the compactions.

## Why not tiers of eight in level 0

| | Tiers of eight in level 0 | Five levels as tiers |
|---|---|---|
| At 3 billion rows | About 14 runs and 3.3 rewrites, calculated | Up to 5 runs beside 6 flushed files, and 11 rewrites in the model below |
| A run | One file, of up to 11 GB | Files of 15 MiB |
| Largest step | All of level 0, about 60 GB, when RocksDB takes over after a restart or a cut-over | About 1 GB |
| After a restart | The runs are compacted first | The sizes of the levels are the whole state |

The first would rewrite less, but its steps, its free space and its lost work grow with the table. It was not built. More than seven levels would need a new format.

## The schedule

With k runs, the cheapest order of merges fills level i with C(r + i - 1, i) batches before it is merged down, where the *rank* r bounds the rewrites of an entry. `MergePlanner` derives each level's rank from its size,
and merges the newest levels whenever their rank exceeds that of the next. A merge above one step is a *sweep*, which takes the key ranges with the best yield first.

`TreeModel` follows only the sizes and key ranges of files. These are its rewrites of an entry when the writes are a tenth of the table, as at 300,000 rows/s. It has no overwritten entries, and gives the merges 20 times the rate of the flushes.

| Planner | 32 million rows | 300 million | 3 billion | Its fault |
|---|---|---|---|---|
| A sweep starts when level 0 is due, and goes in key order | 2.1 | 4.9 | Level 0 overflowed | Level 1 had no way down during a deep sweep. With a restart every 25 flushes, each sweep began again at the lowest key: 13.3 rewrites at 1 billion rows. |
| It starts early, and takes the best yield first | 1.6 | 5.3 | 15.2, with steps of 25 GB | Each batch rewrote a level 1 that could only grow. |
| Upper levels may enter a running sweep when their rank is higher | 1.6 | 6.5 | 13.4 | Sweeps left out too many levels, and a third of a step was files at its ends. |
| **Sweeps take levels down to a twentieth of their size; tiers have files of half the size** | **1.6** | **4.5** | **11** | The ideal schedule has about 7. |

So the cost still grows with the table, but slowly. Leveled compaction has about five rewrites in each of its four or five levels at that size.

## On RocksDB

`BuildBenchmark` with 8 million rows, `-Dstore.mib=358 -Dtree.divisor=64`, which has the tree of 512 million rows on a node of 2 GiB. After 1.2 million writes, a build at 50,000 rows/s receives 5,000 writes/s. Three pairs ran side by side on a loaded machine.

| For each write, flushes included | Leveled (`c3f8f2f4`) | Tiers |
|---|---|---|
| Bytes | 3,800; 3,754; 3,758 | 1,868; 2,217; 1,913 |
| Processor time, µs | 45.1; 38.2; 37.7 | 26.4; 23.6; 21.1 |
| Files at the end, MiB | 4,106 | 4,161; 4,142; 4,157 |

The tree of 3 billion rows, with a divisor of 375, exceeded that machine's limit of open files during its load, and was not run.

## The bound on space

The upper levels of both layouts may hold 28% of the source, and tombstones count with the rows that they delete. Beyond that, each step moves the densest range into the last level, as fast as writes take space.
A build at full speed stays below the bound at any size. **The ten-minute copy reaches it after four minutes,** and then gains only a quarter: 0.2 cores of compactions instead of 0.5 before, and 0.7 instead of 1.0 after.

| Mistake | Evidence | Correction |
|---|---|---|
| Low space handed every keyspace back to RocksDB | With a dead replica, the kept log fills the disk up to that threshold. All nodes then compacted with 1.9 cores, and writes fell 1.6 s behind (`4503f994`). | That log counts as free. From five steps above the threshold, the bound shrinks gradually, to half. |
| One step in each update of 500 ms | By reading: a small node's steps are shorter than that. | The next step follows at once. |
| One thread | A replay that waited for it applied 1.4 times the peak load, so an absence of 250 s took 640 s to catch up. | A step gets a thread more for each 1% of excess or each further file in level 0, up to four. |

RocksDB still takes over for a minute when the tables themselves are low on space, level 0 has 20 files, a step fails, or clients scan the keyspace. [Runs cost a scan](run-probes.md) too much.

## A replay

A node that has been catching up for 15 s pauses after each write, for up to seven times its duration, once four threads do not hold the bound (`MergeBacklog`). The same applies to leveled keyspaces, without a migration.
It does not pause while the group has no primary.

## Not solved

- Imports, and a replica that compacts more slowly than a bulk load, do not yield yet.
- The delta and the indexes that clients scan stay leveled. They cost about 5 and 8 µs a write in the model.
- `compactFiles` lists all files of the keyspace under RocksDB's mutex, as each refresh of the lookups does. That grows with the table, and was not timed at 20,000 files.
- A tier's files are not cut by their overlap with the last level. The planner skips a file whose step is too large, but RocksDB could later compact it at once.
- After the cut-over RocksDB reshapes the new layout. That took up to one core for about 30 s.
