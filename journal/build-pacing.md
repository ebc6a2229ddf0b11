# Pacing a build by the write tail

**Decision: a build starts at 0.6 processors, grows only while slow requests stay below their share, and runs in the node below 4 GiB. Its writes, the flushes and the compactions are spread evenly.**
Three million rows with faults then met every latency limit in two runs on a quiet host, at 178,000 and 208,000 rows/s. **The cold setting still misses the ratio.**

## Problem

The write p99 during a migration may be 1.5 times the one before, and was 2 to 18 times. 1% of a migration of 20 s is 200 ms, so a single burst decides a run.

All timings are from a quiet 32-core machine with five nodes at peak load, **one run each,** without the final comparison of the rows and with a cool-down of 3 to 5 s. They choose between designs, and none is a valid run.
The p99 before varies between 5.5 and 11.7 ms by itself, so a difference of 2 ms says nothing.

## What the slowest writes waited for

| At `f05dc07f` | Rows/s | Write p99, ms | Largest phase of the slowest 1%, ms |
|---|---|---|---|
| Worker | 228,000 | 5.5 → 98 | `fsync` 30 |
| In the node | 392,000 | 6.1 → 14.7 | `fsync` 7.7 |
| Worker, faults | 146,000 | 9.1 → 27.8 | `fsync` 8.7, `replication` 6.7 |
| In the node, faults | 122,000 | 6.6 → 263 | `fsync` 39 |
| Faults and no migration | | 7.6 → 11.8 | `replication` 4.7 |

- **The disk is a token bucket.** After about 5 GiB, which the bulk load has already used, it accepts 310 to 380 MiB/s, and an fsync takes 30 to 300 ms. Latency gives no warning, so only fewer bytes help.
- **Nothing limited the worker.** Its threads ran on 5 processors and waited for 19, and the machine went from 14 busy processors to 26. That alone raised the p99 of quiet periods from 4 to 7 ms.
  In the node, the budget never fell below two processors while any were spare. 150,000 rows/s need 0.4.
- **All nodes flush and compact in the same second,** because they apply the same bytes. No majority avoids that burst, on separate machines either.
- **All nodes compile the same code in the first second.** A new admin connection adds to it: its handshake discards the TLS code that the replication thread shares.

## A fixed budget first

Commit `02870626`. "Smoothed" limits RocksDB to 48 MiB/s and the build to 80, defers apply, and skips the conversion in `WriteSizeEstimator`.

| Variant | Rows/s | Write p99, ms |
|---|---|---|
| In the node, 0.45 processors | 170,000 | 5.9 → 10.8 |
| The same, smoothed; a busy host | 129,000 | 8.5 → 335, a stall of the disk |
| Worker, 0.55 processors, smoothed | 139,000 | 7.4 → 9.1 |
| In the node, smoothed, faults | 119,000 | 5.7 → 21.6, the disk throttled for 4 s |
| The same without uncommon traps | 122,000 | 7.7 → 10.1 |

The worker needed 2.7 processors on five nodes for fewer rows, because each new one spends 5 s on its start and its compiler. Hence the threshold of 4 GiB, where that is a seventh of the work. **At that size the two have not been compared.**

## The controller

A reading is the share of 50 ms of writes above 1.3 times the baseline. Above 0.6% it lowers the budget. The excess is also summed, and the budget grows again only when fast writes have made up for it, after at most 10 s.
The former rule counted at most 6% of a reading, and so hardly noticed the stalls that set a percentile. In `PacerTest`, 0.5% of the writes are slow, at two thirds of the budget that would make it 1%.

| Mistake | Evidence | Correction |
|---|---|---|
| A floor of 0.5, and a fixed pause of 2 s after a promotion | 124,000 rows/s with faults; the restarted nodes were ready 3 to 4 s after the others | 0.6; twice that for a replica that is behind; a pause that ends with the backlog |
| The baseline was the p99 of 8 s together | One stall made it 23 ms. The build ran at 453,000 rows/s, and ended before the primary's kill. | The median of five windows |
| A backlog of the primary stopped the growth on other hosts for 10 s | On separate machines, replicas with three idle cores stayed near the floor | Such a signal counts for at most 2%. Not timed. |

