# Warm caches after a cut-over, a promotion and a restart

**Decision: after a cut-over, a miss converts the row that is still cached in the old layout, and the new layout's files are opened before the node reports that it is ready.
A restart reads the hot rows back from a list of their keys. A promotion needs only the filters of unique keys.**

## Problem

Reads and writes stalled just after a cold cut-over, because the row cache is keyed by keyspace, and the new layout has other keyspaces. The latency limits hold through
the cut-over and for 60 s after it.

## The rows, at a cut-over

| Option | Verdict |
|---|---|
| Read the hot keys from the new layout after the cut-over | Not built. It only moves reads forward, into the second that has too many already. |
| The same before the node is ready | Not built. The shadow table would need the row cache while files are still ingested, and the job would take about a second longer. |
| Convert the cached rows in a background thread | Not built. The hottest rows are needed within milliseconds, before that thread reaches them. |
| **Convert a cached row when it is missed** | No disk read, no thread, and it covers every cached row at once. |

The old layout never changes again, and the build has verified that the new one was its conversion. So the converted row is exact until its new key is written. The first design deleted the old
entry at each write. That costs apply a second probe, and any late reader of the old keyspace could put the entry back. Each bucket of the cache already has the sequence number of its
last write, which answers the question for free. The price is that a write also ends the inheritance of the few other rows in its bucket.

- The batch of the cut-over can hold writes before and after it. The cache must see the later ones, and no older snapshot may use it, because it has not seen the earlier ones.
- After a change of the primary key, the same key bytes belong to another row. The converted row's own key is therefore compared with the requested one. Such a table starts cold. A widened integer key has the same bytes.
- A conversion that evaluates generated columns or constraints can be arbitrarily slow, and inherits nothing.

`InheritedRowsTest` compares cached reads with RocksDB's in views of different ages, over four rewrites and eight seeds. Removing the check of the bucket failed 8 seeds, removing
the comparison of the key 7, and the two mistakes in the batch of the cut-over 6 and 8. The migration property tests now also read every row through the cache.

## The files, at a cut-over

**The guess that the rows were the main cause was wrong.** With inherited rows, a real group still sent every miss to a worker for about 0.4 s. The point reader
learned of the new keyspaces when the build became ready, on the primary a few milliseconds before the cut-over, and then needed a flush and a listing of their files.

A build now announces each keyspace after its last ingestion (`UpcomingKeyspaces`), [caches their indexes](build-pacing.md#cold), and waits up to 5 s for the last one before it reports that it is ready. A node that has already reached the cut-over does not
wait, nor does a store that uses no lookups. Preparing the keyspaces all along would need a flush after every ingestion.

## A restart

A slot of the row cache has one bit that is set when its row is used again. Every 15 s, a disk-bound store writes up to 1.5 MiB of those keys to `tables/hot-keys`, without an fsync. After a restart or the
installation of a snapshot, a thread reads their rows in batches of 32. Saving the rows themselves would avoid those reads, but would be exact only at a flushed index, and a damaged file would be a wrong answer.

The file also says that the store was disk-bound. The node then opens its files for lookups at once. Otherwise its first few hundred reads block the event loops, and every miss of the next 1.5 to 3 s moves to a worker.

## A promotion

Every node writes every row through its cache, and a replica that serves reads has the read-hot rows and open files too. Only the filter of a unique index was missing. That seemed harmless, but
[was not](unique-key-filter.md#every-node-keeps-the-filter). A node that has served no statement for a minute has closed its files, and takes the 1.5 to 3 s above.

## Results

Counts from a group of five processes with 2 million rows, `--cold --node-memory 1GiB`, 3,000 writes/s and 6,000 reads/s, on a loaded machine. Each is one run.

| Statements of one node that moved to a worker | Before | After |
|---|---|---|
| In the second after the cut-over; "after" has the announced keyspaces | 360 to 650 | 0 to 3 |
| When the node begins to serve; "before" has no `hot-keys` | 650 to 1,200 | 0 |

The restarted node read 20,512 hot rows in 1.8 s. One run without the announcement also had few moves, because its cut-over came 0.3 to 0.7 s after the nodes were ready.

**Inherited rows alone gain little at this size.** In the 2 s after the cut-over, the waits for reads rose by about 10% on the primary and 13% on the replicas without them, and by 0 and 3% with them.
The hottest Zipf keys return to an empty cache within milliseconds, and the cache of such a node holds few rows. A larger cache should gain more; that is not measured, nor is the gain of the hot rows after a restart by itself.

In the first full-size run, which had inherited rows, a write on the primary needed about 0.6 disk reads both before and after the cut-over.
