# Why the rounds of a long `bench faults` run slowed

**Problem.** In a 41-minute soak, rounds slowed from about 10 s to 25 s, which suggested a leak in the nodes. All runs below are
single runs of five nodes and the client on 8 vCPUs.

| Cause, all in the benchmark | Evidence | Change |
|---|---|---|
| The table keeps every list, so it grows by about 55 rows for each 1,000 writes. | The same 16 rounds took 7.9 s each on 20,000 rows and 9.9 s on 250,000. | None. Each round now logs the row count. |
| The backfill's rate limit and the audit interval came from the initial row count. | Computed: at 240,000 rows a throttled backfill took 12 s instead of 1 s, and each node scanned the table twice a second. | Both follow the current row count. |
| The history outgrew the client's soft heap limit of 2 GiB after 15 minutes. | ZGC's cycles took 13 s of the first 5 minutes and 200 s of the sixth. The client went from 0.7 to 1.25 cores. | G1 without a soft limit. ZGC without one grew to 16 GiB. |

With only the second change, rounds slowed from 7.6 s to 11.6 s in 33 minutes. With both, the first four sets of 32 rounds
averaged 5.8, 8.0, 7.9 and 7.8 s; later ones shared the machine with the simulator. The original 25 s was not reproduced.

## Do nodes slow or leak?

Faults restart each node every minute or so, which would hide a leak, so these runs restart none.

- **Speed.** On one running group, a 60 s run on a new table of 3,000 rows completed 146 migrations. After 1,500 migrations it
  completed 143, and 137 to 150 in five more runs. A first comparison had suggested a slowdown (5.2 s against 1.9 s a rewrite at
  equal row counts), but its fresh table had empty lists and so far fewer bytes.
- **Small profile.** Over 754 migrations and 375 epochs, threads stayed at 41 to 50 and descriptors at 105 to 149. Resident memory
  rose from 157 MiB and stayed between 229 and 312 MiB after the first 7 minutes.
- **Standard profile.** Resident memory rose from 1.3 to 3.4 GiB over 2,500 migrations of a small table, and **was still rising**
  by about 50 MiB a minute, in malloc arenas. On one node, `malloc_info` showed 64 arenas, and 246, 439, 573 and 575 MB in use after
  each of four minutes. That fits arenas that each keep their peak rather than a leak, but the machine was lost before a longer
  series confirmed it, probably because it ran out of memory: it also ran ten other nodes.
- **The same profile with two arenas.** A node's anonymous memory rose by 25 MiB over 1,600 rewrites of 3,000 rows. That also points to
  the arenas, although this run had almost no other load.
- RocksDB's Java class keeps each closed `ColumnFamilyHandle`: 2,531 objects of 32 bytes after 600 migrations.
