# The CPU time of a SQL request

## Problem

At peak load the SQL event loops of five nodes took 7 of 32 vCPUs, about 87 µs a request, which left little for a
migration. A replica served 16,000 reads/s for each vCPU, against a target of 45,000.

All figures are from virtual machines with 8 vCPUs (AMD EPYC) and 32 GiB that ran five nodes and the client, on the main
job's table with 3 million rows. The hosts were busy: the same build varied by 30% within a minute. Variants therefore ran
side by side as replicas of one group, or alternately. "The mix" is the load of `bench load`; where one replica was measured
alone, a sysbench script sent the same kinds of statement.

## Roofline

A dependent memory access takes about 200 ns here, and a thread that wakes on an idle vCPU starts with cold caches. A request
needs at least one `recv`, one `send` that wakes the client, and two dependent accesses for each row. The system calls take
about 15 µs on a saturated event loop, which bounds a core at about 65,000 requests/s.

| Share of the SQL threads' time in the mix | Replica, before | Replica, after | Primary, before | Primary, after |
|---|---|---|---|---|
| Rows by primary key | 43% | 8% | 27% | 6% |
| Index seeks | 10% | 15% | 13% | under 1% |
| Sockets, `epoll` and wake-ups | 34% | 64% | 31% | 54% |

The columns are from runs at different rates. No Java method had more than 3% by itself.

## Row cache

A RocksDB get took about 15 µs: the memtable's skip list, each file's filter and index block, the block cache and, on a
miss, a 4 KiB read from the page cache. No option removes more than one of those steps. `store.cache` is a hash index over
a ring buffer, outside the heap, that apply writes through and that reads fill. One sequence number for each bucket makes it
exact for any snapshot, and reads take no lock.

| Three runs each | Without | With |
|---|---|---|
| SQL cores of a replica at 12,500 reads/s and 10,000 writes/s, 1 GiB cache | 0.96, 1.03, 1.07 | 0.63, 0.70, 0.70 |
| The same at 6,000 reads/s and 4,000 writes/s, with a 300 MiB cache that holds 40% of the rows | 0.53, 0.53, 0.50 | 0.45, 0.45, 0.44 |
| Reads/s for each SQL core of a saturated replica, 1,000 writes/s | 27,500, 20,000, 21,100 | 38,700, 36,300, 40,500 |

| Cost | Measured |
|---|---|
| Apply | 7% of its time during a bulk load; 6% to 8% more at 4,000 writes/s |
| SIGKILL to the peer's end-of-file, two nodes each | 31 and 34 ms before, 39 and 41 ms with 3 million rows cached |
| First access to each huge page, 7 to 11 ms | Stalled SQL and apply threads until a background thread took these faults |

With `bench load --rows 3000000 --writes-per-second 0 --reads-per-second 50000`, which saturates no replica, a replica's process
took 0.75, 0.77 and 0.74 cores before and 0.53, 0.63 and 0.54 after: 16,700 against 23,000 reads/s for each vCPU. Those two builds
also differed in other changes. **The target of 45,000 is not met**; two thirds of what remains is in the kernel.

The time to free the memory adds to a failover, so the cache takes 1/32 of the machine's memory and at most 2 GiB. It is empty
after a restart, and for a table's new layout after a cut-over. A table far larger than the cache gains only for its hot rows.

## The final profile

On a machine with 4 vCPUs, at 6,000 reads/s for each replica, system calls took 43% of the SQL threads' time, and the range reads,
which are a tenth of the requests, 23%. Rows by primary key took 4% and encoding 5%. No Java method had 2% by itself, so nothing
was changed. A replica that `taskset` confined to one vCPU, with 1 million rows and 64 connections, held 20,100, 20,100 and 19,300
reads/s in `bench load --find-highest reads`: with a p99 under 25 ms, a busier event loop does not reach the target either.

## Unique check

A stored index key ends with the primary key, so the check was an iterator seek in every memtable and level: 66% of the SQL
time of a bulk load. A RocksDB prefix filter would still pay for the iterator and the last level, and keys without the primary
key could not hold the duplicates that a migration must find. The primary instead keeps a Bloom filter for each unique index,
of 13 to 26 bits a key. It scans the index for it only after the seeks have cost about as much as the scan.

| Three alternating runs | Without | With |
|---|---|---|
| Time to load 3 million rows, s | 45.6, 43.6, 41.5 | 37.1, 40.6, 40.1 |
| Cores of the SQL workers meanwhile | 0.83, 1.14, 1.09 | 0.53, 0.65, 0.50 |
| SQL cores of the primary at 15,000 writes/s | 0.74, 0.89, 0.84 | 0.67, 0.72, 0.72 |

