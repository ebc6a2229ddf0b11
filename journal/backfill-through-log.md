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

`quorate bench main-job --no-faults`, with both builds based on `8351a53` and run alternately, on
part of a 32-core machine that other jobs overloaded. **No run of either design met the latency
limits**; none of those listed failed a correctness check. Three pairs were planned for each load.
The machine's time slots cut both series short: one light-load run of the experiment was cut off,
and the first run of each design at the higher load gave no result within 75 s, for a cause that
was not determined.

| Rows, load, cores | Design | Rows/s, each run | Write p50 before, during (ms) |
|---|---|---|---|
| 500,000; 100 writes/s and 100 reads/s; 18 cores | node-local | 97,500; 121,500 | 3.6, 5.2; 3.5, 5.5 |
| | through the log | 70,300 | 3.6, 12.8 |
| 300,000; 3,000 writes/s and 3,000 reads/s; 14 shared cores | node-local | 33,600; 40,000 | 8.4, 456; 4.1, 51 |
| | through the log | 13,000 | 7.1, 9,899; only 71% of the writes completed |

These few noisy runs give the order of the two designs, not the ratio.

## Decision

The node-local backfill stays. The stronger reason is the roofline: a copied row of the main job
costs three random index insertions on the one apply thread. Loading rows with two indexes costs
7.3 µs each there ([store.md](store.md)), so three give a ceiling near 95,000 rows/s with no other
writes, whatever the number of cores. Client writes also queue behind each chunk, in the log and in
apply. The node-local build sorts in bulk on other threads and adds nothing to the log.

What the experiment does better: it is a few hundred lines, and no node can be left out, because
every node has the same shadow table at the same log index.
