# Figures of earlier code

The manual has one set of current figures. These were its tables before release 0.3.0. [Timings](timings.md) has the later runs of the main job.

benchmarks.md describes the commands, the load and the validity checks. Unless stated, five nodes and the
client share one virtual machine with 32 vCPUs (AMD EPYC), 128 GiB and one disk, with default settings, fsync and peer TLS.
Peak load is 30,000 writes/s and 50,000 replica reads/s. The hosts have other tenants, so timings are noisy.

The long copy was measured shortly before commit 6b45cd6. All other
figures are those of release 0.1.0.

## Targets

Each cell has the median, and the worst, of three runs that alternated with the tag `baseline`, unless a section below says
otherwise. Each commit used its own load generator. **No complete run of the main job at peak load was valid:** all were correct, but
each broke a latency limit.

| Figure and `quorate bench` command | Target | 0.1.0 | `baseline` | Best peer | Estimated limit |
|---|---|---|---|---|---|
| Rows/s with faults: `main-job --rows 3000000` | 500,000 | **Missed:** 305,000 (302,000) | 124,000 (109,000) | 24,400, idle | 600,000 |
| The same with 20 million rows; four runs | 500,000 | **Missed:** 375,000 (197,000) | Not run | Not run | 600,000 |
| Time with faults over T0, 3 million rows | 1.25 | 0.96 (1.17) | 1.11 (1.48) | | |
| Delay from a dead replica, s: `replica-delay --rows 1000000` | 2 | -0.4 (-0.3) | -1.3 (-0.5) | | |
| From a lagging replica, s | 2 | -0.1 (0.0) | -0.5 (0.1) | | |
| Write gap, ms: `failover --rows 300000 --variant kill`; 21 runs | 150 (300) | 74 (109) | 63 (89) | 1,400 (2,080) | |
| `--variant freeze`; 5 runs | (700) | 489 (500) | 484 (493) | 1,180 (1,510) | |
| `--variant backlog`; 5 runs | (700) | 451 (460) | 365 (376) | | |
| `--variant switchover`; 10 runs | 30 | 14 (**37**) | 11 (41) | | |
| Write p99 at peak load, ms: `load --rows 300000` | 5 | 3.6 (4.1) | 4.2 (9.6) | | |
| Writes/s: the same with `--find-highest writes` | 120,000 | 120,000 (120,000) | 95,000 (80,000) | | 180,000 |
| Reads/s for each vCPU of a replica: `--find-highest reads` | 45,000 | **Missed:** 25,300 (24,400) | 23,800 (20,700) | | 65,000 |
| 100 million rows against 10 million; peak disk; two runs | -25%; 3x; valid | -16% and -18%; 2.8x; **not valid** | Not run | | |
| Resident MiB of an idle small node, 40 s after its start; five nodes | 110 | **Missed:** 133 (134); 58 private | 127 (127) | | |

These figures are from commits 98a1d9e to 2826f1f. The limits on writes and reads are those of the SQL event loops and of the
system calls ([journal](request-cost.md)). The write gaps have no hardware limit of interest: they consist of the exit of
a process, a timeout, or the apply of the backlog.

## The main job on separate machines

At d039d053, the group held the peak load for the first 150 s of the migration, except for a backlog of reads for 17 s after a replica's kill, and of writes for 10 s after the primary's. Its writes then fell behind while every node compacted and merged.

`long-copy --duration 12m` on such machines lost no write in 32 faults, and apply lag p99 was 21 ms. It was not valid: it exceeded the latency
limits, a node that installed a snapshot was 18 points of progress behind, and files peaked at 2.5 times the table ([journal](separate-machines.md)).

| Limit | Estimate |
|---|---|
| One machine's disk: 245 bytes a row on each of five nodes, at 900 MB/s beside the log | 730,000 rows/s |
| Separate machines: the load leaves the workers 0.7 to 1 vCPU on the primary, and they take [1.8 µs a row](build-cost.md) | 390,000 to 550,000 rows/s |
| The same on a replica, with about 2 vCPUs | 1,100,000 rows/s |

**Extrapolation.** At 121,000 rows/s, 3 billion rows would take 7 hours. The largest table that has been migrated has 100 million
narrow rows, at a tenth of the peak load.

## Peers

One run each, in sequence on one busy machine: 1 million rows of the same table with no load, on five MySQL 9.6 servers with
semi-synchronous replication. InnoDB's rebuild omits the two changes of type, which it cannot make online.

| Method | Rows/s | In an earlier run, with 3,000 writes/s offered |
|---|---|---|
| gh-ost, `--chunk-size=10000 --dml-batch-size=1000` | 19,800 | 1,600 (stopped at 4%) |
| InnoDB, `ALGORITHM=INPLACE` | 24,400 | 9,400 (the load was not held) |
| Quorate at d1d54b7, on nodes that had just started | 216,000 | Not run |

