# SQL execution

## Problem

The targets are 45,000 reads/s for each core (22 µs a read, protocol included) and 120,000 writes/s. The SQL layer
should add little to what RocksDB and the socket cost.

All figures are from a shared 32-core machine with a load average of 20 to 60; differences below about 20% are noise.
The in-process figures come from a temporary harness: one thread calling `Session`, the benchmark table with 300,000
rows in the block cache, uniform keys, apply time subtracted, median of five rounds after one of warm-up.

## Distance from the storage roofline, in process

| Operation | RocksDB alone | Through `Session` |
|---|---|---|
| Point read, prepared | 5.1 µs | 6.5 µs (7.1 µs with the primary's confirmation step) |
| Point read, text | 5.1 µs | 5.6 µs (4.9 to 6.9) |
| Ten rows through a secondary index | one seek and about ten point reads | 45 µs |
| Point update, prepared; text | 5.1 µs | 10.8 µs; 13.2 µs |
| Insert with one unique index | one point read and one seek | 23 µs |
| 500-row insert, prepared; text | the same, per row | 9.8 µs; 26 µs a row (the latter on a larger table with full memtables) |
| Transaction of four reads and four updates | 41 µs | 95 µs |
| 100-row range as in sysbench: plain; `SUM`; `DISTINCT` with sort | about 50 µs | 50 µs; 67 µs; 104 µs |
| Full scan, per row: `COUNT(*)`; `GROUP BY`; top ten | 0.50 µs | 0.53 µs; 0.88 µs; 0.86 µs |

In a CPU profile of bulk inserts, 77% is the two existence checks in RocksDB and 4% is locking.

## Decisions, each measured by itself

| Change | Without | With |
|---|---|---|
| Run on the event loop, and restart on a worker only if the statement would block (point read) | 94 µs (85 to 102), two thread wake-ups | 6.5 µs |
| Cache syntax trees and plans by text with its literals extracted (text point read) | 36 µs, 64 KB allocated | 5.6 µs, 2.4 KB |
| Probe competing indexes in each execution (`state = 'open' AND user = ?`, 100,000 rows) | 162, 232, 243 ms | 65, 67, 45 µs |
| Decode the predicate's columns first in a full scan (per row) | 0.73, 0.77, 0.78 µs; 633 B | 0.60, 0.64, 0.49 µs; 288 B |
| Compare ASCII characters in `LIKE` by table (`'%hello%'` on 140 characters, per row) | 2.06, 2.02, 2.57 µs | 1.39, 1.49, 1.32 µs |
| No projection for `SELECT *` (per row) | 0.76, 0.87, 0.57 µs; 680 B | 0.73, 0.77, 0.79 µs; 632 B: no measurable gain in time |

The last four were timed alternately, three times each, in one build; each row is the statement that its change targets.

Index statistics were the alternative to probing. They need collection, replication and plan invalidation, and still
misjudge skewed values, while a probe costs at most the smallest range once for each candidate.

Restarting needs every attempt to be free of effects until it ends. Small results are therefore buffered, and variable
assignments, named locks and `SLEEP` move to a worker before they act. In a profile of a primary under the benchmark's
write mix, 99% of the SQL layer's samples were on event loops.

## Through the server: both targets are missed

`quorate bench load --rows 300000 --duration 8s --warm-up 12s`, with five nodes and the client on 18 logical CPUs; one
run each, the second of each pair with a profiler attached.

| Offered | Completed | CPU |
|---|---|---|
| 100,000 reads/s (10% ten-row ranges) | all, p99 4.3 ms | 1.6 cores a replica: 16,000 reads/s a core |
| 150,000 reads/s | 128,000/s | 1.9 cores a replica: 17,000 reads/s a core |
| 60,000 writes/s | 46,000/s | primary 4.2 cores |
| 60,000 writes/s | all, p99 133 ms | primary 4.6 cores: SQL event loops 2.9, apply 0.7, replication 0.3 |

A replica spends 42% of its CPU in RocksDB and 35% in `send`, `recv` and `epoll`. The system calls alone use about the
whole 22 µs budget at one request a packet. The primary's SQL threads spend 31% in RocksDB and 34% in those calls. No
Java method exceeds 3% in either profile.

Not built, with estimates from these profiles:

- A row cache above RocksDB would hit only the skewed half of the keys, which are the cheapest reads: about 10%, at
  the price of invalidation on the apply thread.
- Reusing one iterator for the unique checks of a bulk insert would save up to 13%. It would have no upper bound, and so
  could cross any number of tombstones after a large delete.
