# What the worker process adds to a row

**Decision: the worker's direct I/O uses huge pages, it exchanges about half as many messages, and an idle conflict monitor polls less often.** Together they save about 0.25 µs a row.
The tasks' own loops did not get cheaper, so **the target of 1.2 µs is still missed.**

## Problem

`BuildBenchmark` runs its tasks in one JVM, and so omits what a large table pays: the pipe, the worker's allocator settings, and the threads that watch it.

## Method

A private copy of it with a real worker and disk scheduler: 6 million rows, tasks of 12 MiB as at 32 million, direct I/O, no live writes, about 150,000 rows/s. **The machine was loaded,** with 40 to 200 runnable threads on 32 cores, and
totals of equal runs differ by 3 to 5%. The figures are therefore the samples of async-profiler in the code that a change affects, from three simultaneous pairs.

The fixes since release 0.3.0 cost nothing: without a worker, the task threads took 2.03, 2.02 and 2.09 µs a row at the release and 2.00, 1.96 and 2.05 at `c3f8f2f4`, beside 30,000 writes/s.

## Each change

| Change | Measured code | Before, ns a row | After |
|---|---|---|---|
| Buffers in huge pages, which the kernel pins and maps as one piece | Reads in the file system | 147; 157; 168 | 123; 122; 130 |
| | Writes in it | 163; 174; 181 | 138; 163; 164 |
| No grant without a delay or another request size, and one report for 2 MiB of reads instead of 1 | The pipe, in the worker | 107; 113; 110 | 56; 50; 54 |
| | Its two threads in the node | 169; 169; 170 | 83; 84; 80 |
| Without a unique key to check or a suspect, the conflict monitor polls every 50 ms instead of 10 | Its thread | 75; 105; 100 | 20; 26; 26 |
| The search for a running thread of the worker starts at the highest ids | `watch worker` | 74 | Not measured |

The first two hold at any table size. The polls cost a fixed time each second, so a faster build gains less for each row. A row that does not fit is now reported up to 40 ms later.
A node's own buffers were already in huge pages, through its allocator's settings.

## What remains

One profile without a worker, in ns a row: the kernel 280, decoding and block checksums 330, conversion and keys 200, hashes 120, sorting and merging the new index 190, writing blocks 120, the sample through RocksDB 60, and the scheduler 140.
Compilation adds a fixed 2.5 s to each JVM. Twelve more files in level 0 of every keyspace raised the merge of a range's sources from about 55 to about 80 ns, in separate runs.

**A direct request costs about 40 µs at any size,** once its buffer is in a huge page. Larger requests would delay the log's fsyncs ([disk-scheduler.md](disk-scheduler.md)), so they were not adopted.

| Request | Small pages, µs: read; write | Huge pages |
|---|---|---|
| 128 KiB | 47 to 56; 65 to 74 | 40 to 47; 52 to 70 |
| 256 KiB | 56 to 70; 72 to 92 | 39 to 47; 64 to 71 |
| 1 MiB | 133 to 167; 139 to 187 | 54 to 64; 91 to 121 |

By calculation, reads of 1 MiB instead of 256 KiB would save 55 ns a row, and writes of 256 KiB instead of 128 as much. The worker's yields take another 48, and the clocks of its unpaced throttle 28.

## No gain

On tmpfs, with the tasks' user time of about 1,000 ns a row as the measure.

| Attempt | Result |
|---|---|
| Copies of one or three words, two-byte varints without a loop, one load for an entry's three lengths, a fast path at restart points (`a19181c4`) | Within the noise in four pairs |
| Loading the next 512 bytes of each sorted run ahead, and the end of each sorted entry (the same commit) | About 15 ns with 110 runs, and 5 with several hundred |
| Converting, encoding, hashing and writing eight rows at a time | 994 against 1,001. The guess that loads wait for the stores before them was wrong. |
| No range-check elimination or loop predication; no AVX-512 copies; more inlining and unrolling; a heap in huge pages | Each within 3% |
