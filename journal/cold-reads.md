# The cost of a cache miss

**Decision: read rows with a point reader of our own, asynchronously, on the event loop.** In a prototype, a request cost 77 µs of CPU
instead of 276, and a miss about 25 µs instead of 140. None of it is in the product yet. No RocksDB option gains CPU time by itself.

## Problem

With 26 million rows and 2 GiB a node, five 8-core machines did not hold the peak load even without a migration. The nodes were bound by CPU, not
by their disks. A read on a replica took over 250 µs and 1.6 disk reads of 9 KB. While the store is disk-bound, every statement moves to a worker
thread, which blocks in one `pread` after another. The target is at most 25 µs of CPU and one page for a miss.

## Method

`ReadBenchmark` ([development.md](../docs/development.md#measure-cold-reads)) has 4.2 million rows in 1.2 GB, after 1.3 million writes of the main job's mix.
The rows lie in six sorted runs: three files in level 0 (11 MB), and levels of 23, 84 and 879 MB. `by_customer` has five. Caches and memtables are scaled
from 32 million rows and 2 GiB. Half of the keys are Zipf, and 10% of the requests are ranges of up to 10 rows, so a request returns 1.75 rows. Every result is checked.
Today's path makes 1.67 disk reads a request, as it did in the group.

Unless stated, there are 12,500 requests/s with Poisson arrivals on four event loops. The process had 8 of the 32 vCPUs of an otherwise idle virtual machine,
with a virtio disk. Each variant ran three times for 1.5 s, in a fixed order. The host withheld CPU time during the second and third runs, so the latencies are from the first.
The prototypes are in `be6b8abd`, and `bin/read-prototype-runs` of `f1200f27` repeats the series.

Limits of these figures:

- There are no sockets, no SQL and no concurrent writes. The prototypes continue in callbacks, where the product would run a statement again.
- **The cached control is uncertain.** It read 45 to 60 µs a request, which made a miss look as cheap as 9 to 19 µs. It had run first, and included the compiler. A warm
  control took 37 to 40 µs on a loaded machine, nearly all for sleeping and waking. "A miss" below is the median CPU less 39 µs, divided by the reads. Against the
  prototype's own cached requests, at 32 µs, it is 4 to 5 µs more. The CPU of a request is measured directly. The benchmark now runs its control second.
- Interrupts are not charged to the process. In the quiet runs, the whole machine spent about 7 µs more on a paced asynchronous miss.
- Differences of less than about 10% are noise.

## Roofline

The point reader's CPU time for a miss depends on how many reads share a system call, a notification of the device and a wake-up. In the quiet runs:

| Reads a submission | 38 (saturated, one loop) | 5.8 (saturated) | 2.1 (paced) | 1.2 (paced, 25,000 point reads/s) |
|---|---|---|---|---|
| CPU a miss, µs | 7.0 | 11.6 | 25 | 32 |

That is roughly 6.5 µs a read and 30 µs a submission. `fio` needs 8.5 µs of the machine for a read in batches of eight, so a saturated prototype is near the limit, and
what remains is the cost of waking up. A replica at peak load needs 19,400 reads/s, which is a fifth to a quarter of a disk with 75,000 to 107,000. They cost 0.13 cores at
the limit, 0.5 in the prototype, and 3.0 today.

## Options

| Path | CPU a request, µs; three runs | A miss, µs | Reads a request | Bytes a read | Point p50/p99, µs | Range p50/p99, µs |
|---|---|---|---|---|---|---|
| **Today: a worker and a buffered `Get`** | 253; 276; 302 | 142 | 1.67 | 7,200 | 328/1,872 | 2,517/6,391 |
| Row cache hits stay on the loop | 237; 263; 278 | 134 | 1.68 | 7,200 | 335/851 | 2,530/4,366 |
| Today with direct reads | 249; 261; 284 | 129 | 1.72 | 4,000 | 359/1,438 | 2,734/7,033 |
| Today with aligned blocks | 251; 286; 228 | 129 | 1.64 | 3,900 | 329/746 | 2,439/3,820 |
| (a) `MultiGet`, direct, one thread | 184; 220; 184 | | 1.50 | 4,400 | Completes 3,000/s | |
| Two threads | 157; 140; 153 | | 1.51 | 4,400 | Completes 6,500/s | |
| 16 threads | 227; 199; 229 | 124 | 1.52 | 4,400 | 482/6,184 | 2,818/10,112 |
| (b) Cache-only tier, prefetch, retry | 180; 169; 184 | 91 | 1.54 | 8,200 | 299/1,770 | 1,395/4,184 |
| **(c) Own reader, `io_uring`, direct** | **77; 70; 81** | **25** | 1.53 | 8,000 | 183/677 | 565/1,351 |

Each of these changes one thing in (c):

| Variant | CPU a request, µs | A miss, µs | Bytes a read | Point p50/p99, µs |
|---|---|---|---|---|
| Asks RocksDB's cache-only tier first | 113; 96; 116 | 48 | 8,000 | 232/1,012 |
| Buffered reads | 91; 82; 97 | 33 | 7,800 | 211/1,358 |
| Reads aligned to sectors of 512 bytes | 76; 66; 83 | 24 | 4,450 | 190/682 |
| Aligned blocks | 74; 78; 70 | 23 | 4,230 | 175/566 |
| Waits in the ring instead of in `epoll` | 78; 78; 77 | 25 | 8,000 | 224/1,561 |
| **Linux AIO (`io_submit`) instead of `io_uring`** | **76; 74; 77** | 24 | 8,000 | 188/738 |
| A pool of threads with `pread` | 149; 156; 188 | 77 | 8,000 | 232/654 |

| Other loads | Today | (b) | (c) | (c), AIO | (c), threads |
|---|---|---|---|---|---|
| Saturated, 128 connections: thousand requests/s | 63; 45; 32 | 44; 30; 25 | 80; 56; 44 | 77; 43; 57 | 68; 40; 57 |
| CPU a request then, µs | 116; 151; 187 | 78; 110; 124 | 22; 35; 37 | 28; 39; 33 | 88; 113; 106 |
| 25,000 point reads/s, like a primary's writes: CPU a request | 148; 147; 152 | | 52; 52; 50 | | |
| A miss then, against that load's warm control of 27 µs | 153; 154; 158 | | 32; 34; 31 | | |

So (c) meets the target for a replica's mix with no margin, and **misses it for lone point reads**, unless fewer loops share them (below).

**(a) failed.** RocksJava 11.8.1 is built without `io_uring`: it neither links nor imports `liburing`, and contains the message of `ReadAsync` that
`ROCKSDB_IOURING_PRESENT` is not set. `MultiGet` reads one block after another, with `async_io` too. A build of our own was not tried.

**(b) needs everything that (c) needs, and costs over three times as much.** RocksDB does not say which block is missing, so the prefetch needs its own indexes and filters.
Java cannot insert a block into RocksDB's cache, so the block passes through the page cache, and RocksDB searches twice. After a filter's false positive, in 4% of the lookups,
the retry blocks the loop. Also, by RocksDB's source, `keyMayExist` returns false for every error, so damage would look like an absent row.

**The guess that visibility could be left to RocksDB cheaply was wrong.** Its cache-only lookup alone doubles the cost of a miss, because it searches the filters and
the index before it gives up. Its memtable-only tier is meant for iterators.

**The guess that threads are the only fallback was wrong too.** Docker's default seccomp profile omits `io_uring`, but allows `io_setup`, `io_submit` and `io_getevents`.
With direct reads they cost the same. Neither interface needs a native library or another Netty transport.

### Waiting for a batch

(c) with aligned blocks. A delay postpones only the submission. During a tick the loop sleeps, and notices neither requests nor completions.

| | Four loops: CPU a request, µs | Reads a submission | Point p50, µs | One loop: CPU a request, µs | Reads a submission | Point p50, µs |
|---|---|---|---|---|---|---|
| No wait | 74; 78; 70 | 2.0 | 175 | **51; 50; 48** | 2.7 | 171 |
| Delay of 100 µs | 86; 85; 80 | 2.8 | 323 | 49; 49; 49 | 5.4 | 287 |
| Delay of 300 µs | 75; 79; 76 | 3.6 | 477 | 45; 42; 43 | 9.6 | 476 |
| Tick of 100 µs | 85; 91; 82 | 2.2 | 257 | 42; 40; 40 | 4.9 | 314 |
| Tick of 300 µs | 74; 73; 64 | 2.8 | 516 | 29; 33; 33 | 9.6 | 663 |

On four loops a wait gains nothing, because its timer is one more wake-up. Fewer loops gain a third at no cost in latency, and the product already shrinks
their number ([event-loop-scaling.md](event-loop-scaling.md)). A tick pays only on a loop with over 10,000 requests/s, and delays cached requests too.

### Alignment and block size

Counts from tables of 300,000 rows. The rows do not compress, and index entries do.

| Blocks | Pages a row block | Last level of the rows, MB | Pages an index block | Index of the rows, KB |
|---|---|---|---|---|
| 4 KiB, as today | 1.97 | 65.1 | 1.77 | 281 |
| 8 KiB | 2.95 | 65.4 | 2.47 | 142 |
| `block_align` | 1.00 | 68.0 | 1.00 | 298 |
| `super_block_alignment_size=4096`, padding below 1 KiB | 1.005 | 67.4 | 1.33 | 281 |
| The same with 2,040 bytes a block | 1.006 | 69.5 | 1.16 | 571 |
| **With 4,088 bytes a block and padding below 512 bytes** | 1.000 | 67.2 | 1.62 | 277 |

`block_align` refuses compression, which makes the secondary indexes a third larger. Super-block alignment keeps compression, and costs the rows 3%. It halves the bytes of a buffered read,
but saved no measurable CPU time, and direct reads of whole sectors get nearly the same from today's files. **It is not enabled,** because disk space is scarcer than bandwidth. It may pay on
devices with sectors of 4 KiB. `SstWriter` would then need the same padding, and tests that damage a byte at a fixed offset could hit padding.

### Filters, and the files that a read touches

| | Runs that may hold the key | Blocks searched | Disk reads |
|---|---|---|---|
| A row that misses the row cache | 5.3 | 1.04 | 1.02 |
| The same without filters | 5.3 | 5.3 | 4.9 |
| A range seek, with only index blocks in the block cache | 5.0, of which 2.05 have an entry | | 1.02; 9% from runs without an entry |
| The same with row blocks in that cache too | | | 1.95; 22% |

The upper levels' filters are essential: without them, today's path makes 1.37 reads for a point request instead of 0.80. The last level needs none. Keeping row blocks out of the block cache
halves the reads of a seek. Seeks are then 7% of all reads, so prefix filters would save under 1%. SQL never consults the secondary indexes' whole-key filters, which are larger than those of the rows.

### Resident indexes

| | Bytes a row, measured | 32 million rows | 3 billion rows |
|---|---|---|---|
| Index of the rows | 0.93 | 30 MB | 2.8 GB |
| Filters of the rows' upper levels | 0.17 | 5.5 MB | 0.5 GB |
| Index of `by_customer` | 0.11 | 3.6 MB | 0.3 GB |

Today's path with a smaller block cache, and the same row cache:

| Block cache, scaled to 3 billion rows | 45 GB (as 2 GiB is to 32 million) | 6.4 GB | 2.9 GB | 0.44 GB (a node of 2 GiB) |
|---|---|---|---|---|
| Blocks read for a point request | 0.80 | 1.06 | 1.44 | 2.50 |
| For a request of the mix | 1.70 | 2.50 | 3.56 | 5.14 |

At 3 billion rows, one read a row needs about 3.6 GB that data blocks cannot evict. With less, index partitions must be asynchronous misses too.

## Visibility

The reader does not have to follow RocksDB's current files, and needs no lock. This rule is enough:

1. Read the flushed index F, and **then** list the files. The list holds every write up to F, however old it gets.
2. Apply records each key before it publishes the write. A key that may have been written after F is left to RocksDB. The row cache usually has it.
3. Otherwise take the first version at or below the view's sequence number, from the newest run to the oldest. A view older than the list held a snapshot while those files were written, so its versions are there.

`VisibilityCheck` of `beb1e7d1` compares this with RocksDB during writes, flushes and compactions, with up to 40 views of different ages and outdated lists. It covers neither ingests nor seeks. Three runs together:

| | Lookups | Wrong |
|---|---|---|
| The rule | 717,437 | **0** |
| Ignoring the sequence number | 717,437 | 64,169 |
| Searching only the block that the index names | 717,437 | 6,276 |
| Also answering for keys written after F | 182,563 | 51,565 |

The timed prototype has the third row's bug, which its store without old snapshots hides: **the versions of one key can span blocks.** It also omits step 2, which is one more memory access.

Other hazards, from reading the code:

- **Ingests and range deletions bypass step 2,** and the entries of an ingested file store sequence number 0. Use the reader only where the row cache is enabled, which has the same
  condition, and take the number from the file's metadata. Leave shared keyspaces to RocksDB. A cut-over and an installed snapshot start with a new list.
- **An open descriptor does not keep a file whole.** Obsolete files are truncated in steps ([store.md](store.md)), and can vanish between listing and opening, as they did three times above.
  Yet it keeps the last step allocated, so replace the list after every flush and compaction, and close a descriptor only after its reads have completed.
- **Damage.** After any error, short read or checksum mismatch, repeat the read through RocksDB on a worker. Only that read marks the store, as today. Verify the checksums of filters too, which the prototype does not:
  a damaged filter returns an older row.
- **A hung disk** now leaves reads pending instead of blocking threads, and `io_submit` can block when the device's queue is full. Bound the reads in flight, and give each a timeout. `TableFileStall` and `disk-faults.c` must reach the new reads.
- **Direct reads bypass the page cache,** which today holds the data of a table that fits in memory. Use the reader only while the store is disk-bound, and detect the way back, because its own reads never hit that cache.
- **The filters' hash** is a preview of XXH3 that only the C++ symbol `rocksdb::Hash64` exports. Without that symbol, keep today's path. Files of `SstWriter` have no filter, format version 5, and sometimes one index block.

## Recommended design

No format changes, so it needs no group version. The three parts meet in two interfaces, which come first: `BlockReader`, with a fake that completes reads in any order and injects errors, and
`ReadView.startLookup(keyspace, key, reader)`, which returns a row, an absence, a pending read, or "use RocksDB".

| Part | Classes | Done when |
|---|---|---|
| **1. Asynchronous reads** | New in `platform`: `BlockReader`, with one instance for each event loop. Build Linux AIO first, since it is as fast and allowed in more places; `io_uring` is optional. It submits once for each iteration of the loop, without a delay, reads whole sectors, and signals an eventfd in the loop's `epoll` set. `SqlEventLoops` owns it. Where it or direct reads are refused, today's path remains. Then memory: `NodeMemory` and `StoreOptions` give the page cache's share to the row cache and the resident indexes. | Errors, short reads, a full queue and closing with pending reads are tested; the fault injectors reach it. |
| **2. The point reader** | New in `store.sst`: a resident index and filter outside the heap, and a block search, sharing the decoding of `SstFile`, `SstIndex` and `LevelCursor`. New in `store`: the file list of a `Keyspace`, replaced from RocksDB's flush and compaction events, and Bloom filters of unflushed keys, one for each flush interval, fed by `Database.cacheRowWrites`. `StoreVersion.readThroughCache` calls it, and fills the row cache but no block cache. | A seeded differential test like `VisibilityCheck`, with ingests, cut-overs, truncated files and damage; `ReadBenchmark` has the new path. |
| **3. Statements** | `IndexScan`, `TableLayout.readIndexedRow` and `RowLocker` throw `Suspension.waitFor` on a pending read. The statement keeps its view and the rows that it has fetched, so that the next attempt makes progress whatever the row cache does. A locking read fetches before it locks, and under the lock uses that row only if the key was not written since. `IndexScan` collects the primary keys up to the limit, and fetches them together. The move of every statement to a worker goes; `DiskReadDetector` selects the reader instead. | The SQL tests pass with a reader that suspends every lookup; `KILL`, timeouts and memory accounts cover a pending read. |

At first a seek uses RocksDB's cache-only iterator, and moves to a worker if that fails. The 77 µs include asynchronous seeks, so expect an estimated 10 µs more, plus the second attempt of a statement.
Seeks follow with the same rule on key prefixes. RocksDB's memtable-only iterator cannot replace that rule, because it hides deletions.

Not measured: unique checks, warm caches after a cut-over, the cost of a second attempt, Netty's handling of a foreign eventfd, and any real NVMe device.
