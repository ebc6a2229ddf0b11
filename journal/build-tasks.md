# Build tasks without a store, and what a row still costs

## Problem

A task read its range through a RocksDB iterator over the memtables, which it held to the end. So only the node could run it, and a slow task pinned
every file and memtable of its keyspace. The [worker process](build-worker.md) needs tasks that any process can run, twice if need be. A build also costs 2.8 µs of CPU
a row against a target of 1.2, and reads 515 and writes 244 bytes.

## Tasks as functions

`TaskJob.runTask` maps a `TaskInput` to files and a `TaskResult`. The input has a copy of the range's unflushed changes, and hard links to its table files.

| How a task keeps its files | Verdict |
|---|---|
| The memtable iterator, as before | Pins the whole keyspace for as long as a starved worker takes |
| Open descriptors, which the worker opens as `/proc/PID/fd/N` | Needs no clean-up, but only Linux has it, and RocksDB deletes a file with a single link by truncating it in steps. Not built. |
| **Hard links** | The iterator and the snapshot end once the input is prepared. A start of the build deletes what a crash has left. |

The node runs the same code on the same input, and adds what needs the store (`PreparedTask`): the sample through RocksDB, ranges whose deletions are unknown or whose changes exceed
half a sort buffer, more suspects than a result may hold, and the confirmation of a damaged file. `ShadowBuilderPropertyTest` runs every other task from its encoding, a quarter
after a failed attempt and a quarter twice at once. The intermediate merges of more than several hundred runs, dry runs, checks and backups still run only in the node.
No stored format changed, so a build of 0.2.0 resumes.

The links were first in `inputs/`. A node that went back to 0.2.0 would have failed to export that directory, so its name now has the prefix of incomplete files.

## CPU time

`BuildBenchmark` with 8 million rows, direct I/O, tasks of 10 MiB as at 32 million rows, two threads, no live writes and the worker's JVM options, on a **loaded machine**; no run on a quiet one
was available. Equal runs differ by 5 to 10%, more than most changes. The figures are therefore the samples of async-profiler in the code that a change affects, in ns a row,
from three runs of each version at the same time. Commit `d15ceb9a` has each change as a patch, and a script that compares them.

| Change | Measured code | Before | After |
|---|---|---|---|
| The first range of a pass, which RocksDB reads, is a sixteenth of a task. It was 6% of each index. | RocksDB's iterator | 133; 114; 124 | 21; 46; 47 |
| The index partitions of a range are read in one request, not about ten | Finding data blocks | 56; 55; 61 | 31; 28; 29 |
| The scheduler reads the flushed index every 250 ms, not every 10, and searches its open tasks without a stream | Its thread | 201; 195; 240 | 189; 165; 168 |
| The converter tells the key encoder where the fields are, which saves parsing the new row | Conversion and keys | 339; 319; 305 | 286; 313; 314 (within the noise) |
| **All** | The tasks, with the kernel | 1,926; 1,937; 1,998 | 1,836; 1,801; 1,852 |

**The target is missed:** that is 6%, and the first change gains only a quarter as much at 32 million rows. Without the profiler, all threads take about 2.4 µs a row.
Of that, 0.45 is compilation, a fixed 3.5 s that is spread over 700 methods.

| What remains in the tasks | ns a row |
|---|---|
| Disk requests and creating files. A request costs 50 to 100 µs of CPU in a virtual machine, almost regardless of its size. | 300 |
| Conversion, and the keys of four parts | 300 |
| Sorting, merging and writing the new index; 100 more with 600 runs instead of 160 | 300 |
| Decoding five entries, and block checksums | 350 |
| Digests of eight entries | 130 |
| Writing the rows | 130 |

### No gain

| Attempt | Result |
|---|---|
| Sorted runs read past the page cache, one request for each frame (`a1463b05`) | **90 ns more.** The kernel's readahead had combined the frames of 16 KiB. |
| A merge in two levels of 32 runs with batches between them, so that each level fits the first cache (`d7924599`) | 290 and 294 ns against 262 and 269, with 600 runs. The guess that cache misses on the cursors dominate was wrong, or the extra copy costs as much. |
| Hashing a row without slicing its memory segment (`757020e1`) | 137; 132; 140 against 118; 158; 113. The profiler had attributed the call's cost to the allocation. |
| Compilation thresholds 8 or 20 times as high; no first tier | 170 to 260 ns less compilation, and 120 to 180 more in the tasks; one run each |
| AVX2 instead of AVX-512; no inlined array copies; more inlining | 160 and 50 ns more; equal, with 200 more compilation; one run each |

## Bytes

Of the 244 bytes written, 209 are the row, 20 the new index and 15 its run. The two other indexes of the main job were already kept, not copied ([range-pipeline.md](range-pipeline.md)).
The reads are the source, those files once each, and the kept indexes. **Nothing was changed,** because the row does not compress, and is 86% of the peak space: 7,450 MiB at 32 million rows, without live writes.

| Option | Result |
|---|---|
| LZ4 for index blocks | 237 bytes written instead of 244, and 7 fewer read, for up to 90 ns. Every read of such a block would pay too. |
| LZ4 for runs; deleting each run's merged part | At most 15 bytes. Runs are prefix-compressed, and a snapshot links them, so they must not change. Not built. |
| Decoding a file from memory as it is written, instead of reading it back | Would save 230 bytes read, but no longer shows that the disk and the store have the file. Not built. |
| Keeping new files in the page cache until their read-back | The same saving, for about 170 MB of page cache at 500,000 rows/s, and the page faults that direct I/O [avoids](build-cost.md#direct-io). Not built. |

## Following live writes

At 32 million rows on separate machines, apply rose from 0.4 to 0.55 cores during a build, and compactions from 0.55 to 1.1 while the index was merged. `BuildBenchmark` with the same ratio of
writes to rows (30,000/s, 200,000 rows/s; one run each, loaded machine) shows where:

- A write costs about 17 µs, of which RocksDB's insertion into the memtables is 12, and all of the Java code that applies and captures it 2.3. A cheaper capture cannot help.
- Of 13.5 s of flushes and compactions, the build's keyspaces took 1.4. The source's two indexes took 7.2, to merge files of 1 to 2 MB into a level of 70 to 130 MB. That run was too short for the shadow table to fill its upper levels.
- Copying the unflushed changes and the backlog for the tasks took 0.2 µs a row, in the node.

Every captured update is written, flushed and compacted twice, and during the merge all rows are captured. Two designs would reduce that, and neither is built. Reading the kept indexes back before
the scan would shorten the merge phase by an estimated third, but their digests must then follow rows that are not yet captured. Recording only the keys of changed rows, and converting those again in bulk
before the cut-over, would write a hot row once, but needs a second verified pass.
