# The cost of compactions

## Problem

With 32 million rows at peak load on five 8-core machines, compactions took 0.5 to 0.6 cores on each node and wrote 54 MB/s, and processors were the scarce resource. One slower node
left the bulk load with an estimated backlog of 18 GB and 23 files in level 0, took 1.4 cores for minutes, and never recovered.

## Method

`CompactionBenchmark` (commit 80da40b6) applies the main job's table and mix to one store, with all sizes divided by 16: 2 million rows stand for 32 million on a node of 2 GiB. It writes 55 MB/s and
uses 0.57 cores for 30,000 writes/s, like the real nodes. The machine was loaded. Bytes repeat within about 3% and CPU times within 5%; each row is one run unless it has several figures.

## The peak mix

| Change, by itself | CPU a write, µs | Bytes a write: rows; the two indexes | Kept |
|---|---|---|---|
| None | 18.8; 19.6; 20.1 | 1,380 to 1,450; 410 to 420 | |
| No compression | 17.3 | 1,478; 442 | No: other tables do compress |
| LZ4 only in the last level | 17.5 | 1,476; 418 | No: a bulk load then writes each row three times, not twice |
| LZ4 in level 0 too | 19.8 | 1,451; 414 | No |
| LZ4 with an acceleration of 8 | 17.4 | 1,468; 423 | No: within twice the noise, for 7% more index bytes in the load |
| Twice the base level | 19.6 | 1,438; 453 | No |
| Six files in level 0, not four | 17.0 | 1,355; 360 | No: every read pays |
| Levels that grow six times, not ten | 17.1 | 1,237; 365 | No: 6% more disk |
| Twice the memtables | 16.7 | 1,279; 411 | No: 120 MiB of the caches |
| A quarter of the base level, for all | 18.6 | 1,753; 233 | No |
| **The same for secondary indexes only** | **16.4; 17.0** | 1,380; 240 | **Yes** |

All keyspaces are flushed together, when the rows' memtable is full. An index then gets a file of 1 or 2 MB, and every four of those rewrote a base level of 120 MB. An entry costs about
0.6 µs whatever its size, so the indexes had a quarter of the bytes but two fifths of the time. `IndexLevelSizer` saves about 15% of the CPU and 10% of the bytes. In the bulk load it changed nothing
(15.4 against 14.8 µs a row). Its price is one more level, of at most 30 MiB, in which a scan of an index must seek. That was not measured; it is an estimated fifth of the gain.

**Wrong guesses.** Compression was expected to be the largest waste, because the rows hardly compress. LZ4 is 10% of the profile, which is otherwise flat. RocksDB 11.9 can skip it by itself (`auto_skip`), and this is 11.8.
Equal compression in all levels was expected to let the files of ascending keys move down from level 0 unchanged. They were still rewritten once, for a reason that was not found.

## The backlog of a bulk load

With the compactions' reads limited to about 80% of what the load needs, the model shows the slow node's state. RocksDB always prefers level 0 of a keyspace to its base level. With three threads and three
keyspaces, the rows never get a second thread, so their base level grows to 30 times its target, although its files need only be *moved* down. Once updates arrive, each compaction
of level 0 rewrites all of that level, and the files can no longer be moved.

| Compaction threads | At the end of the load: base level, MiB; files in level 0; backlog, MiB | Bytes a write during the recovery |
|---|---|---|
| Three | 213; 32; 1,080 | 3,164 |
| **Six** | 57; 18; 775 | 2,671 |

In two further pairs, with about 60 and 80% of the need, the base level was 224 and 214 MiB against 67 and 77, but both variants ended with 43 to 56 files in level 0, and a backlog of 950 to 1,200 MiB. So this lessens the damage on a slow node, and does not prevent it.
RocksDB uses more than one thread only while it has a backlog.

## Not solved

- A replica that compacts more slowly than a bulk load writes delays only its own apply, and only from 40 files in level 0. Nothing slows the load for it.
- A migration doubles the writes, and so the compactions. [Merged runs](migration-compactions.md) save most of them only in its first minutes.
- Neither change has run at full size.
