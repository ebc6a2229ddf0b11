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
limit. The memory is freed at a step-down, and a freed filter reports every key as possibly present. No index of that size was run. At the
scan's pace, a new primary of 3 billion keys would seek for more than an hour before its filter is complete, which only the last option avoids.
