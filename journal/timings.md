# Timings after release 0.2.0

About 60 commits after 0.2.0 (e264f3f8) changed the path of a write: a commit time in every entry, a consistency check after a
promotion, and typed parameters. None had been timed. This entry lists the whole-group runs that looked for their cost, and those of
the collapse at 10 million rows. None is left out.

Each series had a fresh 32-core virtual machine that ran nothing else (AMD EPYC, 128 GiB, one disk for five nodes). Two commits
alternated, each with its own load generator, without a warm-up run; the tables are in the order of the runs. The host has other tenants.
"Withheld" is the time that the virtual CPUs waited for the host's, summed over a run. A quiet run has under 5 s.

## The main job with faults

`bin/quorate bench main-job --t0 8s --cool-down 10s --format json`, 3 million rows:

| Commit | Rows/s | Write p99 before → during, ms | Read p99 during, ms | Failover gap, ms | Failed limits | CPU, s | Withheld, s |
|---|---|---|---|---|---|---|---|
| e264f3f8 | 226,946 | 10.1 → 60.4 | 72.7 | 172 | Ratio 6.0; write window 63 ms; read window 78 ms | 1,677 | 105.8 |
| 5dfba589 | 233,212 | 5.9 → 24.1 | 8.5 | 110 | Ratio 4.1; write window 26 ms | 1,588 | 17.3 |
| e264f3f8 | 274,987 | 5.2 → 15.3 | 7.2 | 91 | Ratio 2.9 | 1,531 | 2.6 |
| 5dfba589 | 253,697 | 5.6 → 14.9 | 6.1 | 111 | Ratio 2.7 | 1,551 | 1.6 |
| e264f3f8 | 263,676 | 3.9 → 14.0 | 6.5 | 102 | Ratio 3.6 | 1,535 | 1.4 |
| 5dfba589 | 253,984 | 4.3 → 15.6 | 5.2 | 112 | Ratio 3.6 | 1,541 | 0.7 |

Every run passed all correctness checks; none was void and none valid. The later commit's median is 4% lower, inside the range of
0.2.0. In the two quiet pairs it is 8% and 4% lower, with a failover gap 10 to 20 ms longer, so three runs do not exclude a small
loss. It breaks no further limit, and was not bisected.

The same command after the write traces, the floors of background threads and the replicated events:

| Commit | Rows/s | Write p99 before → during, ms | Read p99 during, ms | Failover gap, ms | Failed limits | CPU, s | Withheld, s |
|---|---|---|---|---|---|---|---|
| e264f3f8 | 120,900 | 111 → 3,324 | Failed requests | 173 | Void; 64% completed; ratio; windows; cut-over gap 33 ms | 1,956 | 902 |
| ab15022a | 125,673 | 72 → 7,059 | Failed requests | 657 | Void; 63% completed; ratio; windows; p99.9; apply lag; cut-over gap 72 ms | 1,885 | 910 |
| e264f3f8 | 131,493 | 83 → 1,780 | 7,827 | 268 | Void; 81% completed; ratio; windows | 1,902 | 820 |
| ab15022a | 231,346 | 7.0 → 30.4 | 9.4 | 94 | Ratio 4.4; write window 33 ms; write p99.9 (failed requests) | 1,606 | 2.8 |
| e264f3f8 | 252,089 | 6.2 → 19.8 | 7.0 | 116 | Ratio 3.2; cut-over gap 40 ms | 1,564 | 2.6 |
| ab15022a | 254,792 | 27.0 → 16.7 | 6.9 | 146 | Write window 37 ms | 1,573 | 3.2 |

