# A build in which every minute looks alike

## Problem

Release 0.1.0 ran backfill, merge, catch-up and verification one after another over the whole table. Each phase ended in a
step that grew with the table or with time. One ingest of all files would block apply for about 5 s at 600 GB. A delta of 2.25
million updates stopped RocksDB's writes. The verification checkpoint pinned every file, deferred compactions moved work behind
the cut-over, and one `IOException` deleted the build.

## Two designs

**Phases with bounded steps** is commit `3c7c0e7`: eight files for each ingest, a wait while level 0 is full, and no deferred
compactions. **The range pipeline** is commit `adeff8b`; docs/architecture.md describes it.

The main job with 6 million rows at peak load and no faults, five nodes and the client on one machine with 32 vCPUs, alternating.
The times are those of one node's build. The last column is the range of the write p99 in the seconds that were printed, which
were the last 4 to 12 of each build.

| Pair | Phases (s) | Pipeline (s) | Write p99, phases and pipeline (ms) |
|---|---|---|---|
| 1 | Overloaded host; a third done when the run was stopped | 24.1 | None; 18 to 32 |
| 2 | 24.5 | 18.1 | 8 to 13; 8 to 21 |
| 3 | Over 27; stopped at 75% | 20.0 | 10 to 214; 7 to 13 |

In the second run of the pipeline, one second shortly after the cut-over had a p99 of 190 ms. Its cause was not examined.

`BuildBenchmark` on an idle machine: one store, 30,000 writes/s, four unpaced workers, a heap of 1 GiB, three alternating runs. The
figures are those of each JVM's second build; the first costs two to four times the CPU, with pauses of 19 to 43 ms in both designs. CPU
time includes flushes and compactions, but not apply.

| Design | Rows | Rows/s (thousands) | CPU (µs a row) | Written (bytes a row) | Longest pause of apply (ms) | Resident (MiB) |
|---|---|---|---|---|---|---|
| Phases | 1 million | 750; 1,003; 650 | 6.3; 4.0; 5.6 | 458; 358; 336 | 12; 6; 14 | 1,756 to 1,761 |
| Pipeline | 1 million | 917; 1,209; 1,062 | 3.7; 3.0; 2.9 | 298; 303; 287 | 5; 11; 4 | 1,715 to 1,784 |
| Phases | 10 million | 1,445; 1,807; 1,723 | 3.0; 2.7; 2.5 | 313; 313; 315 | 10; 8; 9 | 3,498 to 3,538 |
| Pipeline | 10 million | 1,701; 1,442; 1,397 | 2.3; 2.6; 2.6 | 284; 284; 284 | 11; 9; 17 | 3,420 to 3,471 |

Resident memory is not flat here, probably because the load fills a row cache of 2 GiB. [build-cost.md](build-cost.md) has later runs with a smaller one.

**Decision: the pipeline.** It was faster in the main job, slower by a sixth in the median of the unpaced 10 million rows, and only it
meets the goal. With bounded steps the phases still capture every row
that changes for hours, rewrite the table once more to compact that delta, pin a checkpoint for a third of the time, and read the
source from disk twice.

## Decisions within the pipeline

**From the highest key down.** The first plan went upwards and wrote appended rows directly. But a compaction would then join
those rows with the finished low keys in one bottom-level file, which spans the unfinished keys, so that later files no longer fit
in that level. Holding appended rows in the delta instead would store them three times. Downwards, all finished keys form one
interval. This was reasoned, not measured; `BuildScaleTest` checks that no ingested file is above the bottom level. That is also
why built files have no filter blocks: the store keeps none in that level. Rows below the initial first key are exempt from the row
limit, so that a slow scan overtakes inserts with descending keys.

**Exact snapshots from table files.** A range that has not started has no capture, so its scan must see the memtables. A RocksDB
iterator costs twice as much as the direct reader (table-files.md), and a flush for each range would fill level 0. An iterator
over only the memtables hides their tombstones. `RecentDeletions` therefore keeps the deleted keys until they are flushed, and the
reader looks those up. If they exceed their memory, reads use RocksDB's iterator until later flushes.

**Running digests instead of a checkpoint.** The scan computes the expected digests, and each later write adds its new image and
subtracts its old one. The same happens to a range that was read back. The images reach the digests and the capture through one hook, so
the store also counts its row changes, and each batch compares the counts. Unlike before, that also detects a missed write
after verification. One thing is no longer detected: a conversion that gives another result the second time, except in the one
range in 64 that is converted twice.

**No fsync to start a range.** The frontiers are stored with the delta, so a crash takes both back together. The manifest can be
ahead of them; a restart advances the frontiers to it before log replay, and each task's log index tells the digests which
replayed writes it has already seen.

**A queue of suspects on disk.** A full conflict set used to drop suspects and repeat the whole verification. Now they wait in a
keyspace, and the build waits with them. A background thread makes the seeks for a new unique index.

