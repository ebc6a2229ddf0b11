# Tables larger than memory

**Goal.** Migrate 100 million narrow rows with 2 GiB a node, page cache included, within 25% of the rate at 10 million, and
remove what would keep 3 billion rows from finishing under frequent restarts. [Earlier figures](earlier-figures.md#separate-machines) has the results. Unless
stated, the runs below used five 4-core virtual machines about 2 ms apart, each with 24 GiB of free disk space. The large
table was loaded once; each run started from a copy of the data directories, with the client's loading step removed.

## Disk space

The first attempt loaded rows of 55 bytes for 46 minutes and was then refused: 21,511 MiB needed, 10,770 MiB free. The need
should have been computed first. The `narrow` shape now has rows of about 40 bytes, or 6.9 GiB with their indexes.

The estimate was also wrong in two ways, which partly cancelled. It doubled everything for sorted runs, although the main job
sorts one index. And it scaled the indexes by the compression of the rows, although a build stores indexes uncompressed. It now
adds up each keyspace and the largest set of runs, and accepts this migration, which takes 12.2 GiB of the 13.8 GiB available.
The new table has 11 GiB until it is compacted, so the peak is close to the limit of 3 times the source. Compressing index blocks
was not tried.

## Memory

Under the bulk load, nodes held 1.8 to 1.96 GiB of anonymous memory, which left almost no page cache. The allocator had 1.2 GB,
half of it free: each of its two arenas keeps the peak size of the 512 MiB of caches. The variants ran at once on different replicas:

| Variant | Anonymous memory (MiB) |
|---|---|
| 256 MiB each of block cache and memtables | 1,805 to 1,905 |
| **64 MiB and 128 MiB, derived from the machine's memory** | 1,193 and 1,200 (1,345 on the primary) |
| Those, and trimming the native heap every 5 s | 1,102 |
| Those, and no huge pages or large padding in malloc | 1,139 |

The last two gain too little for their cost in latency elsewhere (commit-path.md).

## Reads from the disk

The first migration of 100 million rows reached about 370,000 rows/s, but the primary completed only 3,000 to 4,400 of 5,000
writes/s. Its two SQL event loops spent 54% of their time in `pread`: a node had two reads in flight at most, and each delayed
every connection of its loop.

| Option | Outcome |
|---|---|
| More event loops | Not built. It would cost batching when the data is in memory. |
| Try the block cache first, and move to a worker on a miss | Not built. Misses that the page cache serves would pay for the move. |
| **Move statements to workers while over 30% of sampled reads take over 150 µs** | Below |

Such a statement takes a worker slot only once it proves to be long. Switching every 20 s under `bench load` at 5,000 writes/s:

| Statements run on | Writes/s in 2 s intervals, in each of three periods |
|---|---|
| Event loops | 3,100 to 4,800; 4,000 to 6,300; 3,200 to 5,800. A backlog formed in each. |
| Workers | 5,000 in each, after clearing the two large backlogs at up to 11,500 and 9,800 |

## Loading

Loading took 21 minutes, and slowed from over 100,000 rows/s to about half. The primary's main cost is the seek for the unique
index. Its Bloom filter was discarded during each rebuild, and was not built at all above 33 million keys. The old filter now
answers during a rebuild, and a filter may be overloaded up to 125 million keys. This change was made during the load and was not
timed by itself; seeks were 42% of the sampled CPU time during an earlier rebuild, and 28% near the end.

## A new order of the primary key

A replaced primary key took three times as long as other rewrites, and wrote 21 GB for a table of under 6 GB. By calculation, the scan
produces about 830 sorted runs for each keyspace, and a merge read at most 256, so every entry was written three times. Write calls took
47% of the workers' CPU time, and the workers also waited for the thread that writes back 128 KiB at a time, at 400 MB/s.

The fan-in now follows from the memory of a frame, about 1,600 runs, and a cursor holds no file descriptor between reads. One idle
node with 8 cores and 20 million rows, restored and restarted before each run, alternately:

| Version | Replaced primary key (s) | Written (GB) | `CONVERT TO CHARACTER SET` of a string key (s) |
|---|---|---|---|
| Before | 59.6, 56.9, 86.6 | 21.0 | 58.0, 53.3, 52.3 |
| One merge pass | 46.8, 48.5, 66.2 | 14.3 | |
| **And writeback ranges that grow to 1 MiB** (b92082f, which also runs builds at nice 10) | 24.9, 27.1, 28.3 | 14.3 | 23.9, 21.9, 22.0 |

A rewrite that keeps the order fell from 24.3 to 13.2 s (one run each). Single runs of other writeback schemes, against 44.1 s:
ranges of 1 MiB 29.8 s, not waiting for a range 33.9 s, workers writing back when the queue is full 39.4 s. The keyspace of key
owners, about 10% of the bytes, stays even if a unique index covers the new key: two rows can exchange keys within one log entry.

## Restarts at 3 billion rows

Reading the merge showed two kinds of task that grew with the table. There were at most 512 partitions, and an intermediate pass
combined whole runs: about 40 GB in one task for a replaced key at 3 billion rows, which a restart every few minutes would never
let finish. `RunMerger` now divides the keys first, and combines runs within one range at a time. `ExternalSortTest` checks the
bound and resumes after every step; no measured table was large enough to need that pass.

Three costs still grow with the table, and were not measured above 100 million rows:

- RocksDB keeps every table file open with its index in memory, about 0.5% of the file size, and verification opens them a
  second time. At 100 million rows that was 1,100 file descriptors and about 100 MiB more. A start reads all those indexes.
- The plan of a merge reads the index of every run in one step.
- All files of a keyspace are ingested in one call.