All six were correct, and none valid. The host was overloaded in the first three. Both quiet runs of ab15022a broke the write window, and no quiet run of an earlier commit did,
which suggested a cost of the floors (d7abb486, ada55154). **The next series refutes that.** The failed writes of one run are probably those [in flight at the kill](failover-tail.md#two-limits-that-seemed-miscounted).

The same with `--no-verify --no-control`, before (836639a9) and with the floors (ada55154):

| Commit | Time to a majority, s | Worst write window, ms | Ratio | Write p99.9, ms | Cut-over gap, ms | Withheld, s |
|---|---|---|---|---|---|---|
| 836639a9 | 14.4 | 90.1 | 8.2 | 101 | 13.6 | 79.9 |
| ada55154 | 12.5 | 39.0 | 2.6 | 77 | 15.5 | 22.2 |
| 836639a9 | 15.7 | 46.5 | 2.9 | 39 | 23.0 | 11.5 |
| ada55154 | 12.7 | 22.3 | 3.3 | 32 | 10.9 | 9.9 |
| 836639a9 | 13.4 | 27.9 | 3.9 | 48 | 30.2 | 10.8 |
| ada55154 | 13.2 | 33.6 | 2.9 | 27 | 17.2 | 1.0 |
| 836639a9 | 12.7 | 20.3 | 2.8 | 30 | 20.6 | 3.7 |
| ada55154 | 12.3 | 25.7 | 3.7 | 43 | 12.8 | 2.5 |

Each commit broke the window in three runs of four, and the floors finished sooner in every pair. The third run also had an apply lag p99 of 2.0 s.

The first command again, after asynchronous reads, the disk scheduler and the binary log. **This is a regression of 34% in the median, on a quiet host:**

| Commit | Rows/s | Write p99 before → during, ms | Read p99 during, ms | Failover gap, ms | Failed limits | Written, GiB | Withheld, s |
|---|---|---|---|---|---|---|---|
| e264f3f8 | 242,856 | 7.1 → 17.8 | 7.6 | 103 | Ratio 2.5 | 24.0 | 13.0 |
| 88eb9060 | 203,460 | 6.5 → 19.4 | 7.1 | 108 | Ratio 3.0; write window 25.2 ms; apply lag 1.8 s | 26.6 | 0.7 |
| e264f3f8 | 265,213 | 6.5 → 13.6 | 7.0 | 133 | Ratio 2.1 | 22.9 | 0.8 |
| 88eb9060 | 170,618 | 5.8 → 15.6 | 9.1 | 265 | Ratio 2.7 | 27.4 | 0.6 |
| e264f3f8 | 268,854 | 5.8 → 15.8 | 6.6 | 113 | Ratio 2.7 | 22.6 | 0.7 |
| 88eb9060 | 175,604 | 6.7 → 19.5 | 5.9 | 287 | Ratio 2.9; write window 220 ms; apply lag 1.7 s; cut-over gap 29 ms | 27.3 | 0.8 |

All six were correct, none void and none valid. "Written" is the device's counter over the whole command.

## Ten million rows, on the disk and in memory

`probes/trace-main-job --no-faults --no-verify --rows 10000000 --cool-down 2s --dir DIRECTORY`. The script, which is in these commits
only, runs `bench main-job` and samples the disk and the threads. The two commits have the servers of 0.2.0 and differ only in the directory.

| Commit | Files on | Rows/s | Write p99 before → during, ms | Withheld, s |
|---|---|---|---|---|
| 5bd4df79 | Disk | 174,067 | 569 → 7,256 | 214.4 |
| 85eb572d | tmpfs | 470,113 | 4.9 → 9.1 | 4.2 |
| 5bd4df79 | Disk | 225,083 | 86 → 1,417 | 3.0 |
| 85eb572d | tmpfs | 473,466 | 5.1 → 9.0 | 1.4 |
| 5bd4df79 | Disk | 227,528 | 43 → 846 | 2.4 |
| 85eb572d | tmpfs | 491,804 | 4.9 → 7.9 | 1.1 |

The collapse needs the disk: 3 to 4 of the five log writers were blocked in it on average. tmpfs is a diagnosis and no result, because it
makes nothing durable.

## Ten million rows, with paced compactions

The same with `--cool-down 10s`, on the disk. a4605cdf was built after `probes/wire-compaction-pacer`.

| Commit | Compactions | Rows/s | Write p99 before → during, ms | Withheld, s |
|---|---|---|---|---|
| c8ba80a1 | Unpaced | No result in 260 s | | 4,205 |
| a4605cdf | Paced | 192,312 | 1,874 → failed requests | 496 |
| c8ba80a1 | Unpaced | 139,902 | 230 → 7,399 | 559 |
| a4605cdf | Paced | 198,529 | 487 → 6,174 | 266 |
| c8ba80a1 | Unpaced | 177,050 | 258 → 11,300 | 423 |
| a4605cdf | Paced | 168,406 | 62 → 1,106 | 201 |

The host was overloaded throughout, and more so in the unpaced runs, so this series shows no gain. Pacing did not prevent the collapse.

## Ten million rows, with the corrected disk scheduler

`bin/measure-disk --rows 10000000 --no-faults --no-verify --no-control --warm-up 12s --cool-down 5s`, a script of these commits. Both are a586f435, without and with the [scheduler's limit](disk-scheduler.md).

| Commit | Limit | Rows/s | Write p99 before → during, ms | Load completed | Withheld, s |
|---|---|---|---|---|---|
| c24d3298 | Off | 184,578 | 124 → failed requests | 92% | 9.7 |
| 7387e057 | On | No result: the series' timeout of 180 s was too short | | | 17.9 |
| c24d3298 | Off | 201,391 | 450 → 15,838 | 98% | 11.7 |
| 7387e057 | On | 202,284 | 256 → 9,496 | At least 99% | 4.8 |
| c24d3298 | Off | 215,346 | 71 → failed requests | 88% | 1.4 |
| 7387e057 | On | 187,588 | 277 → 6,581 | At least 99% | 3.5 |

The limit shortens the collapse at the same rate, and does not prevent it. Both sides wrote 360 to 590 MiB/s in the 12 s before the migration, where 3811d52e had written 190 to 370 on another machine,
with a write p99 of 6 to 11 ms. So the limit is not the cause of that difference.

## Later runs of that code

`main-job --t0 8s --cool-down 10s --no-verify`. "No log" is f87d35b1 with a binary log retention of 0; it ran directly after f87d35b1 and shares its withheld time. None was valid.

| Commit | Rows/s | Write p99 before → during, ms | Failover gap, ms | Failed besides the ratio | Withheld, s |
|---|---|---|---|---|---|
| e264f3f8 | 152,204; 241,952; 253,608 | 13.8 → 121; 6.8 → 17.9; 9.9 → 16.0 | 138; 120; 94 | The first is void | 258; 5.7; 1.8 |
| f87d35b1 | 155,755; 171,713; 148,035 | 9.3 → 18.2; 8.5 → 20.3; 7.9 → 141 | 135; 126; 289 | Apply lag in the first; window and p99.9 in the third | 13; 16; 51 |
| No log | 175,141; 182,508; 134,363 | 8.1 → 15.7; 7.0 → 14.1; 8.3 → 28.4 | 253; 184; 355 | Apply lag in the first and third; window in the third | |

`bench load --rows 1000000 --warm-up 15s --duration 10s --no-verify`, alternating: write p99 was 4.06, 4.17 and 5.39 ms at e264f3f8, and 5.23, 5.77 and 5.33 ms at 0aef8137.
The primary used 2.5 to 2.7 and 2.3 to 2.4 cores; 1 to 12 s were withheld.

## The search for a valid run

**Each row is one run, so no difference here is a measured gain.** 3 million rows unless cold, unverified and with a cool-down of 1 to 15 s unless marked "full".
"Cold" is 12 million rows with `--cold --node-memory 1536MiB` and a third of the load. T0 is the value of `--t0`. Merges that existed only for a run are given as sums.
The generator is the commit's own; 0.2.0's servers ran under the newer one, with `--launcher`. From a4f2be83 on, the harness waits for the bulk load's compactions.

| Code | T0, s | Rows/s | Write p99, ms | Failed limits | Withheld, s |
|---|---|---|---|---|---|
| f05dc07f | 8 | 145,917 | 9.1 → 27.8 | Ratio, window, apply lag, cut-over gap | 55, with its control |
| Its control | 8 | | 7.6 → 11.8 | Ratio | |
| f05dc07f | No faults | 228,100 | 5.5 → 98 | Ratio, window, p99.9 | 0.8 |
| Without the worker | No faults | 391,640 | 6.1 → 14.7 | Ratio | 0.8 |
| Without the worker | 8 | 122,122 | 6.6 → 263 | Ratio, window, p99.9 | 5.1 |
| f05dc07f on tmpfs | 8 | 167,669 | 6.3 → 23.6 | Ratio, window | 34 |
| 02870626: fixed budget, smoothed writes | No faults | 129,469 | 8.5 → 335 | Ratio, window, p99.9 | 60 |
| The same in the worker | No faults | 138,772 | 7.4 → 9.1 | None | 1.5 |
| Only the fixed budget | No faults | 170,317 | 5.9 → 10.8 | Ratio | 1.0 |
| Budget, smoothing, trap limits 0 | 15 | 121,963 | 7.7 → 10.1 | None | 1.2 |
| Budget, smoothing | 15 | 119,362 | 5.7 → 21.6 | Ratio, window | 2.9 |
| baba9716, cold | No faults | 141,078 | 15.8 → 174 | Ratio, both windows, both p99.9 | 2.6 |
| a4f2be83 | No faults | 156,819 | 6.3 → 9.5 | Ratio | 9.2 |
| With its switches and allocated log segments | No faults | 182,900 | 8.5 → 9.3 | None | 2.0 |
| With its switches and trap limits 0 | 13 | 123,735 | 10.1 → 14.2 | None | 15 |
| The same, replicas first | 13 | 127,832 | 11.5 → 34 | Ratio, window | 1.5 |
| 435f1df0, cold | 50 | 134,914 | 8.8 → 13.6 | Ratio, read window | 51 |
| 435f1df0 | 15 | 452,516 | 23.1 → 17.3 | Void: done before the kill | 7.5 |
| 3ffbd11a | 13 | 109,485 | 3,171 → failed requests | Most | 1,602 |
| 3ffbd11a + larger young generation | 13 | 153,329 | 60 → 1,467 | Void | 688 |
| The same | No faults | 228,272 | 9.7 → 20.6 | Ratio | 21 |
| The same, cold | 50 | 165,927 | 12.6 → 23.2 | Ratio, both windows | 2.1 |
| 7ff62496 + larger young generation | 13 | 185,199 | 38 → 24.2 | Both windows, level-0 files | 56 |
| B: that + C2 in the idle class | 13 | 163,557 | 18.4 → 37 | Ratio, both windows, p99.9 | 90 |
| B, trap limits 1 | 13 | 207,747 | 11.7 → 11.9 | A node not migrated after 4 s | 3.0 |
| B, trap limits 0 | 13 | 178,192 | 8.7 → 10.4 | None | 0.9 |
| B | No faults | 167,078 | 7.9 → 8.9 | None | 1.2 |
| B, cold | 50 | 157,525 | 6.8 → 15.4 | Ratio, both windows | 2.8 |
| 0.2.0 | 8 | 172,275 | 12.9 → 489 | Void | 166 |
| B, trap limits 1, full | 17 | 127,640 | 117 → 380 | Ratio, both windows, p99.9 | 216 |
| B | 17 | 154,170 | 15.3 → 77 | Void | 210 |
| 0.2.0 | 8 | 153,681 | 12.2 → 220 | Void | 219 |
| B, trap limits 0, full | 17 | 182,713 | 16.6 → 27.3 | Ratio, window | 162 |

Five runs with faults on tmpfs (2.5 million rows), two that rotated thread priorities, and two with traced cut-overs (gaps of 11.9 ms pipelined and 21.7 ms serial) belong to the entries on those subjects.

- **The control missed the ratio too** (1.55). With three voters, two of them restarted, every pause of one delays every write.
- **The disk behaves like a token bucket.** After a few GiB at 700 to 900 MiB/s it gives 310 to 380, and an fsync takes 30 to 300 ms. The load alone wrote about 220 MiB/s.
- **A migration of 15 s may have only 150 ms of slow writes.** The first quarter second after the submission, with a p99 of 19 to 46 ms, took most of that until the scans were staggered.
- **The bulk load left 3 to 4 GB of compactions on each cold node,** which took 8 cores during the baseline. The harness now waits for them, and polls the progress during the baseline too.
- **A wrong conclusion:** the runs with no failed limit looked like success. Their p99 during the migration was 9 to 14 ms, as in the runs that failed. They passed because their baseline had a few
  spikes, and was 7.4 to 10.1 ms where 0.2.0 has 5 to 7. That is the slower start that the benchmark forbids.

## Full runs

Verified, with the cool-down of 60 s and the default configuration, in the order of the runs. The runs of 0.2.0 are unverified and short; they give the p99 before the migration.

| Commit | T0, s | Rows/s | Write p99, ms | Failed limits | Withheld, s |
|---|---|---|---|---|---|
| 0.2.0 | 8 | 76,029 | 25,149 → failed requests | Most | 1,640 |
| b441de94 | No faults | 110,792 | 1,815 → 4,668 | Void | 2,735, with the next |
| b441de94 | 27.1 | 120,943 | 26.4 → 2,535 | Void | |
| 0.2.0 | 8 | 124,213 | 22.2 → failed requests | Most | 511 |
| b441de94 | 16 | 145,714 | 12.1 → 67 | Ratio, both windows, read p99.9 | 408 |
| 0.2.0 | 8 | 235,224 | 5.1 → 17.1 | Ratio; a node not migrated after 1 s | 121, none while measured |
| b441de94 | 16 | 180,460 | 5.1 → 11.1 | Ratio | 0.9 |
| c54d1bfb, cold; another machine | 65 | 167,530 | 782 → 739 | Both windows, both p99.9 | 133 |
| c54d1bfb | 16 | 132,673 | 7.9 → 68 | Ratio, write window, write p99.9 | 2.9 |
| c54d1bfb | 16 | 126,946 | 32 → 26.2 | Write window | 70 |
| c54d1bfb, cold; unverified, cool-down 15 s | 65 | 152,836 | 7.2 → 17.7 | Ratio, write window | 2.4 |

The slowest writes of both cold runs, and of the run with 68 ms, waited for the fsync. The first cold run had two stalls of reads and writes of about 1 s, one of them before the migration.
0.2.0 was not run cold. No verified run found a wrong row or index entry. In the run with 11.1 ms, the slowest 1% of writes waited 3.3 ms in queues, 2.9 for replication and 1.7 for the fsync; before the migration 0.8, 0.8 and 1.6.

## Release 0.3.0

The main job with faults and the default configuration. 0.2.0's servers ran under the newer generator. "Full" is verified, with the cool-down of 60 s; the others are unverified, with 3 to 40 s.
"Disk" is the device's write rate. Each group of rows had its own machine. Commit `9f44fd5c` has the scripts. **No run was valid,** and no verified run found a wrong row.

| Commit | T0, s | Rows/s | Write p99, ms | Worst write; read window, ms | Other failed limits | Disk before → during, MiB/s | Withheld, s |
|---|---|---|---|---|---|---|---|
| 0.2.0 | 8 | 195,287 | 9.9 → 37 | 47; 33 | Void; apply lag | 265 → 344 | 52 |
| 123609be | 16 | 164,214 | 11.0 → 18.8 | 25.2; 9.5 | | 289 → 358 | 6.9 |
| 0.2.0, cold | 50 | 216,056 | 5.6 → 29 | 41; 28 | | 74 → 280 | 3.8 |
| 123609be, cold | 65 | 164,574 | 9.4 → 19.2 | 44; 22 | | 128 → 273 | 2.2 |
| 0.2.0 | 8 | 280,174 | 6.0 → 12.0 | 12; 5.5 | | 158 → 416 | 0.3 |
| 123609be | 16 | 139,734 | 12.2 → 95 | 133; 3.8 | Write p99.9 | 246 → 322 | 0.4 |
| **Second machine** | | | | | | | |
| 99cdb990 | 16 | 171,545 | 6.8 → 13.3 | 15; 5.9 | | 234 → 326 | 22 |
| ec663c40 | 16 | 106,786 | 8.1 → 139 | 149; 3.7 | Write p99.9 | 220 → 280 | 7.7 |
| 99cdb990 | 16 | 128,076 | 15.7 → 36 | 39; 4.1 | | 274 → 294 | 3.5 |
| 99cdb990, cold | 60 | 156,018 | 8.6 → 23 | 46; 20 | | 103 → 240 | 2.8 |
| **Third machine** | | | | | | | |
| 7adb750, its own generator, verified | 8 | 181,120 | 489 → 2,653 | 2,657; 77 | Apply lag | | 96 |
| **Fourth machine** | | | | | | | |
| 0.2.0 | 8 | 253,991 | 4.9 → 15.1 | 15; 6.1 | | 143 → 392 | 2.9 |
| f2bab1fd, full | 16 | 212,837 | 5.7 → 9.1 | 9.8; 6.5 | | 388 → 373 | 2.0 |
| 0.2.0 | 8 | 239,347 | 5.9 → 15.4 | 17; 5.4 | | 241 → 405 | 0.6 |
| f2bab1fd, full | 16 | 180,147 | 4.8 → 10.0 | 12; 5.9 | | 213 → 362 | 1.2 |
| 0.2.0 | 8 | 246,242 | 4.9 → 13.6 | 15; 5.1 | | 128 → 420 | 0.5 |
| f2bab1fd, full | 16 | 180,326 | 5.1 → 9.8 | 29; 6.2 | | 196 → 359 | 3.2, with its control |
| **Fifth machine** | | | | | | | |
| 46125a97, cold, full | 60 | 145,675 | 7.3 → 15.9 | 26.6; 12 | | 80 → 231 | 9.2 |
| 0.2.0, cold | 50 | 189,239 | 5.7 → 26 | 44; 22 | | 86 → 248 | 11 |
| **Sixth machine** | | | | | | | |
| 5d945cd8, 10 million rows; `--timeout` ended it before the verification | 45 | 152,143 | 11.6 → 2,123 | 2,227; 176 | Both p99.9; cut-over gap 27 ms | 273 → 344 | 584; 217 during the migration |
| 0.2.0, 10 million rows | 28 | 224,823 | 5.3 → 102 | 131; 27 | Write p99.9 | 172 → 449 | 67; 42 during the migration |
| 5d945cd8, cold, full | 60 | 161,778 | 5.3 → 11.8 | 19; 7.8 | | 74 → 252 | 44; 0.7 during the migration |

Every run failed the ratio. After the short cool-down, the runs of 0.2.0 with 3 million rows also had a node without the new layout.

- **In memory, 0.3.0 is 27% slower than 0.2.0 in the median, with a p99 during the migration that is 35% lower.** The p99 before it is 5.1 ms against 4.9.
- **Cold, the p99 before the migration is higher than that of 0.2.0** in three runs of four, which alone makes a run invalid. The last cold run failed only the ratio.
- **At 10 million rows, the one pair does not show whether 0.3.0 is worse:** the host withheld 3.3 cores from its migration, and 0.9 from that of 0.2.0.
- **The disk's state decides more than the code.** The same commit gave 13 and 36 ms on one machine. Some runs stalled at 280 to 350 MiB/s with reads unaffected, and others wrote 420 without a stall.
  The fourth machine never stalled during a migration, so its figures do not show how much the code gained since 123609be.

Probes of the [write tail](write-tail.md), unverified, as write p99 before → during in ms, with the withheld seconds in parentheses:

| Commit | Runs, in order |
|---|---|
| 4be5b138 | Default: 19,378 → failed requests (1,544), 26 → 812 (836). tmpfs: 5.4 → 8.8 (2.6). Zeroed segments: 10.3 → 60 (2.3). Four loops: 10.7 → 25 (2.5). Real-time modes 1 and 2: 11.5 → 43 (0.4), 8.5 → 49 (0.6). Shenandoah: 24.5 → 26 (1.5). Combined, with a budget of 0.45: 5.7 → 30 (6.7). Shorter batches: 18.3 → 31 (0.8) |
| 28fb3879 | Default: 4.8 → 11.9 (9.7). Writes capped at 56 MiB/s: 35 → 88 (9.9). tmpfs: 3.8 → 8.1 (22). tmpfs, generator on its own cores: 5.5 → 6.9 (3.7). The same on the disk, capped at 72: 8.2 → 12.6 (4.6). Capped at 56, longer warm-up: 6.8 → 13.0 (5.1). tmpfs, eight collector threads: 3.8 → 8.4 (3.3). Capped at 48: 14.3 → 226 (4.2) |
| fd2881f0 | A budget of 1 core: 145,397 rows/s, 13 → 253 (72); 113,213, 9.5 → 1,107 (71). Of 1.5: 298,060, 6.0 → 19 with failed requests at p99.9 (31); 299,819, 5.0 → 23 (22) |

`bench failover --rows 300000`:

| Commit | Variant | Gaps, ms | Withheld, s |
|---|---|---|---|
| d4916595 | `kill` | 57, 59, 67, 80, 51 | 0.9 |
| d4916595 | `freeze` | 273, 267, 263, 262, 259; **100 reads failed on healthy nodes** | 0.5 |
| f2bab1fd | `freeze` | 282, 268, 263 | 0.9 |
| 0.2.0 | `freeze` | 277, 271 | 0.4 |
| 6ddb7340, which corrects the probable cause of the failed reads | `freeze` | 287, 260, 256, 286, 266 | 197 |

**Transactions of three writes are not held by any commit, and 0.2.0 completed more in each series.** The slowest writes wait 2 s for row locks. In the main job, d4916595 completed 38% of them, at
189,534 rows/s (1.8 s withheld). With `bench load --rows 1000000 --writes-per-transaction 3`, of 10,000 a second:

| Seed | Transactions/s (withheld seconds), in order |
|---|---|
| Random | f2bab1fd: none of the measured ones before the end (0.7). 0.2.0: 58% of them (0.5) |
| Random | f72269e3: 8,073 (1.7). 6ddb7340: 6,941 (4.2). 1067e675: 7,883 (1.0). 0.2.0: 9,420 (0.5) |
| 1; the mean of three samples | 9bd9568d: 5,300 (111). 46125a97: 5,800 (77). 0.2.0: 7,500 (11) |
| 1 | 473a8c55: 2,475 (166). 70bcff38: 6,443 (56). cbed4980: 7,048 (31) |

The size of that loss is unknown. The seed decides where the hottest row comes in a transaction's lock order, and the series with a fixed seed had a noisy host.

## The fixes after 0.3.0

`bin/quorate bench main-job --rows 3000000 --t0 16s --cool-down 10s --no-control --format json`, alternately on 32 vCPUs (AMD EPYC). 359ce2fa has the fixes of waits, locks,
build memory and recovery, but not their later corrections.

| Commit | Rows/s | Write p99 ratio | Failover gap, ms | Other failed limits | CPU, s | Withheld, s |
|---|---|---|---|---|---|---|
| 822ea185 | 125,809 | 3.86 | 113 | Write window 36 ms; read window 88 ms | 1,966 | 115.4 |
| 359ce2fa | 173,464 | 2.55 | 73 | None | 1,752 | 2.7 |
| 822ea185 | 182,251 | 1.90 | 59 | None | 1,690 | 0.9 |
| 359ce2fa | 180,223 | 1.86 | 71 | None | 1,703 | 0.8 |
| 822ea185 | 180,368 | 2.20 | 67 | None | 1,686 | 1.9 |
| 359ce2fa | 174,347 | 2.59 | 63 | None | 1,709 | 0.7 |

Every run passed its correctness checks; none was void and none valid. Against the two quiet runs of 0.3.0, the fixes' median rate is about 4% lower and their processor time about 1% higher.
Three runs do not establish that loss. Hot rows by a secondary unique key, which now take two locks, and transactions were not timed.

## The write tail in the idle class

Probes for [idle-builds.md](idle-builds.md): `probes/run-variants` of the given commits, 3 million rows with faults, unverified, with a cool-down of 1 s and a T0 of 14 or 16 s unless noted. **One run each, and none is valid.**
Each commit had its own machine. "tmpfs" is a diagnosis and no result.

| Commit | Variant | Rows/s | Write p99 before → during, ms | Withheld, s |
|---|---|---|---|---|
| 097fc6e2, before the changes | Default | 66,578 | 8,166 → failed requests | 1,039 |
| | Control | | 3,060 → failed requests | 1,422 |
| | Background threads on eight processors | 134,421 | 12.2 → 26.1 | 230 |
| | A floor of 1.2; T0 9 s | 211,873 | 20.4 → 131 | 114 |
| | Ten processors for the client; void | 281,713 | 44.7 → 35.3 | 147 |
| | Default; the disk stalled for 1 s | 134,258 | 5.7 → 1,155 | 49 |
| a0c40a8a, before the changes | Default | 170,085 | 6.4 → 13.4 | 34 |
| | tmpfs | 176,887 | 5.1 → 8.4 | 1.5 |
| | tmpfs, idle class | 159,575 | 4.7 → 6.4 | 0.9 |
| | tmpfs, less inlining | 179,630 | 4.2 → 7.4 | 4.2 |
| | tmpfs, one trap and no branch profiles | 178,223 | 4.2 → 10.5 | 7.2 |
| 0fb61675, idle class with the usual floor; a slow disk | Default | 104,960 | 13.0 → 131 | 106 |
| | No faults | 101,950 | 9.0 → 197 | 7.6 |
| | Apply and C1 in the idle class too | 118,953 | 4.9 → 37 | 9.4 |
| | Less inlining | 162,756 | 6.6 → 13.5 | 6.4 |
| | A floor of 1.0; T0 9 s | 139,808 | 7.7 → 38.5 | 1.3 |
| f3c9484e: its own floor, the descriptor table, the warm-up | Default | 106,406 | 6.2 → 15.4 | 42 |
| | tmpfs | 133,811 | 4.2 → 7.2 | 2.5 |
| | No faults; the disk throttled after 15 s | 153,849 | 5.0 → 155 | 2.1 |
| | tmpfs, a floor of 1.0; T0 9 s | 162,136 | 5.8 → 15.0 | 67 |
| | Control | | 4.6 → 8.3 | 15 |
| 6c11ff1a | tmpfs, more tasks and credit | 151,345 | 8.5 → 16.4 | 120 |
| | tmpfs, nice 10 | 173,959 | 4.3 → 9.5 | 38 |
| | tmpfs, more tasks and credit, no yields | 182,257 | 5.1 → 8.9 | 19 |

Seventeen more runs were stopped by the script, because the host withheld over four processors: two of a0c40a8a (64 and 68 s withheld), all ten on a first machine for 0fb61675 (33 to 110 s), and the last five of 6c11ff1a (33 to 37 s).

### Full runs

`bin/quorate bench main-job --rows 3000000 --t0 16s --no-control --format json`, verified and with the cool-down of 60 s, in the order of the runs. T0 was given, not measured. d56e4c21 also has the other speed work of this period.

| Commit | Rows/s | Write p99 before → during, ms | Read p99 during, ms | Gaps: kill; cut-over, ms | Failed limits | Fsync of the slowest 1%, ms | Written, GiB | CPU, s | Withheld, s |
|---|---|---|---|---|---|---|---|---|---|
| 822ea185 | 108,372 | 5.8 → 221 | 9.5 | 69; 22 | Ratio, write window, write p99.9 | 32 | 35.3 | 3,284 | 57.5 |
| d56e4c21 | 170,891 | 4.9 → 15.8 | 5.1 | 89; 20 | Ratio 3.2 | 12.5 | 35.0 | 2,883 | 9.5 |
| 822ea185 | 172,088 | 5.2 → 13.8 | 6.3 | 62; 18 | Ratio 2.7 | 5.8 | 33.3 | 2,824 | 3.9 |
| d56e4c21 | 195,033 | 12.0 → 12.2 | 3.9 | 74; 14 | None in the report, but **a slower start** | 11.8 | 35.4 | 2,771 | 2.8 |
| 822ea185 | 117,188 | 5.7 → 169 | 3.3 | 74; 12 | Ratio, write window, write p99.9 | 56 | 35.4 | 2,979 | 2.6 |
| d56e4c21 | 130,546 | 3,079 → 5,646 | 4.9 | 96; 27 | Ratio, write window, write p99.9, cut-over gap | 161 | 35.9 | 2,826 | 1.8 |

**No run was valid, and all were correct.** The fourth report says `valid`, but its p99 before the migration is over twice that of 0.2.0, which the benchmark forbids and the report cannot check.
The slowest writes of every run waited mostly for the fsync, so this machine shows no gain in the p99, and the ranges of the rates overlap.
Both runs with a slow start belong to d56e4c21. Their cause was not traced; 822ea185 had one in the series below. Its three failover gaps are 12 to 22 ms longer than those of the preceding runs of 822ea185.

### Without the idle class

The same command on another machine, after that class was undone. All runs were verified and correct, and none was valid.

| Commit | Rows/s | Write p99 before → during, ms | Read p99 during, ms | Gaps: kill; cut-over, ms | Failed limits | CPU, s | Withheld, s |
|---|---|---|---|---|---|---|---|
| 822ea185 | 127,054 | 1,411 → 3,049 | 8,405 | 174; 37 | Void: the generator fell behind | 3,314 | 1,265 |
| 2ba809af | 169,532 | 24 → 32 | 44 | 85; 9 | Void: the generator fell behind | 2,655 | 499 |
| 822ea185 | 395,493 | 19 → 22 | 20 | No kill; 18 | Void: the cut-over preceded the kill | 2,665 | 320 |
| 2ba809af | 110,954 | 6.5 → 823 | 2,741 | 140; 17 | Ratio, both windows, both p99.9 | 2,957 | 188 |
| 822ea185 | 185,420 | 4.6 → 17.9 | 4.5 | 60; 14 | Ratio 3.9, write window | 2,662 | 1.0 |
| 2ba809af | 168,125 | 4.8 → 11.7 | 5.5 | 90; 15 | Ratio 2.4 | 2,723 | 1.6 |

Only the last pair had a quiet host. **Its failover gap is again longer than that of 0.3.0, so the idle class was not the cause.** With the three pairs above, that is 74 to 96 ms against 60 to 74, and was not traced.

### afa8fc26 against 0.3.0, and the rate of 0.2.0

The same command with `--cool-down 1s --no-verify`:

| Commit | Rows/s | Write p99 before → during, ms | Written, GiB | CPU, s | Withheld, s |
|---|---|---|---|---|---|
| afa8fc26 | 158,891 | 8.8 → 16.4 | 25.2 | 1,534 | 57.5 |
| 822ea185 | 185,844 | 45.4 → 19.1 | 24.2 | 1,360 | 7.0 |
| afa8fc26 | 197,218 | 9.2 → 13.8 | 24.1 | 1,264 | 0.8 |
| 822ea185 | 183,821 | 4.6 → 10.6 | 25.0 | 1,314 | 0.6 |

Two pairs show no regression in memory. In the quiet pair 0.3.0 is 7% slower with a lower p99. **They say nothing about a cold table after 140 s.** Two commits between them add compactions to a migration, and are the suspects there:
2f40ecae compacts scanned keyspaces as usual, and 1fbf4dd8 raises the rate faster while level 0 is behind.

By its source, 0.2.0 gave a build on 32 processors a budget of 2, and of 1 under overload; 0.3.0 has a floor of 0.6. A floor of 1.5 gave the later code [298,000 rows/s](write-tail.md#the-result-and-the-floor-of-builds), and 0.6 gave 180,000,
so the floor explains the 239,000 to 254,000 of 0.2.0. No run set both to the same value.

## Transactions of three writes

`bin/quorate bench load --rows 1000000 --writes-per-transaction 3 --seed 1 --format json`, verified, in the order of the runs, before and with the [early reply on hot rows](hot-row-transactions.md). 10,000 transactions a second are offered.

| Commit | Held | Transactions/s | p50; p99; p99.9, ms | Read p99, ms | CPU, s | Withheld, s |
|---|---|---|---|---|---|---|
| 822ea185 | No | 6,141 | A backlog | 1.9 | 1,233 | 23.9 |
| c95a4abf | **Yes** | 10,062 | 2.8; 17.2; 244 | 1.6 | 820 | 2.0 |
| 822ea185 | No | 7,652 | A backlog | 1.2 | 1,160 | 1.3 |
| c95a4abf | **Yes** | 10,061 | 2.9; 9.1; 174 | 1.7 | 1,031 | 26.0 |
| 822ea185 | No | 7,990 | A backlog | 1.6 | 1,156 | 1.4 |
| c95a4abf | **Yes** | 9,998 | 2.8; 8.0; 17 | 1.7 | 772 | 1.0 |

No run lost or repeated a write. Each measured 10 s, with one seed and no migration. The p99.9 of two runs would break the main job's limit of 100 ms.

## What went wrong

Omitting the warm-up run was meant to save time, since each run starts new processes. But the first run was the most disturbed one in
the first three series, and it always belongs to the older commit. That flatters the newer one: read the withheld time before comparing ranges.

The script that summarized the reports omitted the control of the third run of f2bab1fd, and the machine was gone before that was noticed.
