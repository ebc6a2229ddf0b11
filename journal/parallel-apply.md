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
