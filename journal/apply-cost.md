# What apply spends on a write

**Decision: the keys of unflushed writes are kept in sorted runs that are merged, instead of skip lists, and a batch is sorted by primitive keys.**
A write costs a fifth less during a build, and a quarter less before it. RocksDB's memtables are now three fifths of the rest.

## Problem

In the headline setting apply takes more processor time than the build gets ([headline-runs.md](headline-runs.md)). [build-tasks.md](build-tasks.md) had attributed nearly all of it to the memtables, but
`BuildBenchmark` has no cold lookups, so its store does not record the [unflushed keys](cold-reads.md) as a cold node does.

## Method

A private copy of `BuildBenchmark` that records those keys and applies every 8 ms, as a replica does: 6 million rows, the store and the JVM options of a 2 GiB node, 30,000 writes/s, direct I/O.
**The machine was loaded,** with 40 to 200 runnable threads on 32 cores, so only variants that ran at the same time compare. The figures are the apply thread's CPU time.
One profile of the replicas of a real cold group (0.3.0, 2 million rows, overloaded at 12,000 writes/s) had the same parts in about the same shares.

| Part, from one profile of each version | Before, µs a write | After the sorted runs |
|---|---|---|
| Inserts into the memtables, about 2.9 a write | 7.9 | 8.3 |
| Unflushed keys | 3.3 | 0.7 |
| Capture: conversion, digests and verification | 1.3 | 1.3 |
| Decoding, and the source's keys | 1.4 | 1.2 |
| The row cache | 0.9 | 0.9 |
| Sorting the batch | 0.6 | 0.6 |

Both kinds of skip list wait for one cache miss after another, about a dozen for each insert.

## Result

Three runs of all four at once, in µs a write.

| Version | Before the build | During it |
|---|---|---|
| Release 0.3.0 | 13.1; 12.4; 12.7 | 14.8; 14.9; 14.9 |
| `c3f8f2f4`, after the fixes since then | 13.0; 13.2; 12.0 | 14.9; 15.0; 14.7 |
| Skip lists, whose searches advance in lockstep for 32 writes (`064d2287`) | 11.1; 11.5; 11.2 | 13.4; 13.5; 13.6 |
| **Sorted runs** (`02820e0d`) | **9.5; 10.2; 9.2** | **12.2; 12.4; 12.3** |

The fixes since the release thus cost nothing here. The model has no log, so it says nothing about the commit-position file.

A batch is sorted already, so it becomes a run of key prefixes and node numbers, and is merged with each run that is not eight times as long. The merges are sequential, and take 0.12 µs a write.
A full segment has one run. Readers gain too, because a binary search of prefixes touches fewer cache lines. A microbenchmark with cold caches and up to 240,000 keys, three simultaneous pairs:

| | Skip lists, µs | Sorted runs, µs |
|---|---|---|
| Opening the cursors of a range | 12.1; 17.1; 14.7 | 2.5; 3.7; 4.0 |
| A point lookup, 5% of them hits | 0.92; 1.55; 1.07 | 0.55; 0.88; 0.67 |

The runs are ordinary arrays of 12 bytes a key, which a young collection copies once, about 0.7 MB/s at peak load. They count toward the same limit as before; the effect on pauses was not measured.

| Smaller change | Its part before, ns a write | After |
|---|---|---|
| A primitive sort of the leading key bits; only ties use the comparator | 542; 548; 509 | 202; 229; 209 |
| A row's memory scope is a record, not a lambda | 103; 100; 95 | 22; 39; 19 |
| No capturing lambda in `Tables.writeRows` | About 200, one run | Not in the profile |

**In a node, every capturing lambda costs a native call.** With `-XX:PerMethodTrapLimit=0`, C2 does not inline `Unsafe.allocateInstance`, through which lambdas are created: 39 to 53 ns in a loop, against 4 to 6.
That was 2.3% of apply, 3.4% of the SQL threads and 4.8% of replication in the real group.

## No gain, or not adopted

| Attempt | Result |
|---|---|
| Loading the row cache's buckets and entries for 32 writes before taking their locks (`064d2287`) | 0.14 µs in one run. Removed. |
| Deferring apply for 16 ms instead of 8 | 13.9 against 14.6 µs in one run, for twice the staleness. |
| No Bloom filters in the memtables | 0.63; 0.55; 0.47 µs less. Point reads of rows need them; indexes and the delta, which get over half of the inserts, hardly do. Not changed. |
| Several small memtables for each flush | By our recollection of RocksDB's source, `atomic_flush` forbids it. Not tried. |
| Collecting the shadow table's writes for a second, under a redo record | Each task's view would end the collection early, which leaves an estimated 1 µs. Not built. |

**Wrong guess:** that the skip lists took 7 µs. The first model gave them eight times their real size, and divided by too few writes.
