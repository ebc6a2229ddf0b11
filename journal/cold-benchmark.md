# The cold benchmark

**Problem.** The user's table has 810 GB, and every figure of ours was for a cached table. A benchmark machine with 128 GiB caches
whatever fits on its disk, and a control group needs privileges. An overloaded run also waited for six hours and then printed nothing.

## Keeping files out of the page cache

Only the last option was built. The others were rejected by argument, not measured.

| Option | Why or why not |
|---|---|
| A control group for each node | The truest, and the method for separate machines. It needs privileges or a delegated hierarchy. |
| Direct reads in the node, behind a switch | It measures a read path that users do not get, and cannot measure an earlier release. |
| A process that takes the machine's free memory | It also evicts the log, the JVMs' code and every other program's files. |
| **`posix_fadvise(DONTNEED)` on each table file, from outside** | Any user may call it, and it works for any release. |

The benchmark asks for one eviction at a time, directly or through the node's supervisor, and each lists the data directory anew. So
nothing has to follow restarts, erased disks or new build files, and a supervisor stops evicting when its benchmark dies. Evictions run on
platform threads, because a native call would block a carrier thread of the load generator. The five nodes' evictions are staggered.

The load of the table and the final verification are not cold: neither is measured.

**The interval is 1 s.** The first version used 250 ms. An eviction also discards what the kernel has read ahead for a compaction, up to
8 MiB a stream here, so a shorter interval adds reads that a real node would not make. That cost was estimated, not measured. At 1 s a node
keeps about 3% of its files, far less than the 0.5 GiB that a node of 2 GiB has left for its page cache.

## It is cold

`bench load --node-memory 1GiB --rows 1000000 --writes-per-second 2000 --reads-per-second 3333`, one run each on a loaded machine:

| | Without `--cold` | With it |
|---|---|---|
| Cached part of a replica's 254 MiB of table files, six samples with `fincore` | All | 2 to 6 MiB |
| The same from `cachestat`, just before an eviction, mean and peak of all nodes | | 7 and 10 MiB |
| Disk reads and bytes for a request, primary | 0.00; 2 | 0.33; 4,362 |
| The same on the replicas | 0.00; 3 to 4 | 0.48 to 0.53; 6,467 to 6,893 |

In a migration of 500,000 rows on the same machine, the five evicting threads together used 0.04 cores, and the five that sample the nodes
0.11. The report's `busy_threads` is higher, 0.06 to 0.29, because it is elapsed time. Their effect on latency on a quiet machine is not measured.

The setting itself, 12 million rows with 1,536 MiB at a third of the peak load, has not been run with this benchmark.

## Counting disk reads

Linux counts a process's bytes past the page cache, but not its reads; `syscr` includes sockets and cache hits. A counter in the node
would miss compactions' read-ahead and earlier releases. So a node gets the reads of its block device in proportion to its bytes. That is exact
on separate machines. On one machine it overcounts a node that mostly scans, and other programs' reads bias it.

The divisor is the node's own count of answered statements, because the clients do not know which replica a router chose.

## Deferred compactions

The product never disables compactions, but they can starve, and at 26 million rows that filled the disks. RocksDB's estimate of pending bytes
is a poor limit: it jumps to the size of the next level whenever a compaction becomes due. The check therefore limits level-0 files to 8, twice
the trigger. Three runs with 500,000 rows ended with 3, and peaked at 7. The check misses a backlog that is only in deeper levels; the report has
the peak of the estimate for that.

## The control

It repeats the seed, faults and duration of the run with faults, on a new group. A control that waited on the same group before the migration
would save a load, but its faults would leave that group with a dead node. `long-copy` has no control, because its schedule pauses and observes the migration.

## What failed

- A timed-out run hung in its own cleanup. The interrupted `ALTER TABLE` looked like a statement that a fault had lost, and was sent again without end.
- A range with fewer than two samples reported a rate of 0. A slow scrape on a loaded machine showed it; such a range now extends to the nearest samples.
- The timeline counted each interval's completions by scanning back for the longest latency, which is quadratic in an overloaded run. It now takes one pass.

## Rules and constants at commit 76fbdddb

With `--cold`, `main-job`, `load`, `long-copy` and `replica-delay` evict each node's table, build and snapshot files from the page cache once a
second, from the warm-up until the load ends. The log stays cached. It needs no privileges. Choose `--rows` so that the table, at about
270 bytes a row, is far larger than the node's own caches.

- It needs a temporary group with `--node-memory`, or a supervised one whose cluster file has `node_memory`. It refuses tmpfs, ramfs and ZFS.
- `eviction` in the report has the bytes that a node had cached just before an eviction (from Linux 6.5), and the time that evictions took.
- To limit a node's page cache on a separate machine instead, run its supervisor in a control group, and omit `--cold`.

| Field | Content |
|---|---|
| `outcome` | `completed`, `timed_out` or `control`. `rows_per_second` is `null` unless the migration completed. |
| `write_phases_before`, `write_phases_during` | The mean time in each phase on the primary, of all traced writes and of the slowest 1%. The client's latency also includes its wait for a connection. `null` for 0.2.0, or without a traced write. |
| `phases` | For each node, the seconds until it finished its backfill and its merge, was ready, and served the new layout; and its last phase and progress. The primary is asked four times a second. |
| `nodes` | For each node of a temporary or supervised group, with its child processes: CPU use and write rate before and during the migration, and the peaks of memory, file size and compaction backlog |
| `nodes[].disk_reads_before`, `disk_reads_during` | Reads and bytes past the page cache, a second and for each statement that the node answered. They include apply, compactions and the build. `bench load` has them as `disk_reads`. |

Linux counts only bytes for a process, so a node's number of reads is that of its block device times its share of the device's
bytes. That is exact if the node has its own disk, and otherwise an estimate.

### Timeouts

At `--timeout`, or after six hours of migration, the load stops. The run then reports its latencies, the completed load and each node's progress, and
is not valid. The table is not verified, and later runs are skipped. A migration in a running group continues.