The load gained little on that machine, because five apply threads and their flushes took most of its eight vCPUs. The
filters share 1/16 of the heap, which is enough for about 33 million keys; a larger index is checked by seeks.

## What did not help

| Attempt | Result |
|---|---|
| Interpolation search in index blocks, 300 MiB cache | 0.45, 0.44, 0.44 cores against 0.45, 0.45, 0.44 |
| Point reads that do not fill the block cache, the same | 0.43, 0.45, 0.43 |
| Two event loops instead of six, sysbench client at 12,500 reads/s | 0.57, 0.63, 0.54 cores against 0.63, 0.70, 0.70, with a higher p99 |
| One event loop instead of four, `bench load` at 30,000 reads/s, two runs | 0.67 and 0.65 cores for a replica against 0.67 and 0.70 |
| One loop that polls at most every 700 µs, the same | 0.67 and 0.68 cores, and read p50 1.3 ms instead of 0.5 |

The guess was that fewer, busier loops would save most wake-ups, and that connections should move between loops with the load.
The reply's wake-up of the client remains, however the requests are batched, so that was not built.

## Reads on the primary

With 64 closed-loop clients, a point select waits for the confirmation round in progress and then for its own. The replication
thread is about 70% busy, 57% of that in sending rounds. Separate runs of one build ranged from 30,000 to 69,000 selects/s, so one
process switched between the variants every 100 ms and counted the reads of each.

| Variant, three samples of 600,000 reads | Reads relative to the product |
|---|---|
| Send a round to two replicas, and to the others only if it is late | 0.89, 0.94, 0.89 |
| Complete the confirmed reads before sending the next round | 1.03, 1.12, 1.04 |
| Two rounds in flight | 1.00, 1.07, 1.13 |
| The last two together | 1.06, 1.04, 1.07 |

The first loses, probably because the slower of two replies is later than the second of four. The others would delay appends or
add messages for a gain of about 6%, and were not kept. Only a lease would remove the wait, and no safety rule may depend on clocks.
Busy polling for 150 µs before blocking gained 8% in the SQL loops, 8% in the replication loop and 20% in both, over 4 million
reads. It was not kept, because it would spend the idle processor time that migrations run on. The row cache made no clear
difference here: 68,000 to 76,000 selects/s before, 54,000 to 84,000 after. The text protocol costs 7% more than a prepared statement (89,900 against 96,600 selects/s, one run each).

## Highest write rate

On a saturated machine the primary's event loops took 33 µs a write (1.35 cores at 40,500 writes/s), 60% of it in sockets. Locks,
pending images and encoding took under a fifth. By extrapolation six loops allow about 180,000 writes/s, so they were left as they are.

## Later changes

[event-loop-scaling.md](event-loop-scaling.md) and [parallel-apply.md](parallel-apply.md) have the larger ones. These were chosen by
their share of a profile, and not timed by themselves:

| Change | Share before it |
|---|---|
| A delete takes the value of a unique key from its locked row, without a seek | 8% of the primary's SQL time |
| A write entry's rows are copied once | 1.5 of the 10 KB that the primary allocates for a write |
| A cached row is replaced in place if it fits | Every update took new space in the ring |

No other allocation site has 5%. A young collection with 1,000 connections takes 4 to 6 ms for 2.6 MB of survivors, and scanning the
sessions' dirty cards takes more of that than copying, so less allocation would make pauses rarer but not shorter. TLS takes 12% of
a node's SQL time, and 18% of a router's 46 µs a request. The migration control thread takes 1% to 3% of a core.

### All of them together

`bench load` on an idle 32-vCPU machine, alternating with release 0.1.0. Commit 98cdeac aimed its loops at 65%, and had a JVM option
that cost 7% of SQL time and was later removed.

| Three runs each | 0.1.0 | 98cdeac |
|---|---|---|
| Cores of five nodes at peak load, 1 million rows | 8.5, 8.1, 7.7 | 7.6, 7.4, 7.2 |
| Write p99, ms | 5.3, 3.4, 3.1 | 5.1, 4.0, 3.3 |
| Reads/s for each core of a replica, at 160,000 reads/s on 300,000 rows | 20,700; 21,500; 22,000 | 20,900; 21,500; 21,500 |

A repetition with the final settings is void: the host withheld 4 to 9 vCPUs, and no run of 0.1.0 held the load. One run at 160,000
writes/s on 300,000 rows completed all writes with a p50 of 7 ms and a p99 of 246 ms, and three at 150,000 or 160,000 fell further behind.
The primary's loops took 5.9 cores, about half of that in the kernel. **The target of 180,000 writes/s is not met.** Reads on the
primary were not changed.
