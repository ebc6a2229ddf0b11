# The cost of a cache miss

**Decision: a disk-bound node reads rows and short ranges with a reader of our own, asynchronously, on the event loop.** A row costs one read of 4.4 KB. On a loaded machine, a miss costs 12 to 15 µs of CPU
in large batches and 38 µs at a replica's pace, against 135 µs on a worker.
No RocksDB option gains CPU time by itself. The reads themselves are in [asynchronous-reads.md](asynchronous-reads.md).

## Problem

With 26 million rows and 2 GiB a node, five 8-core machines did not hold the peak load even without a migration. The nodes were bound by CPU, not
by their disks. A read on a replica took over 250 µs and 1.6 disk reads of 9 KB. While the store is disk-bound, every statement moves to a worker
thread, which blocks in one `pread` after another. The target is at most 25 µs of CPU and one page for a miss.

## Method

`ReadBenchmark` has 4.2 million rows in 1.2 GB, after 1.3 million writes of the main job's mix.
The rows lie in six sorted runs: three files in level 0 (11 MB), and levels of 23, 84 and 879 MB. `by_customer` has five. Caches and memtables are scaled
from 32 million rows and 2 GiB. Half of the keys are Zipf, and 10% of the requests are ranges of up to 10 rows, so a request returns 1.75 rows. Every result is checked.
The blocking path makes 1.67 disk reads a request, as it did in the group.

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
the limit, 0.5 in the prototype, and 3.0 on workers.

## The prototypes

| Path | CPU a request, µs; three runs | A miss, µs | Reads a request | Bytes a read | Point p50/p99, µs | Range p50/p99, µs |
|---|---|---|---|---|---|---|
| **Blocking: a worker and a buffered `Get`** | 253; 276; 302 | 142 | 1.67 | 7,200 | 328/1,872 | 2,517/6,391 |
| Row cache hits stay on the loop | 237; 263; 278 | 134 | 1.68 | 7,200 | 335/851 | 2,530/4,366 |
| Blocking with direct reads | 249; 261; 284 | 129 | 1.72 | 4,000 | 359/1,438 | 2,734/7,033 |
| Blocking with aligned blocks | 251; 286; 228 | 129 | 1.64 | 3,900 | 329/746 | 2,439/3,820 |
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

| Other loads | Blocking | (b) | (c) | (c), AIO | (c), threads |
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
| 4 KiB, as in the product | 1.97 | 65.1 | 1.77 | 281 |
| 8 KiB | 2.95 | 65.4 | 2.47 | 142 |
| `block_align` | 1.00 | 68.0 | 1.00 | 298 |
| `super_block_alignment_size=4096`, padding below 1 KiB | 1.005 | 67.4 | 1.33 | 281 |
| The same with 2,040 bytes a block | 1.006 | 69.5 | 1.16 | 571 |
| **With 4,088 bytes a block and padding below 512 bytes** | 1.000 | 67.2 | 1.62 | 277 |

`block_align` refuses compression, which makes the secondary indexes a third larger. Super-block alignment keeps compression, and costs the rows 3%. It halves the bytes of a buffered read,
but saved no measurable CPU time, and direct reads of whole sectors get nearly the same from unaligned files. **It is not enabled,** because disk space is scarcer than bandwidth. It may pay on
devices with sectors of 4 KiB. `SstWriter` would then need the same padding, and tests that damage a byte at a fixed offset could hit padding.

### Filters, and the files that a read touches

| | Runs that may hold the key | Blocks searched | Disk reads |
|---|---|---|---|
| A row that misses the row cache | 5.3 | 1.04 | 1.02 |
| The same without filters | 5.3 | 5.3 | 4.9 |
| A range seek, with only index blocks in the block cache | 5.0, of which 2.05 have an entry | | 1.02; 9% from runs without an entry |
| The same with row blocks in that cache too | | | 1.95; 22% |

The upper levels' filters are essential: without them, the blocking path makes 1.37 reads for a point request instead of 0.80. The last level needs none. Keeping row blocks out of the block cache
halves the reads of a seek. Seeks are then 7% of all reads, so prefix filters would save under 1%.

SQL never consults the secondary indexes' whole-key filters. **They stay:** they are 2.1 MB of the 1,180 MB, no lookup loads them, and a column family is created before its role is
known, so dropping them would cost an options file and its fsync for each index.

## The product's reader

`ReadView.startLookup` and `startScan` search the row cache, then the keys of the unflushed writes, then the table files from the newest run. Whatever they cannot
answer goes to RocksDB on a worker: failed and corrupt reads, shared keyspaces, blocks above 64 KiB, results above 256 KiB, and long runs of deleted entries. Only that read marks damage.

### Visibility

The reader does not follow RocksDB's current files, and takes no lock. This rule is enough:

1. Find a sequence number F between two batches up to which everything is flushed, and **then** list the files. The list holds every write up to F, however old it gets.
2. Apply records the key of each write before it publishes it. The newest such write above F and within the view decides: a deletion and an index entry at once, and a row from the memtable.
3. Otherwise take the first version within the view, from the newest run to the oldest. A view older than the list held a snapshot while those files were written, so its versions are there.
4. An ingestion invalidates the list. The next one is used only once F has passed the writes that the ingested files may have replaced.

Recording costs apply time, so it starts with the first lookup, needs one flush, and ends a minute after the last. It covers every index, and those of a build from their last ingestion on, so that a new layout is ready at its cut-over.

The plan was wrong in three places:

- **The flushed applied index is not F.** A flush can fall between the partitions of a batch, and a build's batches do not raise the index. It proves only the batches before its own.
- **Bloom filters of the unflushed keys cannot serve ranges,** and RocksDB's memtable-only iterator hides deletions. The keys are therefore kept exactly, in skip lists inside a few `long[]`, which the collector neither traces nor copies.
- **Indexes need not be resident.** Loading them whole would need a second path for a node with too little memory. Their partitions are asynchronous misses of one bounded cache instead, which new files fill on demand.

`LookupPropertyTest` compares about 10,000 lookups and scans for each seed with RocksDB, during writes, flushes, compactions, ingestions, truncations and installed snapshots, with 24 views of different
ages, outdated lists, reordered reads and injected faults. 200 seeds passed. `CutOverLookupTest` uses a real build. Each of these 24 mutations failed a test:

| Step | Mutations |
|---|---|
| 1 | The flushed index covers its own batch; F advances without a listing; no flush at the start |
| 2 | Unflushed keys ignored, their sequence numbers ignored, or flushed ones kept, each for rows and for scans; a write numbered too low; an overflow ignored; the writes that a build skipped ignored; recording never resumed |
| 3 | Sequence numbers ignored; oldest run first; only one block searched, which was the timed prototype's bug; a descending scan that does not wait for the preceding block; an inclusive search of the restart points |
| 4 | An ingested file's sequence number ignored; the list kept; no flush afterwards |
| Damage | No checksum; a cache copy not validated; range deletions accepted |

The last one survived at first: the test's file held nothing but the range deletion, and was refused for its empty index.

### Each part's own gain

Disk reads for a request, one change at a time. The lookup cache has 4.5 bytes a row.

| | Point reads only | The mix |
|---|---|---|
| **The product** | 0.77 | 1.54 |
| Without the filters | 3.23 | 6.15 |
| Without caching the data blocks of scans | 0.77 | 1.65 |
| Caching the data blocks of rows too | 0.83 | 1.88 |
| A plain FIFO cache, in which a hit does not renew a block | 0.78 | 1.53 |

Renewal gained nothing in runs of 1.5 s, in which the ring hardly wraps. It stays, because scans would otherwise evict every index partition once for each turn.

CPU time, from single runs on a loaded machine:

| | CPU a request, µs | A miss, µs | Reads a request | Bytes a read | Point p50/p99, µs | Range p50/p99, µs |
|---|---|---|---|---|---|---|
| A worker, 12,500 requests/s | 244 | 135 | 1.43 | 7,900 | 267/654 | 1,877/3,093 |
| Lookups, the same load on four loops | 109 | 38 | 1.52 | 4,400 | 198/1,289 | 777/2,579 |
| Lookups, one saturated loop | 22 to 27 | 12 to 15 | 1.52 | 4,400 | | |

**The paced run misses the target of 25 µs,** and the saturated one takes twice the prototype's time; neither has been repeated on a quiet machine. Comparing key prefixes in place, without a reader
for each step of a binary search, gained nothing beyond the noise here.

Unflushed keys, which this benchmark lacks, on a loaded machine with 300,000 in each of two keyspaces: 0.85 µs to record one, 0.25 µs to rule out a row, and 15 to 19 µs to seek in 12 lists.
That suggested 0.05 cores of apply at peak load, but a node's processor caches are colder. In a profile at a quarter of that load, recording was 47 to 53% of the apply thread's Java samples, nearly all
in the search of the skip list. A build's keyspaces are therefore not recorded until their last ingestion; that gain was not measured. A hash index for keyspaces that nobody scans was not tried.

### Too little memory

Indexes take 0.93 bytes a row, the rows' filters 0.17 and the index of `by_customer` 0.11. Disk reads for a point request, and in brackets for the mix:

| Lookup cache, bytes a row | 4.5 | 2 | 1.25 | 0.5 | 0.04 |
|---|---|---|---|---|---|
| At 3 billion rows | 13.5 GB | 6 GB | 3.8 GB | 1.5 GB | 128 MB |
| The roots of indexes and filters in the cache | 0.76 (1.58) | 0.76 (1.75) | 0.88 (2.34) | 1.56 (3.73) | 5.58 (12.2) |
| **The roots resident, a 300th of the index** | 0.77 (1.55) | 0.76 (1.76) | 0.87 (2.24) | 1.38 (3.21) | 3.34 (6.92) |

No lookup needed a worker at any size. RocksDB read 1.06, 1.44 and 2.50 blocks with block caches of 6.4, 2.9 and 0.44 GB. These are scale models; no store of that size was run.

### In a group

Five local nodes of 1 GiB, 2 million rows, a tenth of the peak load, `--cold`, on a loaded machine: under 1% of the statements that missed moved to a worker once the reader was active, which took 2 to 3 s.
Direct reads rose by about a quarter for 2 s after the cut-over, while the new index partitions were read. The bursts of failed reads were first blamed on obsolete files, which RocksDB truncates up to
20 ms before the next listing. They were refusals by a full device queue: 164 of 182. Pinning the listed files was therefore not built.

### Dependencies

The filters' hash is a preview of XXH3 that only the C++ symbol `rocksdb::Hash64` exports; without it, lookups search only RocksDB's caches. Files of `SstWriter` have no filter, so their data blocks
are cached unless they are in the oldest run. The reader opens each table file a second time, within a quarter of the limit of open files.

Not measured: a real NVMe device, and the listing of tens of thousands of files, which holds RocksDB's mutex.
