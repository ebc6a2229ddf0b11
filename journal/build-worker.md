# A build in a worker process

## Problem

A migration at peak load raises write p99 to three or four times its earlier value, and the limit is 1.5. Only Linux's idle class takes processor time almost without
delaying requests, and a node's JVM cannot use it, because a preempted thread delays every safepoint ([background-scheduling.md](background-scheduling.md)). A probe
with unrelated builds in idle-class processes gave 490,000 to 580,000 rows/s for 10% more p99 on tmpfs, and 320,000 to 390,000 for 50 to 60% more on the shared disk. It had no
capture, ingests, catch-up or cold compiler. The question was whether a real build can be divided that way, and what is left of the gain.

**It can be divided, but no run is valid yet.** On one machine with 3 million rows the worker halves the rate, and a burst at the start sets the p99 with or without it.

## Design

The node plans, starts and records tasks as before. In between, it sends each to one child JVM through a pipe, and can run any task itself at any time.

| Hazard | Answer |
|---|---|
| Starvation, a stop or a hang | `TaskDispatcher` keeps a floor of a tenth of the node's processors, from 0.2 to 1. A quarter of a second behind it, the node runs new tasks itself; a second behind, it takes over the worker's. The worker never changes its class, which would need a privilege. Waiting for the disk is no deficit. |
| Two attempts write at once | Each attempt has a directory that only the node creates, under a name that is never reused. The node renames accepted files into the build, and never waits for an exit. |
| A dead worker | Its tasks run in the node. The next starts after 1, 4, 16 s and so on, once the previous has exited. One that is blocked for 10 s is killed. |
| An orphan | The end of the pipe, and `PR_SET_PDEATHSIG`, which refers to the thread that started the process; so that thread also waits for its exit. |
| A damaged result | The node repeats a task that reports an error, so only its own read can quarantine a file. After an invalid attempt the build does without the worker. The sample through RocksDB stays in the node. |
| Memory | A twelfth of the budget, from 128 to 512 MiB, and `oom_score_adj` 1000. With a heap of 88 MiB it had 94 to 114 MiB of anonymous memory for the main job, and 143 for a replaced primary key. |
| The disk | The worker reports each MiB, and waits as long as the node's scheduler answers ([disk-scheduler.md](disk-scheduler.md)). The idle policy implies the idle I/O class, so its threads get a best-effort priority. |
| An upgrade replaces the jar | The worker announces the size and time of its jar, and the node refuses any but its own. The protocol thus needs no versions. |
| A starved worker holds a kernel lock | No delay was found on ext4 without a journal. **Not measured** with one. |

The pacer's budget does not limit the worker; only its pauses after a promotion and for the baselines do. Each of the orphan, starvation and page-cache tests failed with its protection removed.

Dropped from the first design: "the first result wins", because two live attempts need twice the bookkeeping to save one task; messages that open and close jobs, because a job's
definition is small enough to travel with each task; and a group event for failures, which would need a group version for what a log line and a counter say.

The prototype is `6f72a521`. It waited for a killed worker, which took 9.8 s to die beside four busy loops, and its stopped worker outlived a killed node.

## The floor: two wrong guesses

| Rule | Evidence |
|---|---|
| Count all CPU time of the worker process | `build-starves-when-disk-bound` (loaded machine, one run each): 28,000 rows/s, and 45,000 to 61,000 once **only accepted tasks** count. The compiler and cancelled tasks had used up the floor. |
| Take over the oldest task, since the ordered window waits for it | That is also the most advanced one. On five 8-core machines the node repeated 4 to 8 tasks a second, and the worker completed 1 to 5. |

In the simulation, with a floor of 0.8 processors and a worker that gets 0.5, the node needs 0.73 if it takes the oldest task, 0.49 for the newest, and 0.25 to 0.35 if it **first takes
tasks that it has not sent**. The window then adds no more, so a stuck oldest task becomes the newest. With that rule the same case gave 41,000 to 51,000 rows/s, again on a loaded machine; it has not been timed on a quiet one.

A third mistake: only processor time repaid the deficit, and a short task in the node uses less of that than it waits. After a worker had needed 3 s to start, `BuildWorkerIT`'s build at 200 rows/s
sent it no task that it could complete for two minutes. A quarter of a second without tasks now clears the deficit. Crediting every gap between tasks broke the floor of a starved worker.

## The main job on one machine

32 vCPUs, 3 million rows, peak load, no faults unless stated, not verified. The prototype ran alternately (`9ae3714f`, `4e568e4b`); a third round on an overloaded host was void, but for three tasks: 196,000 rows/s, 5.5 → 12.3 ms.

| Prototype | Rows/s | Write p99 before → during, ms |
|---|---|---|
| In the node | 431,000; 418,000 | 6.5 → 20.8; 5.5 → 16.7 |
| Idle class, paced | 184,000; 211,000 | 6.0 → 13.7; 5.1 → 23.0 |
| Idle class, three tasks | 207,000; 240,000 | 6.8 → 11.6; 5.4 → 13.3 |

The product, with eight tasks. **Each row is one run,** and only those with little time withheld by the host say much. `bin/compare-builds` and the switches are in `fbcefa69`, `7e37b7c9`, `ab01547a` and `3e0a474e`.
"Deferred" lets apply collect entries during a build as it otherwise does; "rehearsed" rewrites the table once beforehand.

