# What the fixes of 0.2.0 cost

## Speed

`quorate bench main-job --t0 8s --cool-down 10s`: 3 million rows, faults, peak load, five nodes and the client on one otherwise idle machine with 32 vCPUs.
The two commits alternated, each with its own load generator. Nothing was tuned.

| Commit | Rows/s | Write p99 before, ms | During, ms | Write gap at the failover, ms | Processor time, s |
|---|---|---|---|---|---|
| 6b45cd6 | 183,115; 271,744; 291,671 | 4.2; 5.4; 5.1 | 30.9; 20.4; 14.8 | 89; 99; 73 | 1,714; 1,472; 1,468 |
| 122e2ef | 276,161; 257,427; 253,040 | 5.8; 4.5; 6.1 | 15.1; 19.7; 18.3 | 111; 123; 110 | 1,512; 1,582; 1,518 |

The median rate is 5% lower and the processor time 3% higher, both within the range of 6b45cd6. The write gap is about 20 ms longer in every pair; its cause was not examined.
No run lost a write, answered a read wrongly or left nodes that differ. None met the latency limits.

An earlier series against 7c845c6, on a busier host, gave 135,396, 164,278 and 232,267 rows/s for 6b45cd6. The fixed build's first run completed only 90.5% of its load, with a write p99 of 705 ms, and its
rate was not recorded; the others reached 172,371 and 259,184. All six were correct.

A later series against 46ebdaf gave 132,184, 247,345 and 280,860 rows/s for 6b45cd6, and 151,356, 265,861 and 253,596 for the fixed build. The write gaps were 133, 89 and 84 ms, against 137, 93 and 89.
The host was busy during the first pair. All six were correct, and none met the latency limits.

Against 3be91d7, the new layout came after 12.3, 13.1 and 12.0 s, and with 6b45cd6 after 11.8, 11.1 and 10.9 s: about 10% later, with 5% more processor time.
The write gaps were 101, 136 and 91 ms, against 94, 118 and 90. All six were correct, and none met the latency limits.

Against 0d7a513, the new layout came after 13.0, 11.8 and 10.9 s, and with 6b45cd6 after 12.7, 11.5 and 11.0 s; the median processor time was 2% higher.
The write gaps were 104, 115 and 88 ms, against 109, 123 and 93. All six were correct, and all missed the limit on the ratio of write latencies.

## Availability

- A replica refuses reads and logins after 30 s of lag or silence.
- A backup takes two passes of the consistency check instead of one.
- Writers of a table are slowed while a build has costly expressions or a new unique key, and a numbering aborts transactions that block it for 30 s.
- During the first pass of `group repair`, replicas serve no reads and there is no automatic failover.
- A cut-over gives its whole grace period to a node that is catching up.
- A router partition of over 10 s rolls back its transactions, and a refused `ROLLBACK`, `SET` or `USE` closes its connection.
- Three voters that a tool has changed need `group repair`, and a node with another node's volume does not start.
- A node is not removed or drained if the remaining majority needs a stalled one. A connection whose `SET autocommit = 1` failed is closed at its next implicit transaction.
- During a build, costly large transactions are answered later. An import verifies again after its source fails over.
- Dropping the last key of a table can take several times as long.

The [changelog](../CHANGELOG.md) lists each new refusal, and each bug's file its own cost.

## Formats

Group version 3 (1b55b21) cannot be opened by earlier releases. It includes version 3 of table definitions (622b91d) and deferred row changes (bedebd8). A node reserves 16 to 256 MiB in `tables/space-reserve`, which an earlier release does not delete after a downgrade.
