# Why writes collapse at 10 million rows on one machine

## Problem

With five nodes on one 32-core machine, the main job's write p99 was about 15 ms at 3 million rows and 0.7 to 2.5 s at 10 million. It began before the
migration, and reads were not affected. The suspects were the bulk load's compactions, apply, the garbage collector and the log's fsyncs.

## The cause is the shared disk

Release 0.2.0, `bench main-job --no-faults --no-verify --rows 10000000`, alternating between the disk and tmpfs (commits 5bd4df79 and 85eb572d, with
the probe). In the first run the host withheld 2 to 4 vCPUs.

| Files on | Rows/s | Write p99 before, ms | During, ms | Of five log writers, blocked on average |
|---|---|---|---|---|
| The disk | 174,000; 225,000; 228,000 | 569; 86; 43 | 7,256; 1,417; 846 | 3.1; 3.8; 3.7 |
| tmpfs | 470,000; 473,000; 492,000 | 4.9; 5.1; 4.9 | 9.1; 9.0; 7.9 | 0 |

1. The bulk load leaves a compaction backlog that peaks at about 4 GiB on each node, with 15 to 24 files in level 0. The five nodes then write 330 to 450 MiB/s before any migration.
2. In the worst periods, a write to the device takes 4 to 7 ms and a cache flush 2 to 3.4 ms, against 0.4 and 0.2 ms in the best.
3. One log sync is up to three requests in series. The log writers' kernel stacks were in the flush (48%), the data write (34%) and a write of the inode (17%), which this
   ext4 without a journal adds to `fdatasync`.
4. The [phases of writes](write-phases.md) agree. In two later runs on an overloaded host, a write took 20.3 and 20.7 ms on the primary during the migration: 15.5 and 15.4 in `fsync`,
   under 2 each in `replication`, `queue` and `batch`, 0.6 or less in `apply`, and 0.3 in `collection`. The slowest 1% took 97 and 64 ms, with 77 and 50 in `fsync`.
5. The load has 600 write connections, which carry 30,000 writes/s only while a write takes under 20 ms. Beyond that, 14,000 to 29,000 complete, and the rest wait in the client.
   **The seconds of latency are that queue;** on the primary even the slowest 1% stay near 0.1 s.

## Wrong guesses

- **Processors.** On tmpfs the compactions took as much processor time, up to 5 vCPUs, and the build more. During the collapse 9 to 13 vCPUs were idle.
- **Apply and collections.** The primary's apply thread used 0.3 to 0.6 vCPUs, and the replicas' lag stayed under 0.1 s.
- **That latency follows the bandwidth.** Both quiet runs on the disk had 6 s at 1,220 MiB/s with 1.1 to 1.6 ms a write, directly before periods at 380 to 420 MiB/s with 5 to 6.6 ms. The device has a
  fast and a slow state. The host may be slow for blocks that were never written or were discarded; that is not tested.
- **That pacing compactions would be a contained fix,** as follows.

## Pacing compactions by fsync latency did not help

Commit 6be59460, measured as a4605cdf against c8ba80a1, limits the rate of compaction reads while a busy log's mean fsync exceeds twice its baseline. So that no debt
is left, the lowest rate is 16 MiB/s, and doubles with every four files in level 0 above eight. The host was overloaded in all six runs, so small gains would not show.

| Compactions | Write p99 before, ms | During, ms | Mean `fsync` during, ms |
|---|---|---|---|
| Unpaced | no result; 230; 258 | timeout; 7,399; 11,300 | no result; 15.5; 15.4 |
| Paced | 1,874; 487; 62 | failed requests; 6,174; 1,106 | 13.0; 12.7; 10.1 |

The disk's write rate and the compactions' processor time hardly changed. Level 0 peaked at 16 to 31 files, where the lowest rate is 64 MiB/s or more, about what a node writes
anyway. So the limit probably had little effect; its value was not recorded. It is not in the product.

## What is left to try

[disk-scheduler.md](disk-scheduler.md), [compaction-cost.md](compaction-cost.md) and [bulk-load-backlog.md](bulk-load-backlog.md) have what came of these.

- A limit that keeps the backlog bounded cannot also protect a disk that has no capacity for it. The bulk load must leave less backlog, or the nodes must write fewer bytes, for instance by compressing level 0.
- Find what puts the device into its slow state, by comparing overwrites with writes to new and to discarded blocks.
- Without the inode write, a sync would be two requests instead of three. A mount with `lazytime` would show the gain.
