# A bulk load runs at the speed of its compactions

## Problem

A load of 32 million rows left 4 to 12 GB of pending compactions and up to 25 files in level 0 on four of five nodes. They took two of the primary's eight cores for minutes, and its writes collapsed.
On one machine the same backlog [saturated the disk](collapse-at-10-million-rows.md).

The compactions cost about 17 µs a row, and a load is faster than that. Level 0 then always has a compaction due, and [its base level grows](compaction-cost.md#the-backlog-of-a-bulk-load). Nothing slowed the load below 40 files.

## Options

| Option | Verdict |
|---|---|
| Limit the compactions | [Failed](disk-scheduler.md#measurements): it moves the work and makes it larger. |
| Delay apply from fewer files | A replica would lag, and on the primary every small write would wait for the load. |
| Move the files of ascending keys down unchanged | Parallel sessions make neighboring files overlap, so RocksDB rewrites them. The indexes would remain. |
| **Delay the replies to large commits** | Only the loading sessions wait, and they hold no lock meanwhile. |

`BulkWriteLimiter` allows commits of 16 KiB or more 48 MiB/s at seven files, half of that for every two more, and at least 4. A reply waits for at most 2 s, and not at all while space is low.

## Results

One run each, and on different hosts.

| Setting | Load before, s | Load with it, s | Compactions afterwards, s |
|---|---|---|---|
| 32 million rows, separate machines | 215; 226 | 237 | 30 |
| 12 million rows, one machine | 96 | 95; 85 | 9; 24, against 19 |

On one machine it shows no gain. Only the primary's backlog counts, so a slower replica can still fall behind, and an import is not limited. The main job at 10 million rows in memory has not been run again.

## Rules and constants at commit 76fbdddb

- **Flushes and compactions are spread out** during a migration, and while they delay fsyncs (`platform.CompactionPacer`). Their rate is then three times the applied bytes, at least 32 MiB/s, and doubles
  for every 30 s in which it is used up. A build lets level 0 of the old rows and of its own keyspaces reach eight files instead of four (`store.CompactionDeferral`).
  From seven files in a level 0, the primary spaces its replies to commits of 16 KiB or more, to between 48 and 4 MiB/s (`store.BulkWriteLimiter`).