**The load on apply.** On five 8-core machines the first version was 10% slower than 0.1.0 (one run), and with faults the primary
fell behind its writes near the end. On one store, apply's time for a write doubled during the build, as each keyspace began to take
direct writes; the build's own steps on that thread took 3% of the time. Sorting the recent deletions took 9% of its CPU time, and moved
to the readers. Copied indexes now come last. These two changes were not timed.

**Keeping unchanged indexes.** A rewrite in which every value must fit now keeps such an index and only reads it back, so apply
writes it once. The main job has one. In `BuildBenchmark` the fewest written bytes a row fell from 285 to 234. The gain in time is not
measured: the one alternating series ran on an overloaded host, and no run got past loading. That series was also meant to time starting
tasks before the manifest's fsync, which was therefore not adopted. A shortcut in the tournament tree was dropped too, because the tree
takes under 2% of the workers' time. The profile is flat: decoding, conversion, key encoding and the two hashes take 5 to 15% each.

**Dry runs** read each range at its own snapshot too, and confirm a duplicate on current rows. Their progress is in the primary's
memory, because the client continues on another node after a crash anyway.

**Builds of 0.1.0.** A complete shadow table is kept, and stays ready if it was verified. Continuing an earlier phase would have
needed all of the old code, so such a build starts again.

## Bugs, and what found them

| Bug | Effect | Found by |
|---|---|---|
| Only direct writes were checked for duplicates. After a restart, replay puts writes into the delta of a range that was already read back. | Ready with a duplicate | 3 of 480 runs of `ShadowBuilderPropertyTest`, none of them a default seed; it now has its own test |
| An old copy of the store beside a newer manifest lacked ingested files whose digests the manifest had | Ready without rows | Reading the code, after a fault run on old tables had caused a rebuild; see `IngestCheck` |
| Entries that were restored after a collision of primary keys were not checked for duplicates, in 0.1.0 too | The same; not reproduced | Reading the code |

## What still grows

- The manifest has a record of about 200 bytes for each task, and the list of sorted runs an entry for each run. That is about
  60,000 records at 600 GB, which a restart reads.
- The plan of a merge reads the index of every run in one step, and the file list of a keyspace is read after each flush or
  compaction. Neither holds up apply.
- The backlog of a sorted index grows with the writes that change it. RocksDB compacts it, and it is dropped only at the end.
- Without a row limit, a merge task may have 16 MiB however small its index is, because it reads from every run. A restart can then repeat
  several percent of the work of a table below 100 GB, but only a few seconds of it.

## A left-out node that keeps applying

See [left-out-node.md](left-out-node.md).

## Rules and constants at commit 76fbdddb

After the scan, each index, and a reordered primary key, takes the same steps in its own key order (`PartLoader`). Its
input is the runs merged with the changes since the scan, or a source index that has the same entries.

- **Passes run from the highest key down.** Finished ranges and appended rows then form one interval, and the keys below it
  are empty. Every file enters the bottom level, where the store keeps no filters, and causes no flush or compaction.
  RocksDB compacts the direct writes as in any table.
- **Verification** compares the count and checksum of the converted source with every keyspace. Each range is read at another
  log index, so the row images of later writes keep its digest current (`DigestComparison`). That path does not use what capture
  recorded, and the store's own count of row changes shows a write that capture never saw. From a range's read-back until the
  cut-over, every write to it must match the row images (`WriteVerifier`), and must not touch the new key of another row
  unless the build tracks the owners of keys (`OverwriteDetector`).
- **A task is a function of its input** (`TaskJob`): hard links to the table files of its range, and a copy of the unflushed changes. It needs no store
  and pins nothing else, so any process can run it, also twice.
- **A manifest records each finished task.** A restart or an I/O error repeats only the open tasks, which are at most 1% of the
  work or, in a small table, a few seconds of it. Files can be ahead of the flushed state, so a restarted build copies on, but verifies nothing
  until log replay has passed them (`ResultMerger`).
- **Conflicts.** A row that does not convert has no shadow entries, and duplicates coexist because index keys end with
  the primary key. Both enter the node's durable conflict set, and the node is ready only while that is empty. A background thread
  checks the keys of new writes. At 10,000 conflicts the build waits. If new
  primary keys can collide, an extra keyspace lists the source rows that own each new key.
- **Generated columns and `CHECK` constraints** are part of the conversion. `language.stored` evaluates them behind the service
  `schema.ExpressionCompiler`, without a session and within limits that are equal on every node.
- **Table files are read and written directly** (`store.sst`), which halves the CPU time of a build. The reader
  refuses format features that the store does not use. Verification reads one range in 64 through RocksDB, so a
  disagreement between the two fails the build. Memtables are read through RocksDB, and recent deletions tracked in memory.
- **A build that does not fit in memory bypasses the page cache**, and leaves it to the readers. That applies if the node is disk-bound, or if all tables and the
  shadow table exceed half of the machine's or control group's memory.
