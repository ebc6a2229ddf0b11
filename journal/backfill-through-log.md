# Node-local backfill against rows copied through the log

Tools such as gh-ost copy rows on the primary and let replication carry them. Quorate has each node
build its own shadow table. Commit `da6c3c1` builds the first design for comparison, and the next
commit reverts it.

## The experiment

The primary reads and converts chunks of 250 rows and keeps four of them in flight as log entries.
It waits while a majority's apply lag exceeds 100 ms. On every node, apply writes the chunks and the
converted live writes to the shadow table, and skips the rows that changed after their chunk was read.

It has no verification and no conflict handling, and does not survive a restart or a failover. The
node-local times below include verification, so the comparison favours the experiment.

## Measurements

Commit `da6c3c1` and its parent ran alternately, each time on a new group of five 4-core virtual machines about 2 ms apart:
`bench main-job --cluster FILE --no-faults --rows 1000000 --writes-per-second 3000 --reads-per-second 5000 --warm-up 6s`.
Every run held the load and passed the correctness checks; none met the latency limits.

| Design | Rows/s | Write p50 before, during (ms) | Write p99 before, during (ms) |
|---|---|---|---|
| **Node-local** | 101,000 | 6.2, 8.7 | 16, 31 |
| | 136,000 | 11.6, 17.3 | 20, 44 |
| | 130,000 | 8.0, 10.9 | 19, 36 |
| Through the log | 47,000 | 5.5, 20.2 | 16, 46 |
| | 41,000 | 7.7, 26.2 | 14, 53 |
| | 49,000 | 5.6, 20.5 | 10, 40 |

The node-local backfill is 2.8 times as fast in the median, and raises write p50 1.4 times instead of 3.7. A first series, on
a machine that other jobs overloaded, gave the same order and no usable ratio.

## Decision

The node-local backfill stays. The stronger reason is the roofline: a copied row of the main job
costs three random index insertions on the one apply thread. Loading rows with two indexes costs
7.3 µs each there ([store.md](store.md)), so three give a ceiling near 95,000 rows/s with no other
writes, whatever the number of cores. Client writes also queue behind each chunk, in the log and in
apply. The node-local build sorts in bulk on other threads and adds nothing to the log.

What the experiment does better: it is a few hundred lines, and no node can be left out, because
every node has the same shadow table at the same log index.
