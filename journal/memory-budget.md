# One memory budget for each node

## Problem

After a migration of 20 million rows, a primary held 8.6 GiB with a heap and caches of 2.5 GiB. Each cache was sized from the
whole machine, however many nodes it had. The block cache ended at 256 MiB on any machine, while indexes and filters were outside
it and were all read at each start. The allocator could create eight arenas for each core, each with 64 MiB of padding.

## The budget

`NodeMemory` divides one number among the heap, the JVM, the allocator's free memory and the store. The number of arenas follows
the allocator's part, and a node above its budget calls `malloc_trim`. Trimming at a fixed interval was rejected earlier for its
latency ([large-tables.md](large-tables.md)). The two measures were not measured separately.

One run each, on a loaded 32-core machine:

| Budget | Load | Peak resident memory |
|---|---|---|
| 1 GiB, five nodes | The main job on 1.2 million rows, at 5,000 writes/s and reads/s | 706 to 733 MiB |
| The same nodes | Then loading and deleting 60,000 rows with long keys and 24 indexes | 1,034 to 1,068 MiB |
| 1 GiB, one node | `MemoryBudgetIT`: 16 clients write and scan 0.6 GiB | 933 MiB |
| 4 GiB, one node | The same with 2.4 GiB | 3,937 MiB |

## Indexes and filters

| Option | Verdict |
|---|---|
| Outside the cache, as before | Memory grows by 0.55% of the data. |
| Whole, in the cache at high priority, and pinned in level 0 | The first choice. Once they exceed the cache, a miss reads a whole index. |
| **Partitioned, with the top level pinned** | Chosen from group version 2 on, because the builds of 0.1.0 cannot read a snapshot of such files. |

`ApplyBenchmark DIRECTORY 2000000 1000000 5`, alternately on the loaded machine. The row cache serves most of its point reads.

| Indexes | Point read (µs) | Range read (µs) |
|---|---|---|
| Outside the cache | 1.18, 1.17, 1.59 | 19.9, 18.3, 24.5 |
| In the cache | 1.23, 1.46, 1.64 | 22.8, 25.3, 26.0 |

Partitions had been rejected as 12% and 45% slower ([store.md](store.md)), but that was against indexes outside the cache. Uniformly random
reads of 10 million rows (2.4 GB, in the page cache) on an 8-core virtual machine, thread CPU time in the last of three rounds:

| Block cache | Point read, whole and partitioned (µs) | Range read, whole and partitioned (µs) |
|---|---|---|
| 600 MiB, two runs | 11.2, 14.6; 13.8, 13.6 | 12.4, 14.7; 20.3, 21.0 |
| 5 MiB, which is to this table what 1.2 GiB is to 600 GB | 77.1, 22.7 | 24.0, 31.2 |

The whole indexes of the range reads still fit in 5 MiB. A store of 600 GB was not run. The Java API cannot change the index type of
an open column family, so a marker file carries the decision to the next start.

A store of 256 files or more opens only a few dozen at its start. RocksDB's key count then extrapolates by the number of files
from the small ones that it has opened, so `KeyCountEstimator` extrapolates by size.

## Compaction debt

RocksDB's limits on level 0 and on pending compactions delay or stop every column family, and its delayed rate can fall to
16 KB/s. They are off. `WriteThrottle` instead charges apply only for the bytes that it writes to a column family with 40 or more
files in level 0: 32 MiB/s at first, halved for every 8 more files, and never below 1 MiB/s. These rates are not tuned. Writes
still stop when eight memtables wait for a flush, which is what bounds their memory.

## The size of the block cache

On a machine with 32 GiB the block cache could grow to 9 GiB, by a huge page at a time on the SQL threads. Those threads spent 4% of their time
clearing new pages, and the kernel frees all of it before a killed node's sockets close. The page cache holds the same data blocks, so the
cache is now limited to 1% of the file system, which is twice the indexes of a full disk. The gain was not timed by itself.

## Peak load with 2 GiB

