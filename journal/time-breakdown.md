# Where the time of the main job goes

**Question for separate machines.** On one machine, five cold nodes share one disk and saturate it, so that run cannot tell whether a node with its own disk and
2 GiB is limited by the processor, the disk, memory reclaim or waiting for others. What limits 0.2.0 at the headline size, and what could that hardware do?
The smallest cluster that answers it is the headline setting itself: five nodes and three client machines.

## Method

Release 0.2.0 with its defaults, `bench main-job --supervised --readers r1,r2`. Five 8-core virtual machines in three zones, about 3 ms apart through user-space tunnels, and three client machines.
Each node ran in a memory control group of 2 GiB, page cache included. A script read `/proc/stat`, `/proc/diskstats` and each thread's `stat` and `schedstat` every second; phase times are from the nodes' logs.
The hosts have other tenants, and each column is one run.

**The table has 26 million rows, not 32.** The machines have 24 GiB of free disk. The first attempt loaded 32 million rows (8,442 MiB), and the migration was refused: it needed 8,997 MiB, and the nodes had 8,028 to 8,991
above one and a half reserves of 4 GiB. That should have been computed first. One machine lost 3.6 of its 8 cores to its host during that load, and was replaced.

At peak load the migration did not end, so the second column repeats it at a third of the load, with faults (`--t0 100s --no-verify`).

## The table

With five machines, half is the third, and 90% is the last. The fourth is given too.