The peer for the write gaps is etcd 3.4 with its default timeouts, under light load, in five runs. With an election timeout of 300 ms
its gaps were 330 (400) and 450 (540) ms. [The journal](peers.md) has the settings. Spirit and Vitess were not run.

## Separate machines

Five 4-core virtual machines about 2 ms apart, with 2 GiB for each node including its page cache, and the client on a sixth.
Their network is a user-space tunnel that uses their processors, so the load is a tenth of the peak. Rows have about 40 bytes.

```sh
quorate bench main-job --cluster FILE --no-faults --shape narrow --rows N --writes-per-second 3000 --reads-per-second 5000
```

| Commit | Rows | Rows/s, each run | Write p99 before → during, ms |
|---|---|---|---|
| 6676692 | 10 million | 672,000; 565,000; 488,000 | 9 → 17; 10 → 17; 11 → 17 |
| | 100 million | 477,000 | 11 → 21 |
| 44f267b | 10 million | 333,000; 394,000 | 13 → 25; 18 → 29 |
| | 100 million | 298,000 | 16 → 26 |

At 100 million rows the rate is 16% and 18% below the median at 10 million, and the files peak at 2.8 times the table's 6.9 GiB,
not counting 1 GiB of log. Every run passed the comparison of all rows, but **none was valid:** write p99 rose 1.6 to 2.0 times.
Four runs also had a 10 s window of 27 to 36 ms, and one a cut-over gap of 28 ms. The later commit paces more strictly, and its
latency was higher before the migration too; the two effects were not separated.

**Restarts.** In another run with 100 million rows (b92082f), each node was killed every 75 s until it was ready: 20 kills in all
four phases, 10 of them of the primary. A node completed its next task 1.3 to 8.9 s after the kill. The migration reached 303,000
rows/s and lost no write. [The journal](large-tables.md) lists the costs that still grow with the table.

## Other tables and traffic

`bench main-job` with each option, one run each. Every run held its load and passed the correctness checks. Only the two marked
runs also met the latency limits.

- **Without faults:** the machines above, 2 million rows, 5,000 writes/s and 8,000 reads/s.
- **With faults:** five nodes and the client on one 8-core machine, 1.5 million rows, 2,000 writes/s and 3,000 reads/s.

| Option | Without faults: rows/s | Write p99, ms | With faults: rows/s | Write p99, ms |
|---|---|---|---|---|
| None | 259,000 | 12 → 19 | 72,000 | 3 → 51 |
| `--shape string_key` | 303,000 | 10 → 22 | 61,000 | 3 → 45 |
| `--shape composite_key` | 134,000 | 8 → 27 | 69,000 | 4 → 41 |
| `--shape six_indexes` | 152,000 | 10 → 17 | 61,000 | 9 → 42 |
| `--shape large_rows`: 100,000 and 60,000 rows at 1,000 and 500 writes/s | 19,600 | 17 → 29 | 4,200 | 15 → 82 |
| `--write-mix heavy_deletes` | 278,000 (valid) | 14 → 20 | 65,000 | 7 → 48 |
| `--text-protocol` | 239,000 | 12 → 26 | 68,000 | 5 → 77 |
| `--writes-per-transaction` 3 and 5, both at 2,000 writes/s | 404,000 (valid) | 20 → 22 | 73,000 | 12 → 89 |
| `--shape extended --change replace_primary_key` | | | 40,000 | 6 → 46 |
| `--shape composite_key --change convert_character_set` | | | 49,000 | 4 → 38 |

Transactions are the weakest case, because one row takes at most one multi-statement transaction for each commit round trip. At
4,000 to 5,000 writes/s on the 8-core machine they queue behind the busiest row ([journal](sql-locking.md)).

## Kinds of change

Commit b92082f on five separate 8-core virtual machines (AMD EPYC, 32 GiB), with no other load; one run each.

```sh
quorate bench changes --cluster FILE --rows N --writes-per-second 0 --reads-per-second 0 --warm-up 100ms
```

| Change | Method | 3 million rows, s | 20 million rows, s |
|---|---|---|---|
| The 11 kinds that change only the catalog | `metadata` | 0.04 to 0.18 | 0.05 to 0.20 |
| Signedness | `rewrite` | 2.6 | 17.4 |
| Shorter `VARCHAR` | `rewrite` | 2.2 | 16.2 |
| Decimal scale | `rewrite` | 2.0 | 11.6 |
| `NOT NULL` | `rewrite` | 2.2 | 15.7 |
| Order of `ENUM` values | `rewrite` | 2.5 | 16.7 |
| `CONVERT TO CHARACTER SET` | `rewrite` | 4.1 | 14.7 |
| Number to string; string to number | `rewrite` | 3.3; 3.4 | 14.0; 13.0 |
| Primary key to `BIGINT UNSIGNED` | `rewrite` | 3.3 | 14.0 |
| Primary key replaced by a string | `rewrite` | 6.1 | 27.2 |
| Collation of a unique column | `index_build` | 1.8 | 6.0 |
| New index; unique index; prefix index | `index_build` | 1.5; 1.9; 1.7 | 6.7; 6.4; 7.5 |

