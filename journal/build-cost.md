# The cost of a row in a JVM's first build

## Problem

At peak load a node's build gets one or two cores, so processor time for each row sets the rate. Earlier figures were those of a second
build, on rows with a constant status and ascending times. Users get the first build.

`BuildBenchmark` now has rows like the main job's. Unless stated, figures are from one 8-core virtual machine, with the options of a node's JVM,
30,000 writes/s and two unpaced workers, and include system time. Equal runs differ by up to 20%.

## Result

20 million rows, three alternating runs. "All" adds scheduling (0.1), writeback, compilers (0.2), the collector, and all flushes and
compactions (0.5 to 0.8), those of the source too.

| | Rows/s (thousands) | Workers (µs a row) | All but apply (µs a row) |
|---|---|---|---|
| Before | 598; 722; 677 | 2.93; 2.49; 2.67 | 4.37; 3.57; 3.86 |
| After | 1,050; 898; 1,025 | 1.76; 2.08; 1.82 | 2.73; 3.20; 2.76 |
| Before, with `-XX:PerMethodTrapLimit=0`, in an earlier series | 392; 411; 430 | 4.58; 4.35; 4.20 | 6.61; 6.31; 6.04 |
| After, in that series | 723; 694; 672 | 2.58; 2.66; 2.75 | 3.77; 3.97; 4.16 |
| The same with direct I/O | 664; 618; 632 | 2.37; 2.47; 2.43 | 3.63; 4.02; 3.85 |

**The target of 1.2 µs is missed.** The written bytes are unchanged: 245 a row without live writes.

## Each change by itself

| Change | Workers (µs a row) | How measured |
|---|---|---|
| Packed recent deletions. As objects they exceeded their limit within seconds, and a whole index was read through RocksDB's iterator. | 3.27 to 3.07 | 10 million rows, one run each |
| Cursors in key order instead of a tournament tree, and one copy of each key instead of three | 3.07 to 2.72 | The same |
| Key prefixes in the nodes of the merge's tree | 2.72 to 2.67 | The same; within the noise |
| Short keys copied as two words | 2.67 to 2.67; 0.1 less in profiles | The same; simultaneous profiles |
| Tasks of 8 MiB instead of 4. The default is now 7 at 20 million rows. It also saves 0.08 in the scheduler. | 2.96 and 2.71 to 2.29 | 10 million rows; with five workers, 2.69 and 2.93 to 2.68 |
| Block checksums through RocksDB's XXH3 | 0.09 less | Simultaneous profiles |
| Digests of rows through it | 0.04 less | The same |
| One loop over the fields of a stored key | 0.02 less | The same |
| The first flush runs beside the scan, and finished read-backs barely count as open tasks | None; 0 to 18% more rows/s | Four pairs with three or five workers; not separated |

The simultaneous profiles ran on a loaded 32-core machine, without writes and with `-XX:PerMethodTrapLimit=0`.

## Direct I/O

The first touch of new pages in the page cache took 19% and 39% of the workers' time in two profiles. Direct I/O avoids it, but waits for 525 bytes
a row from the disk, so the rate fell by 6 to 11%, and it leaves the new table uncached at the cut-over. It is therefore used only when the tables
would not stay cached anyway. Its effect on the latency of clients was not measured here.

## No gain

| Attempt | Result |
|---|---|
| Tasks of 16 MiB | No better than 8, and a restart repeats more |
| wyhash for digests | Within the noise |
| Decoding entry lengths from local variables; moving the slow paths of `ByteWriter` and `ByteReader` into methods; copying one word for short fields | Each within 4% of user time |
| The JVM's default inlining or loop options | Within the noise; the inlining takes 55% more compiler time |

What remains is flat: conversion and keys 0.4, cursors 0.4, hashes 0.3, sort and merge 0.25, the writer 0.15, and the kernel 0.3 or more.
A radix sort was not tried, because sorting and writing the runs take 0.13 together.

## Apply

A write costs about 9 µs before a build and 14 to 16 µs on average during it. Capture, with conversion, digests and verification, is
about a tenth of that. The rest of the increase is the insertion into the shadow table's memtables, which is not reduced.

## Growth

With `-Dstore.mib=384 -Drestart=true`, three workers, a heap of 1 GiB, and `-Dmax.rows.per.second` for the duration. Three alternating runs,
in the series with the trap limit. The restart opens the store and the build in the running JVM, without log replay. The pause includes
garbage collections.

| Rows | Duration (s) | Longest pause of apply (ms) | Peak resident memory (MiB) | Restart (ms) |
|---|---|---|---|---|
| 2 million | 20 | 22; 35; 33 | 1,357; 1,343; 1,347 | 62; 57; 64 |
| 20 million | 26 to 30 | 32; 31; 32 | 1,401; 1,407; 1,404 | 83; 102; 90 |
| 2 million | 200 | 32; 26; 28 | 1,405; 1,395; 1,398 | 55; 62; 65 |

Listing a keyspace's files takes 3.3 µs each, so 60 ms at 600 GB, and the read-back does so after each ingest. The interval between
ingests therefore grows with the tasks, up to 2 s.