| Variant | Rows/s | Write p99, ms | Worst quarter second of the first second, ms | Withheld, s |
|---|---|---|---|---|
| In the node, deferred | 421,000 | 6.8 → 29.1 | 25 | 0 |
| Worker | 147,000 | 12.3 → 41.3, void | 82 | 84 |
| Deferred | 204,000 | 6.0 → 47.4 | 66 | 25 |
| Deferred, on tmpfs | 315,000 | 4.8 → 17.7 | 42 | 0 |
| Deferred, 16 tasks | 218,000 | 10.3 → 71.2, void | 102 | 46 |
| The same with faults, and no pause after the promotion | 208,000 | 6.7 → 40.1 | 72 | 1 |
| Deferred, worker started with the node | 215,000 | 9.1 → 30.4 | 45 | 42 |
| Deferred, nodes without uncommon traps | 167,000 | 14.7 → 24.6 | 37 | 67 |
| Both | 194,000 | 15.0 → 30.8 | 48 | 78 |
| Both, with faults and no pause | 166,000 | 8.3 → 18.1 | 41 | 3 |
| Deferred, rehearsed | 267,000 | 9.8 → 23.8 | 51 | 9 |
| Rehearsed | 361,000 | 6.4 → 26.0 | 48 | 1 |

- **An idle-class thread gets about a fifth of a vCPU,** although a third of the machine is idle: the tasks ran for 3 to 4.7 vCPUs and waited for 14 to 17 in run queues. The rate thus follows the
  number of runnable threads. A worker of 128 MiB ran two tasks, by their worst case; it now admits them by the measured size of their buffers. Not timed by itself.
- **A burst of 0.5 to 0.75 s at the start sets the p99,** and a shorter one at the cut-over. 1% of this migration is about 0.1 s. In between, the quarter seconds have 5 to 15 ms, against 3 to 7 before.
- The start discards 15 to 30 compiled methods of a node, among them apply's and the commit's, and the cut-over about 30. That was the first guess for the burst, and the worker's start the second. It survived
  the removal of each, and the rehearsal. It also delays reads, and exceeds what the nodes trace. At a sixth of the load, the generator discards almost no code then, and the nodes have no long safepoint.
  It has [several causes](migration-bursts.md).
- Deferring apply saved at most 0.3 of its 2.2 vCPUs, and showed no gain in latency, so it was not adopted.

## A cold compiler

1.5 million rows, four tasks, no load, on a loaded machine; one run each.

| Worker's options | CPU of the first build, s | Of the second |
|---|---|---|
| As shipped | 7.8 | 2.6 |
| Only C1 | 5.4 | 4.2 |
| Only C2 | 7.4 | |
| No uncommon traps or type profiles | 7.8 | 2.9 |
| An ahead-of-time cache of 23 MiB | 6.4 | 2.7 |

A new worker costs 5 s, of which 3 s are tasks in profiling code. The cache holds no compiled code, and saves a quarter of that for a training run at each installation. A resident, trained worker would save
it all, but not for a restarted node. The cost equals 3 million rows and vanishes in the tables that need a worker, so neither is built.

## Separate machines

32 million rows, five 8-core machines, 2 GiB a node, peak load, no faults, one run of `297387df`: 202 s, or 158,000 rows/s, not valid. Release 0.2.0 did not finish 26 million ([time-breakdown.md](time-breakdown.md)),
but cheaper reads and the disk scheduler changed too. The worker's two tasks got 0.1 to 0.25 cores and waited for 1.3, while 1 to 1.6 were idle; the node's got 0.3 to 0.45. That led to the changes of the floor and the task count above.

**The idle class creates no processor time.** 500,000 rows/s need one core that is really free. Pinning a thread to each processor was not tried: a task would be stuck behind any compaction there.

**"Replicas first" is refuted as a fixed order.** With 0.2.0 the primary was ready after 158 s and the best replica after 459 s; with a cached table it had been the other way round. Every node should build with what it
has to spare, which the idle class does without a policy.

## Why it is the default

**Later, the pacer came to limit the worker, and its threshold rose to 4 GiB ([build-pacing.md](build-pacing.md)).** The earlier reasoning follows.

It has not won the main job on one machine: the rate is half, and the ratio was better only in the prototype's runs. It stays on because validity comes before rate, and a build in the node met the ratio at no speed
([background-scheduling.md](background-scheduling.md#how-strictly-to-pace)). Decide again with alternating runs on separate machines, with `-Dquorate.worker.min.table.mib=999999` for the node.

## Rules and constants at commit 76fbdddb

- **A worker process runs the tasks** of a table of 4 GiB or more, in Linux's idle class (`migration.worker`). The node's JVM cannot use that class, because a
  preempted thread delays its safepoints. The node keeps capture, ingestion, the RocksDB sample and every decision, and can run any task itself. It
  does so for an urgent build, after a failure, and whenever the worker delivers less than a tenth of the node's processors, at most 0.6 (`TaskDispatcher`).
- **The scan begins** after the build's first flush if it has a worker or is under load, because until then only RocksDB's iterators can read the table. Under load each node also waits for a random time of up to 1.2 s.

- Leave it in the node's control group, because the idle class ranks threads only within one group.
- The node kills it while the two exceed 110% of the budget with the smallest row cache. The kernel kills it first when memory is short. Under systemd that needs `OOMPolicy=continue`, which the unit has.
- `-Dquorate.worker.min.table.mib=N` in `QUORATE_JAVA_OPTIONS` changes the threshold. The small profile has no worker.