| | Peak load, no faults | A third of the load, with faults |
|---|---|---|
| **Time** | **Not finished;** stopped after about 670 s | **62.8 s,** 414,000 rows/s. Void (the cut-over preceded the primary's kill), not verified, and over the latency limits. |
| **Limit** (below) | 12 s, or 2.1 million rows/s | 10 s |
| Backfill done: first; third; fourth; last | 119; 367; 560 s; never | 33; 41; 44; 64 s |
| Ready: first; third; fourth; last | 158 s; never (the second at 460 s) | 45; 63; 111 s; the fifth was killed at 50 s |
| Long tail | Unbounded | 48 s after the cut-over |
| Writes completed; reads completed | 25,500 of 30,000/s; 46,200 of 50,000/s | All; all but 72 |
| Write p50; p99 | Over 1 s: the backlog grew from before the migration on | 8.4; 26.8 ms (7.8; 13.7 before) |
| Read p50; p99 | Mostly over 1 s | 4.8; 55.9 ms (6.1; 72.2 before) |
| *Cores of 8, primary; mean replica* | *First 420 s* | *First 60 s, without the killed replica* |
| Computing: requests | 4.0; 4.1 | 1.7; 1.5 |
| Computing: build | 0.1 (0.3 until ready); 0.1 | 0.8; 0.8 |
| Computing: compactions | 0.7; 0.4, with two more threads always waiting for a core | 0.8; 0.2 |
| Computing: apply, replication, log, JVM | 0.8; 0.5 | 1.0; 0.8 |
| Sending: interrupts, the tunnel and other processes | 0.8; 0.6 | 1.1; 0.7 |
| Idle while a thread waits for the disk | 0.2; 0.5 | 0.5; 0.8 |
| Idle otherwise | 1.1; 0.7 | 1.8; 2.2 |
| Withheld by the host | 0.2; 1.1 (0.1 to 2.5) | 0.1; 0.9 (0.1 to 1.6) |
| Request threads waiting for a core | 22; 47 to 64 | 2; 1 to 2 |
| Disk reads/s; MB/s read; MB/s written | 11,000 to 23,000; 145 to 239; 47 to 90 | 7,000 to 8,400; 240 to 351; 117 to 182 |
| The pacer's reason for holding the build | Latency of fsyncs, reads or writes, or apply lag, in 68 to 100% of the samples | The same in 86 to 100% |
| **Why the last were last** | Requests saturated every replica. Three filled their disks and deleted their builds, at 442, 457 and 633 s. | A slower machine: its host withheld 1.6 cores. It was left out, and then needed 36 s to merge the staged writes, during which it refused 72 reads. |

## The limit

`fio` on each machine, medians of five: 2.37 GB/s sequential reads, 1.71 GB/s writes, 91,000 random reads/s of 4 KiB. The costs of a row are the estimates in [the roofline](#roofline-of-a-row).

| Resource | The build needs | Left by the peak load | Time |
|---|---|---|---|
| Disk | 13.7 GB read and 6.4 GB written: 9.5 s | 78%, after 17,000 reads/s and 45 MB/s of log and compactions | **12 s** |
| Processor | 23 core-seconds | 2.6 cores, if the primary took the 5.2 of a [cached table](separate-machines.md) and 8.5 µs for each miss | 9 s |
| Network | Nothing: each node builds from its own data | | |

### Roofline of a row

Estimated from the operations, not measured: 0.3 µs to read, convert and write the row, 0.2 for the new index, 0.1 for two unchanged indexes, and 0.3 for digests and reading back.
A cold build reads about 525 bytes and writes 245. The build's threads took 1.9 µs a row in both runs.

## What stands in the way

1. **The machines are busy, so each must be given less to do.** A write costs the primary's SQL threads 157 µs and a read costs the replicas' 350 µs, about 40% of it in the kernel. With 50 runnable threads on 8 cores, the build got a tenth of a core.
   The disks were at a quarter of their random reads or less. The cost of a miss comes before any work on the build.
2. **Starved compactions turn overload into failure.** The files grew to 19 GB for two layouts of about 7 GB each, and the page cache fell to 220 to 660 MiB. This is probably the unexplained 2.5 times of the long copy.
3. **With room, the build is already near the goal,** on less than one core. It waits for its pacer, while two cores idle. The pacer holds it for latencies that cold reads and the hosts cause.
4. **The headline table does not fit these machines.** It needs about 1 GiB more to be admitted, and more for the writes during the build. Fewer bytes for each row, or a smaller reserve, must come first: 6 of the 24 GiB are kept free.

**Wrong guess.** The primary was expected to be last, as with a cached table. At peak load it was ready 300 s before the best replica, because a tenth of the reads are ranges of ten rows, which makes a replica's requests dearer in total.
Building on the replicas first would have been the worst order here. Measure again once a miss is cheap.

**Also seen.** `migration show` named the phase of a running node `unreachable` after it had deleted its build. It is now `suspended`.

## With asynchronous reads, the worker and the disk scheduler

**Question for separate machines.** Do five nodes with 2 GiB each now hold the peak load on 32 million rows, does the table fit, and what limits the migration then?
One machine cannot answer it: its five nodes share one disk, and with the load generator they leave an idle-class worker almost nothing.

**Method.** As above, with the defaults and **32 million rows**, at peak load, and without standby connections. `--warm-up 25s` in run A and `30s` in the others; only C was verified.
A ran on one set of machines, B and C on another. Each column is one run. The hosts withheld 0.1 to 1.5 cores of a machine in A, and up to 0.6 in B and C.

| | A: 297387df, no faults | B: ecb1ca58, no faults | C: ecb1ca58, faults (`--t0 80s`) |
|---|---|---|---|
| **Time; rows/s** | 202 s; 158,208 | **86 s; 372,607** | **134 s; 239,125** |
| Limit | 15 s, by the disk | | |
| Valid | No: 95% of the load completed, and nearly every limit failed | No: the write window, p99.9 and ratio | No: those, the read window (60 ms) and the cut-over gap (36 ms). All rows were right on four nodes. |
| Ready: first; third; last | 163; 202 s; never | 45; 75; 86 s | 72; 112; 134 s |
| Write p99 before → during, ms | 39 → 7,546 | 27 → 337 | 24 → 1,482 |
| Read p99 before → during, ms | 7,676 → 5,700 | 9.1 → 15.6 | 10.4 → 20.6 |
| *Cores of 8 before the migration, primary; mean replica* | | | |
| Requests | 2.7; 2.7 | 1.8; 1.2 | |
| Idle, with waits for the disk | 2.0; 1.9 | 3.2; 4.3 | |
| *During the scan* | | | *New primary, from 14 s after the kill* |
| Computing: requests | 2.6; 2.6 | 1.8; 1.2 | 2.4 |
| Computing: build, in the worker and the node | 0.6; 0.5 | 0.7; 1.0 | 0.7 |
| Computing: compactions | 0.6; 0.8 | 0.3; 0.3 | 0.7 |
| Computing: apply, replication, log, JVM | 1.2; 0.9 | 1.3; 1.2 | 1.5 |
| Sending: interrupts, the tunnel and other processes | 1.1; 1.0 | 1.2; 0.9 | 1.2 |
| Idle while a thread waits for the disk | 0.4; 0.6 | 0.5; 0.7 | 0.4 |
| Idle otherwise | 1.2; 0.8 | 1.7; 2.2 | 1.0 |
| Withheld by the host | 0.2; 0.6 | 0.4; 0.3 | 0.1 |
| Worker threads waiting for a core | 1.1; 1.2 | 1.6; 1.4 | 2.0 |
| Peak files of a node, over the table's 8,442 MiB | 2.2, and 2.3 on the slowest | 2.0 | 2.0 to 2.1 |
| **Why the last were last** | One replica left the bulk load with 18 GB of pending compactions, filled its disk and deleted its build | The primary had the least spare time. The replica with the slowest scan was ready 0.6 s before it. | The new primary. Both restarted nodes were ready **first**. |

1. **The peak load is held, and the table fits.** A read costs a replica's loops 88 µs instead of 350, and a write the primary's 59 µs instead of 157.
2. **In A, up to half of the cold statements still reached a worker thread.** Their reads carried `RWF_NOWAIT`, which these machines refused 2,000 to 7,400 times a second. That cost each replica about 1.4 cores.
   No run on one machine had shown it. B also has the larger row cache, fuller event loops and cheaper compactions, so its gain is not that of one change.
3. **The primary's write tail is what remains.** Write p99 is 24 to 27 ms with no migration, so the 25 ms window has no room. The slowest writes wait for their disk read.
4. **A failover takes 11 s to recover from, and 2 are allowed.** The write gap was 241 ms. The new primary then completed 19,000 to 26,000 writes/s for 4 s, and at most 41,000 afterwards. It compiled its write path,
   and without a filter of unique keys it made 31,000 disk reads a second instead of 19,000.
5. **The worker does not get the idle time.** Its threads wait for a core longer than they run, while two cores idle. The fastest replica did 700,000 rows/s.

**Wrong guess, again.** Once a miss is cheap, the primary is last, as with a cached table. In C a majority was ready 22 s before the cut-over, and in B 11 s. "Replicas first" is worth trying after all.

### Three more runs with faults

One set of machines with a round trip of 3 ms; the first primary's machine was replaced after D. These hosts were busier, so the columns do not compare the commits. None was valid, and only F was verified: all rows were right on four nodes.

| | D: 20ab180b | E: 46bae35e | F: f87d35b1 |
|---|---|---|---|
| Differs by | Unique-key filters on replicas; the build drops to its floor while reads queue; logs of the compiler and two kernel traces | No such floor; `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | No such floor; more event loops during a build |
| **Time; rows/s** | 231 s; 138,532 | 94 s; 340,103 | 114 s; 281,542 |
| Ready: first; third; the new primary | 136; 159; 231 s | 45; 94; 45 s | 74; 114; 114 s |
| Write p99 before → during, ms | 451 → 6,614 | 34 → 121 | 265 → 1,037 |
| Read p99 before → during, ms | 12 → 76 | 957 → 12,650 | 50 → 3,230 |
| Write gap at the kill; recovery | 276 ms; 9 s | 248 ms; **about 2 s** | 262 ms; 10 s |
| Most that a host withheld from a node, cores | 2.0 | 1.0 | 3.1 |

- **In E the new primary had finished its build.** Its quick recovery may come from that or from the compiler options, which stay off.
- **In D a majority waited 72 s for the new primary,** whose writes fell to 16,000 a second during its merge. No switchover followed, because `CutOverDecider` tolerates a primary that takes twice as long as the replicas.
- **A left-out node makes a run invalid.** In F one needed 50 s after the cut-over, lagged by 25 s and refused 174 reads. In E one had not finished 15 s after it.
- **The client machines need watching too.** In F their hosts withheld up to 62% of their processor time, which the benchmark's check of its send delay did not show. They were not sampled in E, whose read backlog was that of one reader.

Next: switch over to a ready replica early, prefer one in a failover, shorten a left-out node's merge, and give the primary's threads [processors of their own](disk-stalls.md). The worker has not been compared with a build in the node on separate machines.