Five 8-core machines, each node in a control group of 2 GiB, one run each, both stopped during the backfill. A node made about 17,000 disk reads/s of 0.3 ms.

| Statements that wait for the disk run on | Rows | SQL vCPUs of the primary | vCPUs of its build | Write p50 (ms) |
|---|---|---|---|---|
| **Workers** | 20 million | 4.1 | 0.08 to 0.15 | 29 to 262 |
| 24 event loops | 12 million | 4.0 | 0.16 to 0.20 | 22 to over 250 |

The guess was that the move to a worker doubled the cost of a statement. It does not: each miss costs about 120 µs of processor time on either
kind of thread, and half of the keys are uniform. The primary is saturated without any build.

## The row cache takes what is left

Direct reads bypass the page cache. A node of 2 GiB had a row cache of 60 MiB beside 380 to 680 MiB of page cache that no request read, and one of 128 GiB had at most 2 GiB.

| Option | Verdict |
|---|---|
| A larger fixed share | It must leave room for the worst case of the heap, the allocator and the build worker at once, which is all of a 2 GiB node. |
| A smaller maximum heap | It lowers the documented limits of transactions. |
| **A limit that follows the measured memory** | `MemoryGovernor` samples the node, its worker, and what the machine and the control groups have left, ten times a second. |

The default budget is now the whole share. The former default remains as the *base*, which sizes the fixed parts. While the table files fit in the rest, the row cache keeps its base size: the page cache
also serves builds and secondary indexes, and a killed process frees less memory before its sockets close.

The heap grows inside a pause, when no thread can shrink a cache, so its maximum is always reserved against the control group. Against the budget, which tolerates 15%, the
reservation may exceed it by 8%. The page cache uses that memory meanwhile.

A ring buffer shrinks simply: a pass ends earlier, and the rest returns to the kernel. Its index was the hard part. Sized for the maximum, it would make 9 GiB of a large node
resident for any table. Rebuilding it stops apply, and doubling it by copying leaves stale slots in both halves. **Linear hashing** splits one bucket for each new row, and raised the cost
of an insert into a growing cache from about 0.4 to between 0.8 and 1.1 µs, on a loaded machine. A hit cost the same.

### Where the memory was

**The guess that the governor would find free memory was wrong:** at first it shrank the row cache to its minimum. One node with a budget of 1,536 MiB after loading 5 million rows, cold, under
load; one run each, in MiB:

| | The governor alone | With the two changes below |
|---|---|---|
| Heap, of which about 150 was live | 752 | 480 |
| Allocated by `malloc`; its arenas | 370; 553 | 250; 445 |
| Resident | 1,525 | 1,290 |
| Limit of the row cache | 31 | 125 to 143, since the heap's maximum is reserved |

- G1 grows the heap when pauses take over 8% of the time, as in a bulk load, and does not shrink it again. With a fixed young generation that gains nothing, hence `GCTimeRatio=1`.
  In another run the heap had stayed small without it, and the allocator's arenas had reached 650 MiB.
- RocksDB's block cache stayed full although lookups no longer use it, and its small blocks fragmented the arenas. It now cedes up to 128 MiB.

That run showed two more faults. A cache whose limit was raised kept its size until the end of a pass, which the admission below makes long; it now admits freely until it has the
new size. And it held 141 MiB for 66 of rows, because each of its 32 regions had a partly used huge page at both ends; they now start at one. These two were not measured separately.

With everything, one cold node through the main job at 6,000 writes/s and 4,000 reads/s, verified; one run each on a loaded machine, in MiB:

| Budget | Rows | Peak of node and worker | Row cache before the build | While the worker runs |
|---|---|---|---|---|
| 1,536 | 5 million | 1,379 | 235 to 329 | 49 to 93 |
| 1,024 | 3 million | 1,025 | 30 to 130 | 17 |

### When the row cache has nothing left to give

At 1 GiB the row cache is smaller than the worker. With four clients repeating transactions near the size limit during two rewrites, the primary and its worker reached 1,235 MiB, and the limit is 1,178.