With faults, the allowed share is used up at once, so **the floor sets the rate.** A node below 100 requests a second starts at the maximum. The floor is not safe on every disk: a cold run exhausted the bucket after 26 s.

## Each change

| Change | Its own effect |
|---|---|
| The controller, the limit on compactions and their deferral together (`a4f2be83`) | 157,000 rows/s; 6.3 → 9.5 ms; 7.1 GiB written during the migration, against 8.2 with the fixed budget |
| Log segments are allocated, not zeroed, on ext4 without a journal | Between flushes the group writes 90 MiB/s instead of 110 to 140. A sync takes 0.30 ms instead of 0.22 (loaded machine). With a journal each sync would commit it, so the zeros stay there. |
| That, with the switches of "smoothed" | 183,000 rows/s; 8.5 → 9.3 ms; 5.7 GiB |
| Apply is deferred during builds, and is parallel from 2,048 records instead of 1,024 | Not separated. On separate machines the parallel writers had taken 0.3 cores. |
| Rows are hashed in Java | The native call allocated 243 of a build's 441 MiB (a flight recording). It had saved 0.04 µs a row. |
| Each node starts after its first flush and a random delay of up to 1.2 s, and spaces its writes | The first quarter seconds had a p99 of 43, 44 and 17 ms; the burst is gone. Timed only together with a compiler in the idle class: 167,000 rows/s; 7.9 → 8.9 ms. |
| All of these, with faults and trap limits of 0; of 1 | 178,000 rows/s, 8.7 → 10.4 ms; 208,000 rows/s, 11.7 → 11.9 ms |

The fourth limit on compactions differs from the three that [failed](disk-scheduler.md#measurements): it leaves a bulk load alone, and its floor doubles for every 30 s in which it is used up.
In the first draft the floor also grew while a higher rate applied, and so overtook it; `CompactionPacerTest` showed that.

## Cold

12 million rows, 1,536 MiB, a third of the load.

| Commit | Rows/s | Write p99, ms | Worst windows: writes; reads, ms | GiB written |
|---|---|---|---|---|
| `baba9716`, before; no faults | 141,000 | 15.8 → 174 | 258; 244 | 27.0 |
| `435f1df0`, a floor of 0.5; faults | 135,000 | 8.8 → 13.6 | 24.5; 52 | 19.7 |
| A floor of 0.6; faults | 166,000 | 12.6 → 23.2 | 66; 64 | 18.4 |
| With spaced writes and slower deletions; faults | 158,000 | 6.8 → 15.4 | 33; 45 | 18.0 |

- **The ratio** fails on fsyncs. The p99 of an ordinary quarter second is 10 to 12 ms at 290 MiB/s written and 640 read, and 5 to 7 without a build. Spacing the writes did not change that. The rate allows no slower build,
  so it needs fewer bytes. A third of the reads are the read-back, which the page cache could serve.
- **The windows** fail in the half second after the cut-over. Slower deletions and a longer wait for the lookups' flush were wrong guesses. A trace of the block layer showed 2.5 times the reads, because no index or filter block of the new layout
  was cached. `IndexPreloader` now keeps them in up to a third of the cache; a first lookup takes one read instead of five.
  In a second trace (1.5 million rows, a loaded machine), the reads were back at their earlier rate 50 ms after the cut-over, instead of staying at about twice that for over 130 ms. Its effect on latency has not been timed.

The longer wait made `CutOverLookupTest` fail, because it wrote for as long as the build waited. Its writes are now bounded, and its assertions unchanged. `PacerTest` lost its case for the base budget, which no longer exists,
and expects the new floor and pause. `BuildWorkerIT` sets the former threshold.

## Not done

- **A row still costs 2.4 µs** in a first build, against a target of 1.2. The profile is flat: no method has over 6%.
- **Sorted runs are not compressed.** They are an estimated tenth of a build's bytes, and their keys are random.
- **At full size, compactions cost three times the build.** On separate machines they took 0.35 to 0.55 cores in the first 100 s, and 0.9 to 1.3 afterwards, for both layouts. Deferring 16 files would postpone that by a minute, for 1 GB of disk that those machines lack.
- The conversion in `WriteSizeEstimator` stays. It is 5% of the SQL loops' allocations, and the passing runs had it.
