# The unique-key filter beyond 125 million keys

## Problem

The primary's Bloom filters shared 1/16 of a 1 GiB heap, so an index of more than about 125 million keys had none. Each new key then
costs a seek. The guess was that this is cheap enough to leave.

## Measurement

Seeks for absent, uniformly random keys through `ReadView.openCursor`, in a `BIGINT` index of three sorted runs (90%, 9% and 1%), with
2 GiB for the store. The files were ingested and in the page cache. One run each, on a machine with twice as many runnable threads as
cores; the last two of four rounds of 100,000 seeks:

| Keys | Index size | Thread CPU time for each seek, µs | Read calls for each seek |
|---|---|---|---|
| 15 million | 197 MiB | 26, 22 | 0.04, 0.01 |
| 200 million | 2,684 MiB | 92, 92 | 1.03, 1.07 |

The guess was wrong. At 15,000 new random keys a second that is 1.4 cores of the primary and 16,000 reads a second, which reach the
disk once the index exceeds the page cache. Ascending keys were not measured.

## Options

Only the first is built.

| Option | Cost, by calculation |
|---|---|
| **The same filter outside the heap** | 1.6 GB of the memory budget for 3 billion keys at 17% false positives, and a scan of 40 GB after each failover |
| RocksDB's prefix filters | The Java API has only fixed-length prefixes, and a seek still builds an iterator |
| A second entry for each unique key, without the primary key, so that the check is a point read | A new store format and more writes. RocksDB's own filters then apply, persist across failovers and live in the block cache. |

It needs no new format. A budget of 16 GiB gives the filters 2.3 GiB, enough for 4.6 billion keys; a budget below 4 GiB keeps the old
limit. The memory is freed at a step-down, and a freed filter reports every key as possibly present. No index of that size was run.

## The time until a new primary has its filter

The scan started after one seek for every 100 keys, and used a RocksDB iterator, which also filled the caches. At 4,500 inserts/s and 3 billion keys, that was
110 minutes of waiting and more than an hour of scanning, by calculation.

| Change | Gain |
|---|---|
| Read the table files directly, and the memtables without their deletions, since a filter may have extra keys | 80 ns a key instead of 390 to 520 (4 million keys, loaded machine, without the filter's own cost) |
| While the store is disk-bound, start after one seek for every 2,000 keys | 6 minutes of waiting instead of 110; 4 s instead of 71 at 32 million keys |

The scan sleeps three quarters of the time, so 3 billion keys still take about half an hour. Until then, and for each false positive, a new key costs an
[asynchronous seek](cold-reads.md). Only filters that persist would avoid that: the last option above, or a file of unique prefixes beside each table file. Neither is built.

## Every node keeps the filter

**The guess that an asynchronous seek makes the wait harmless was wrong.** With 32 million rows on separate machines (`ecb1ca58`), a new primary made 31,000 disk reads a second
instead of 19,000, and its SQL threads took 2.35 cores instead of 1.78. The scan got 0.09 cores of that saturated machine, and still ran a minute later.

| Option | Verdict |
|---|---|
| A faster scan after the promotion | Not built. It takes several seconds of CPU just when the backlog needs them. |
| A filter beside each table file | Not built. It would survive restarts too, but RocksDB's compactions write those files. |
| Keep the primary's filter, and hand it a second one from apply | Not built: two mechanisms for one invariant |
| **One filter in the store, to which apply adds** | It outlives epochs, and needs nothing from the lock table |

A key that is submitted but not applied is still in the lock table, where a writer finds it first. So the filter only has to agree with the store, and `Batch.put` sees every
write of a complete index, those of a left-out node's merge included. The filter belongs to the `Keyspace` object, so a drop, a move or a snapshot ends it.
The scan starts after the batch in which apply first saw the new filter. Starting it at once failed two of the four tests in `UniqueKeyFilterTest`.

A node that no statement has asked builds only filters of at least 500,000 keys. The costs are a replica's memory, one cache miss in apply for each new key, and a scan after
each restart. Only applied writes now start a build, so one large transaction no longer gets a filter while it runs. A restarted node's scanner took 0.05 to 0.11 cores.

In one run at that size (`20ab180b`), the new primary made **19,500 disk reads a second.** Its SQL threads still took 2.3 cores, so **no gain in CPU time is shown.** The machines were other and noisier ones,
and that node had already needed a fifth more than most as a replica. The backlog lasted 9 s instead of 11.

## A test that raced with the scan

`UniqueKeyFilterTest.hasTheFilterOfALargeIndexBeforeTheFirstQuery` failed once on another machine, with an assertion whose text was not kept. It inserted ascending keys at full speed while the scan, which sleeps for three times its work, followed them.
With a ratio of 5 instead of 3 it failed here every time, at its row limit; a scan that ends just before that limit would leave an overloaded filter instead. The product replaces such a filter, and no group inserts that fast.
The test now waits for each background step, with the same assertions, and passes with a ratio of 60.