The table has about 270 bytes a row and two secondary indexes; the new indexes follow the replaced primary key. The
client polls for the new layout every 0.2 s. Its final comparison of all rows passed at 3 million rows and was not
completed at 20 million.

The slowest changes put the primary key in a new order, so that every row is sorted and written twice. `CONVERT TO CHARACTER SET`
does that to a string key: it took 22 s for 20 million rows of the shape `string_key` on one such node (median of three runs).

## sysbench

Transactions/s on the primary: `sysbench SCRIPT --threads=64 --table-size=1000000 --rand-type=pareto --time=8 run`. The median,
and the worst, of three runs that alternated between the two systems after one warm-up run. Five nodes, five MySQL 9.6 servers and
sysbench shared one virtual machine with 8 vCPUs and 32 GiB, on a busy host. MySQL had a 2 GiB buffer pool, fsynced both of its
logs and waited for two semi-synchronous replicas.

| Script | MySQL | Quorate | Ratio of the medians |
|---|---|---|---|
| `oltp_point_select` | 133,700 (131,200) | 26,500 (16,700) | 0.20 |
| The same with `--db-ps-mode=disable` | 131,300 (120,900) | 49,200 (45,500) | 0.37 |
| `oltp_read_only` | 4,060 (3,760) | 4,300 (2,480) | 1.1 |
| `oltp_read_write` | 450 (405) | 794 (753) | 1.8 |
| `oltp_write_only` | 603 (558) | 1,610 (1,530) | 2.7 |
| `oltp_update_index` | 1,290 (1,070) | 24,400 (22,100) | 19 |
| `oltp_update_non_index` | 584 (476) | 10,400 (8,640) | 18 |
| `oltp_insert` | 2,100 (2,020) | 22,000 (11,500) | 10 |

The first read of each transaction on Quorate's primary waits until a majority confirms the primary, which MySQL does not do.
Point selects therefore depend on how fast the host wakes idle vCPUs: in runs without MySQL they ranged from 30,000/s to 97,000/s.
Send reads that need not be linearizable to replicas, where they do not wait. On another host, `oltp_read_only` had a ratio of 0.78.

## Fleet

Single runs on 8-core AMD EPYC virtual machines in three zones. Their network is a user-space tunnel with round trips of 2 ms
or more, and their processors differ by up to a factor of two. A killed node was started again after 1 s. A group that has lost
two nodes with a zone has no majority while a third restarts.

```sh
quorate bench fleet --groups LIST    # on each client host
quorate migration start "$main_job_statement" --database quorate_bench --groups all --max-concurrent-groups N --wait
```

**120 groups under faults.** During each rollout a random node was killed every 2 s, one of two coordinators was killed, and a
zone with 240 nodes was cut off. The large run precedes the changes that halved the restart of a node, and was not repeated.

| | Large (93ba33b) | Small (f47b88c with a later write-stop limit) |
|---|---|---|
| Rows in a group; nodes on a host | 3 million; 12, and 1 in the two peak groups | 100,000; 20 |
| Load | Two groups at peak, and 1/(10 k) of that for the k-th other: 76,000 writes/s and 127,000 reads/s | 50 writes/s and 50 reads/s in each group |
| Rollout, with no operator step | 111 s, 60 groups at a time; a group took 40 s in the median and 84 s at worst | 55 s, 30 groups at a time, limited to 10,000 rows/s; a rewrite that adds an index |
| Checker | Passed on all 600 nodes | Passed on all 600 nodes |
| Failovers at the zone loss | 0.6 to 1.2 s | 0.6 to 1.2 s |
| Writable within 2 s of it | 118 groups. Two lost a third node at that time, and took 3.9 s | 119 groups. One lost a third node at that time, and took 3.4 s |
| Write gap at later kills of a third node | 3.2 to 6.0 s | 2.4 to 3.5 s |
| Writes; reads completed | 99.97%; 89%, limited by the load generator | 99.95%; 100% |
| Promotions without a fault ([causes and fixes](small-profile.md)) | 128 during the bulk load | 2 while all groups migrated at once |

Twelve groups at the density of the large run now load 3 million rows each with no promotion (two runs).

