# Tables larger than memory, on five machines

**Goal.** Migrate 100 million narrow rows with 2 GiB a node, page cache included, within 25% of the rate at 10 million.

Five 8-core virtual machines 2 ms apart, single runs, no faults. A group there saturated at about 23,000 writes/s and
46,000 reads/s, so the load was 10,000 writes/s and 15,000 reads/s. No run met the latency limits.

| Rows | Commit | Rows/s | Write p99 before, during | Peak size of the tables | Note |
|---|---|---|---|---|---|
| 10 million | before a51555d | about 240,000 | | | Two nodes ran out of memory with eight allocator arenas |
| 10 million | dd79ac3 | 239,587 | 16 ms, 26 ms | 2.6x | Two arenas; every row verified |
| 30 million | dd79ac3 | 267,256 | 179 ms, 506 ms | 2.6x | Every row verified |
| 100 million | d91bd23 | not measured | | | Refused with error 1021: 21,511 MiB needed, 10,770 MiB free |

The disk need of the last run should have been computed before its 46-minute load. Loading fell from about 80,000 rows/s
to 35,000 at 50 million rows, and lifting the memory limit barely helped: 54% of the primary's CPU went to the unique
index check, which is an iterator seek, and 12% to waiting for the two arenas' locks.
