# Writing a backlog with several threads

## Problem

A dependent memory access takes about 200 ns on these machines, and an insert into a memtable's skip list makes many. Apply
took 0.4 of a vCPU at peak load, and 0.9 while it also wrote a shadow table. In a migration of 10 million rows the primary's
apply fell 168 ms behind during verification, and write p99 reached 171 ms. Three quarters of the thread's time were in
RocksDB's insert.

## Options

| Option | Why not |
|---|---|
| `unordered_write` | By our reading of the source, its inserts run outside the write queue that protects the map of column families, which a migration changes. |
| Flushing only between batches | Recovery from a full disk flushes at a time of its own. |
| Replaying the log over a partly flushed batch | Snapshots, backups and verification would each have to wait for the end of that batch. |
| **Concurrent writes in one write group, under a redo record** | Chosen: the store repairs itself when it is opened. |

Records are partitioned by key. The redo record doubles the batch's bytes in the memtables, and three threads must wake, so only
batches of at least 384 records (later 1,024) are partitioned; at peak load without a backlog a batch has about 55. Checkpoints are opened
read-only and cannot redo, so writes are not partitioned while one is created.

The first version of the test passed with the redo disabled, because few flushes start between two partitions. It now repeats
until it has seen three recoveries that needed the record.

## Result

In the next run with faults, the p99 from commit to apply on the primary stayed at 8 ms or less after the start of the migration.
Loading 3 million rows took 19 to 22 s instead of 23 to 28 s, and the highest write rate rose from 94,000/s to 120,000/s; both
include other changes. At 3 million rows the main job is no faster for it (main-job-speed.md), and apply uses about a tenth more
CPU while it partitions.

## Sorted and larger writes

The skip list still took 56% of apply at peak load, in writes of about 55 records that each began with cold caches. A batch is now sorted,
keeps only the last change of each key, and is partitioned in stripes of its key order instead of by hash.

`bench load --rows 1000000` at peak load on 32 vCPUs, one run each:

| Change | Apply cores: primary, replica | Time to load, s |
|---|---|---|
| Before | 0.41, 0.31 | 8.3 |
| Sorted, and up to 2 MiB of a backlog in one write instead of 256 KiB | 0.42, 0.32 | 5.9 |
| Also deferred for up to 8 ms | 0.29, 0.23 | 6.2 |
| *With two SQL loops:* 4 ms, and commit batches of 2 ms | 0.27, 0.24 | 5.4 |
| **8 ms** | 0.27, 0.23 | 5.8 |
| 8 ms, unsorted | 0.29, 0.26 | 5.6 |
| 20 ms | 0.26, 0.20 | 5.7 |

"Unsorted" concerns only unpartitioned writes. Deferral makes a busy replica 4 ms staler on average. A primary does not defer while a
read, an unanswered commit or a table hold waits.

Deferral was meant to leave more time to builds, and did the opposite. `bench main-job --no-faults --rows 5000000` on five 8-core
machines, alternately, in thousands of rows/s:

| Series | Deferred during the build | Not deferred |
|---|---|---|
| First | 397, 377, 244; with four fixed loops 393, 358, 432 | 473, 414, 490 |
| Second | 342, 313 | 379, 564, 320 |

The likely cause is that each round trip of a worker to the apply thread waits behind a longer write, which the pacer charges as work.
Nothing is now deferred for 250 ms after a task.

| Loading 5 million rows into one node on 8 cores, alternately | Seconds |
|---|---|
| Before | 35.6, 25.2, 27.0 |
| Sorted writes of 2 MiB | 24.5, 22.3, 19.4 |
| Also filling the row cache on another thread | 20.5, 19.6, 18.8 |

Before the last change the apply thread was never idle: 49% inserting or waiting for the writers, 20% sorting, 14% decoding and 13% in the row cache.
Decoding and sorting the next batch during the inserts is the next step. Compactions take a third of the node's processor time.

## Rules and constants at commit 76fbdddb

index, so a restarted node finds an exact earlier state and applies the log from there. Each batch is written in key order. Above
about 2,000 entries/s, apply collects entries for up to 8 ms, unless a request waits for them. A backlog is written by four
threads, under a redo record that keeps each batch atomic. A batch above 4 MiB passes through a redo file in parts, so an
entry of any size applies in bounded memory. Each index, the primary key included, is one
keyspace: a column family or, beyond 96 of those, a key prefix in a shared one, to which the smallest move. A statement pins one immutable catalog and the matching snapshot.