**One group at peak load,** with a host for each node and two client hosts. Each client had a table of 3 million rows and ran
`--writes-per-second 15000 --reads-per-second 25000 --write-connections 600 --read-connections 500` for about 150 s. One table
was migrated, in 18 s, across a replica's restart and the loss of the primary's zone for 60 s. The group completed all reads
and 99.92% of the writes; the others were in flight at a fault. The checker passed.

| Fault | Write gap |
|---|---|
| Zone loss | 0.63 s |
| A third node is killed | 1.94 s |
| The primary is killed, with all zones up | 0.24 s |

Between the faults, write p99 was mostly 12 to 25 ms with five nodes and 20 to 35 ms with three. Over the whole run it was 1.8 s.

**Scaling.** Each group had the small profile, 100,000 rows, 50 writes/s and 50 reads/s. All migrated at once; then the primaries of
every tenth group were killed together, three times. The checker passed for every group.

| Groups | Commit | Nodes on a host | Migration of a group, median / worst | Write gap at a kill, median / worst | Coordinator during the rollout |
|---|---|---|---|---|---|
| 1 | 93ba33b | 1 | 1.7 s | 154 / 165 ms | 0.02 cores, 132 MiB |
| 20 | a632fda | 20 | 11 / 25 s | 167 / 254 ms | 0.12 cores, 152 MiB |
| 120 | f47b88c | 20 | 13 / 24 s | 208 / 366 ms | 0.32 cores, 360 MiB |
| 200 | 93ba33b | 20 | 14 / 23 s | 486 / 1,141 ms; these 20 groups shared five hosts | 0.40 cores, 566 MiB |

**Status.** `quorate status --problems` for 1,000 nodes over TLS, with 20 dead and 20 frozen:

| Nodes | Client | Through a coordinator | `--direct` |
|---|---|---|---|
| Node processes on 23 hosts, none dead or frozen; the full listing | 8 cores | 0.86 to 1.23 s | 1.53 to 1.73 s, with the coordinators stopped |
| Node processes on 30 hosts | 8 cores, four hosts | Not measured | 1.53 to 2.26 s |
| The same HTTP listeners with fixed replies, on one other host; one of two coordinators frozen | 8 cores | 1.02 to 1.31 s | 1.42 to 1.48 s |
| The same | 2 cores | 1.09 to 1.41 s | 2.20 to 2.84 s |

For 260 node processes on two busy hosts, one dead and one frozen, it took 1.34 to 1.79 s through a coordinator and 2.2 to
2.4 s without.

**One machine.** On 32 vCPUs with 128 GiB, `quorate local up --groups 120` took 69 s. Its 600 idle nodes used 42 GiB, and about
20 vCPUs just after the start.

## Router

Peak load, with the group, the router and the clients on one 32-vCPU machine. All commands had
`--router --rows 300000 --read-connections 400`. The latencies are from one run of `bench load --duration 8s`.

| Path | Write p50, ms | Write p99, ms | Read p50, ms | Read p99, ms |
|---|---|---|---|---|
| Through the router | 2.63 | 9.4 | 0.77 | 4.7 |
| Direct connections in the same run | 2.21 | 8.6 | 0.42 | 2.9 |

The router adds 0.35 ms to a read and 0.42 ms to a write, against a target of 0.2 ms, and uses 3.6 cores. The difference
grows when the host is busy; [the journal](router-cost.md) has the other runs.

| `bench failover --variant` | Runs | Median write gap, ms | Worst, ms | Client errors; writes lost or repeated |
|---|---|---|---|---|
| `kill` | 20 | 105 | 145 | 0; 0 |
| `switchover` | 20 | 27 | 89 | 0; 0 |
| `reset` | 20 | 16 | 73 | 0; 0 |

Other jobs shared the machine during the kills and switchovers. In all three series the router's event loops polled for
100 µs before sleeping, which the current router does not do.

## Import

Three runs each with the main job's table, with MySQL 8.4, five nodes and the writers on one 32-vCPU AMD EPYC machine:

| | 3 million rows | 6 million rows, `-Dflush=0`, on a host with other load |
|---|---|---|
| Writes/s on the source | 8,400 to 12,500 | 3,400 to 11,400 |
| Copy, rows/s | 376,000 to 377,000 | 231,000 to 322,000 |
| Copy, indexes and verification, rows/s | 195,000 to 203,000 | 145,000 to 188,000 |
| Highest lag | 0.6 s | 0.2 s |
| Last write there to first write here, with `complete --wait --trust-binlog` | 0.13 to 0.14 s | 0.13 to 0.15 s |

With 1 million rows and `-Dwrites=3000` on that machine under other load, the default completion took 6.7 to 7.6 s, `--trust-binlog` 0.12 to 0.23 s, and the verification 7.6 to 9.7 s.

```sh
bin/test --it ImportBenchmark -Drows=3000000 -DtrustBinlog=true
```
