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

**Decision: the pipeline.** It was no slower, and only it meets the goal. With bounded steps the phases still capture every row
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

**Builds of 0.1.0.** A complete shadow table is kept, and stays ready if it was verified. Continuing an earlier phase would have
needed all of the old code, so such a build starts again.

## Bugs, and what found them

| Bug | Effect | Found by |
|---|---|---|
| Only direct writes were checked for duplicates. After a restart, replay puts writes into the delta of a range that was already read back. | Ready with a duplicate | 3 of 480 runs of `ShadowBuilderPropertyTest`, none of them a default seed; it now has its own test |
| Entries that were restored after a collision of primary keys were not checked for duplicates, in 0.1.0 too | The same; not reproduced | Reading the code |

## What still grows

- The manifest has a record of about 200 bytes for each task, and the list of sorted runs an entry for each run. That is about
  60,000 records at 600 GB, which a restart reads.
- The plan of a merge reads the index of every run in one step, and the file list of a keyspace is read after each flush or
  compaction. Neither holds up apply.
- The backlog of a sorted index grows with the writes that change it. RocksDB compacts it, and it is dropped only at the end.
- A merge task can be four times as large as others, so a restart during a merge at full speed can repeat about 3% of the work.

## A left-out node that keeps applying

Not built. After the cut-over the source no longer changes, so a write in the new layout can take the path of a converted one:
`ChangeRecorder` for every key, with a backlog for copied indexes too, and always counted in the expected digests.