| Option | Verdict |
|---|---|
| Subtract the worker from the fixed parts | Not built. It would lower the limits of transactions, or the memtables, also while no build runs. |
| Count the heap's possible growth before a worker starts | Not built. By the table above, a node of 1 GiB would then rarely have one. |
| **Kill the worker above 110% of the budget** | The node runs its tasks in memory that it has already, and the delay before each restart grows as after any failure. |

The same load then peaked at 1,108 MiB, and both rewrites completed; one run each, on a loaded machine. These figures omit the worker's shared pages. The governor counts them, and killed at 1,127 to 1,142 MiB.
A heap that grows in one step can still pass the limit until the next sample. The full-size runs with 2 GiB ended at 72 to 78% of their budget.

### Admission

Half of the main job's keys are uniform, and each of them replaced another row, as did every row that a scan fetched by key. Hit rates of `RowCache` in a simulation at a tenth of
the size, with 3.2 million rows of 200 bytes, on a replica; a primary's are within 0.6 points:

| Cache, scaled to 32 million rows | 60 MiB | 350 MiB |
|---|---|---|
| First in, first out, as before | 23.9% | 32.7% |
| A hit in the older half appends the row again | 24.8% | 33.4% |
| A full cache admits at the second miss | 29.6% | 36.4% |
| **Both** | **30.3%** | **36.7%** |

Free slots of the index remember the misses, so this needs no memory. The read and the write of one update count as one miss. Builds and sequential scans never used the row cache.
Admission gains about as much as a cache four times as large, and all of it together saves only a sixth of the misses: with these keys, memory cannot replace a cheap miss.

`NodeMemoryTest` expected the default budget to be half or three quarters of the share. It now expects that of the base, and a heap of 4 GiB on the largest machine.

Not measured: the governor in a real control group, whose files only a unit test imitates; the larger heap and row cache of a large machine; and larger memtables, which may be worth more than the rows that they displace.

## Rules and constants at commit 76fbdddb

A node's *budget* is the memory of its machine or control group, divided by the nodes that the cluster file places on its host. Set `node_memory` if
other programs use the host, or if each of its nodes has its own control group. A node reads it when it starts.

The *base* is all of `node_memory`. Of a default budget it is half, or three quarters up to 2 GiB.

| Part of the base | Size |
|---|---|
| Heap | Half, at most 1 GiB; above a budget of 8 GiB, an eighth of the budget, at most 4 GiB. Less than 1 GiB lowers the limits on transactions and statements in proportion. |
| Other memory of the JVM | 320 MiB |
| Free memory in the allocator | A fifth of the rest; returned to the kernel when the node exceeds its budget |
| Memtables | A third of what remains, at most 256 MiB |
| Filters of unique keys | From a base of about 4 GiB, a quarter of the block cache's share above 256 MiB; below that, a sixteenth of the heap. Each GiB serves up to 2 billion keys. |
| Row cache, block cache and lookup cache | The remainder; the row cache gets at most 2 GiB, and the block cache at most 1% of the file system or 256 MiB |

While the table files fit in the rest of the budget, the page cache holds them. Otherwise the row cache grows into it. The row cache also shrinks, down to 16 MiB, to make room for
the build worker, and to keep 160 MiB or a sixteenth of the machine or control group available. `quorate_memory_bytes` shows the sizes.
With `vm.overcommit_memory=2` it does not grow.

A node whose tables do not fit in memory reads them past the page cache. Its *lookup cache* then holds the indexes and filters of the table files,
about 0.5% of their size, in partitions of 4 KiB. Each partition that is not cached costs a read one more disk read; a budget of 4 GiB plus 4% of the data avoids that.
Such a node opens each table file twice, and needs a limit of open files of four times their number. Its reads use Linux AIO, and take up to 2,048 of the host's `fs.aio-max-nr`.
Where that is exhausted, or AIO or direct reads are refused, reads wait on worker threads, which costs more processor time.
