# A build in a worker process

This is a prototype and a design; the product does not have it. Commit `6f72a521` has the worker, `4e568e4b` the training of its
ahead-of-time cache, and `9ae3714f`, their parent, the script for the comparison.

## Problem

A migration at peak load raises write p99 to two or three times its earlier value, and the limit is 1.5. Only Linux's idle class takes processor time almost without
delaying requests, and a node's JVM cannot use it, because a preempted thread delays every safepoint ([background-scheduling.md](background-scheduling.md)). A probe
with unrelated builds in idle-class processes gave 490,000 to 580,000 rows/s for 10% more p99 on tmpfs, and 320,000 to 390,000 for 50 to 60% more on the shared disk. It had no
capture, ingests, catch-up or cold compiler. The question was whether a real build can be divided that way, and what is left of the gain.

## The prototype

The node plans, starts and records tasks as before. Between the start and the record, it sends the task to a child JVM through a pipe.

| Task | The worker reads | It returns |
|---|---|---|
| Scan: convert, sort, digest | The range's table files, its memtable entries and its recent deletions | Table files, sorted runs, digests, suspects |
| Load: merge, or copy an index | Sorted runs and the range's backlog, or table files as above | Table files |
| Read-back | Table files as above, and the first key after the range | A digest, suspects |

Both processes run the same task code: `TaskOutput` is the part of `TaskExecution` that needs no store. The response is the `TaskResult` that the manifest stores
anyway, so no format changed. The node keeps the tasks that need RocksDB's iterator: the sample that checks the direct reader, and ranges whose deletions are not known. It also
keeps rescans, the intermediate merges of very large tables, and any task that failed in the worker.

## Measurements

### Cost

`BuildBenchmark` with 1 million rows and 2,000 writes/s, at nice 10, confined to two vCPUs of a **loaded machine**. Each column is one run.

| | First build | Second build | First build, with the ahead-of-time cache |
|---|---|---|---|
| CPU of the worker's tasks, µs a row | 2.10 | 1.32 | 1.86 |
| CPU of the whole worker, µs a row | 4.72 | 1.78 | 4.12 |
| CPU in the node to prepare the requests, µs a row | 0.12 | 0.07 | 0.13 |
| Tasks in the worker; in the node | 116; 8 | 123; 8 | 119; 6 |
| Start: elapsed; CPU, ms | 1,665; 610 | | 1,616; 400 |
| Peak resident; anonymous memory, MiB | 94; 60 | 95; 62 | 101; 64 |

A new worker costs about 3 s of CPU more than a warm one, and the cache of 23 MiB saves a fifth of that: it holds classes and profiles, but no compiled code. That is
as much as the tasks of 2 million rows, so it matters at 3 million rows and not at 32 million. The requests had 0.4 to 15 bytes a row in all runs. Memory was measured only with tasks of 4 MiB.

### Under load

**Rate and write p99 at peak load have no usable measurement yet.** This command compares the process alone, the idle class, three unpaced tasks and the cache; at `9ae3714f` its variant is `node`.

```sh
mvn package -DskipTests && bin/train-build-worker
bin/compare-build-workers batch,idle,idle-3,idle-3-aot --no-faults --no-verify --warm-up 8s --cool-down 1s
```

It ran once, alternating, on a 32-core virtual machine whose host was overloaded: it withheld 206 to 1,170 s of processor time in each run. Every run is void, and `idle-3-aot` timed out.
The latencies therefore say nothing. The worker's memory was 119 to 157 MiB, more than for the small table above.

| Variant | Rows/s | Write p99 before → during, ms | Worker's CPU a row, µs |
|---|---|---|---|
| `node` | 157,907; 168,236; 200,056 | 40 → 635; 123 → 962; 10 → 256 | |
| `batch` | 150,602; 166,684; 131,670 | 57 → 351; 422 → 2,819; 11 → 163 | 4.4; 4.2; 4.2 |
| `idle` | 107,885; 78,407; 91,420 | 18 → 131; 126 → 1,749; 158 → 819 | 4.4; 5.2; 5.0 |
| `idle-3` | 112,777; 119,840; 97,286 | 32 → 372; 39 → 84; 24 → 125 | 4.9; 4.7; 4.9 |

## Faults

These ran on a loaded machine, with 600,000 rows, once each.

| Fault | Result |
|---|---|
| `bench main-job` with its faults and 3,000 writes/s, workers at nice 10; two of them killed during the scan | Those nodes each repeated two tasks and started another worker. All 614,372 rows and their index entries were verified on four nodes. |
| `SIGSTOP` of the worker | After the timeout of 30 s the node killed it and repeated two tasks; the build became ready. Nothing advanced meanwhile, because tasks are recorded in order. |
| `SIGKILL` of the node while its worker is stopped | **The worker outlived its node,** and ended only when it ran again and read the end of its pipe. |
| An idle-class worker on two vCPUs beside four busy loops | It got **21 ms of processor time in 10 s.** |
| `SIGKILL` of that worker | **It took 9.8 s to close its files.** A process needs a processor to die. |

The last three show that the prototype is wrong in two places. It waits for a killed worker before it repeats a task under the same file names, which can take seconds. And a restarted
node does not wait for the previous node's worker at all, which could then replace a file of the new attempt. The read-back would detect a wrong file, but at the price of the whole build.

## What the run at full size means

On five 8-core machines at peak load every node was short of processor time ([time-breakdown.md](time-breakdown.md)). Compactions starved, on the primary in the idle class.

**The idle class creates no processor time.** There an idle-class worker would get less than the 0.1 to 0.3 cores that the build had. 500,000 rows/s at 1.9 µs a row need one core
that is really free. Cheaper cache misses therefore come first, and the worker decides only whether requests notice the use of what is then left. The floor is the normal case
on a saturated node, not an exception. Compactions do not belong in the worker: requests eventually wait for them.

**"Replicas first" is refuted as a fixed order.** The primary was ready after 158 s and the best replica after 459 s; with a cached table it had been the other way round. That policy would have
withheld the only fast builder, and moved the writes to a saturated node. Every node should build with what it has to spare, which the idle class does without a policy. What remains useful is symmetric:

- The existing switchover to a ready replica covers a slow primary.
- For slow replicas, routers should move reads away from the two most advanced ones until those are ready, because the cut-over needs only a majority. This needs spare capacity on the other nodes, which that run did not have.

Build neither before a miss is cheap and that run has been repeated.

## Hazards and their answers

| Hazard | Design |
|---|---|
| Starvation | The worker never changes its class, which needs a privilege and would include its compiler and collector. The node compares the worker's CPU time (`/proc/PID/stat`) plus that of its own tasks with the floor, and covers a deficit by running tasks itself. Only CPU time is charged, never waiting. |
| One starved task blocks the ordered window | To cover a deficit, the node first **takes over the oldest open task**, from the same snapshot. The first result wins. Starvation, a stop and a hang are then one case, and need no timeout. An urgent build runs in the node. |
| Two attempts write at once | Each worker process writes only into a directory of its own, with a random name. The node renames accepted files into the build's directory and syncs that. It never waits for an exit, and deletes abandoned directories in the background. `TaskManifest.exportDirectory` must skip them. |
| A dead worker | Its tasks run in the node. Start the next after a growing delay, and only once the previous has exited, so that two never hold memory. After three failures the build stays in the node, with an event. |
| An orphan | The end of the pipe, and `PR_SET_PDEATHSIG`, which refers to the thread that started the process, so that thread must live as long as the node. With its own directory an orphan is harmless. |
| A damaged result | The node repeats a task that reports an error, so only its own read can quarantine a table file. After a digest mismatch, the next attempt runs without a worker. |
| Both sides of the verification in one process | Keep the sample of one range in 64 in the node, through RocksDB. |
| Pinned files and memtables | The prototype holds a memtable iterator for the whole task. That pins **every** table file and memtable of the keyspace, so a starved worker holds memory. Link the range's files into the worker's directory instead, and close the iterator at once. Links count as disk use, and the window bounds them. The snapshot stays open for a takeover, and the floor bounds its age. |
| Resumption | Unchanged: the worker has no state, and only the node writes the manifest. A restart deletes the workers' directories. |
| Memory | Reserve 128 MiB of the node's budget while a worker runs; its sort buffers leave the node's heap, but a takeover still needs one. Bound a request, and run a larger one in the node. Set the worker's `oom_score_adj` to 1000. End it 10 s after its last task. The small profile and small tables start none. |
| A starved worker holds a kernel lock | **Not measured.** It creates, renames and syncs files, so it could be preempted while it holds a directory's lock or a handle of ext4's journal, for which an fsync of the log may wait. Test this first, on a file system of its own. If it shows, the node creates the files and syncs them, and the worker only writes into allocated space. |
| Control groups | The idle class ranks threads within one group only. The worker stays in its node's group; with several groups on a host it competes with the other groups as its node does. |
| An upgrade replaces the jar | The worker announces its build, and the node refuses any but its own. The protocol thus needs no versions. |

## Recommended design

One idle-class worker for each node, started on demand, as an optional accelerator: the node can run any task itself at any time. Start without the ahead-of-time cache.
The gain in latency rests on the probe alone, so run the comparison above first.

**Protocol.** Frames with a length and a checksum on the worker's standard input and output. One thread of the node writes them, because a full pipe blocks.

| Direction | Message | Content |
|---|---|---|
| Worker | `Hello` | Its build, and the scheduling class that it has |
| Node | `OpenJob` | Job id, `ShadowPlan` with its conversion version, limits, file access |
| Node | `RunTask` | Job id, attempt id, `Task`, log index, linked files by level, sequence number, unflushed changes, runs, following key |
| Node | `Grant` | Bytes that the worker may read and write, and the size of one write. Without a grant it waits, which is also the pause. |
| Node | `CancelTask`, `CloseJob` | |
| Worker | `Usage` | Bytes used and wanted; sent when half a grant is left |
| Worker | `TaskDone`, `TaskFailed` | Attempt id, CPU time, and a `TaskResult` or an error |

Grants are credit, so a starved worker never holds a turn that the node's own I/O waits for.

**Three parts.** Agree first on `TaskRunner` (`CompletableFuture<TaskResult> runTask(TaskInput)`, cancellable) and `IoBudget` (`acquire(kind, byteCount)`).

| Part | Classes | Done when |
|---|---|---|
| 1. Tasks without a store | From the prototype: `TaskOutput`, `RangeInput`, `EncodedCursor`, `FlushedFiles.selectFiles`. New: `TaskInput`, and links in `BulkReader.pinRange`. `Backfill`, `PartLoader`, `ReadBack` and `RunMerger.combineRuns` become functions of it. The node's own runner uses the same input, so there is one path. Then checks, backups and dry runs. | `ShadowBuilderPropertyTest` passes with every task encoded and decoded, and with attempts that fail or run twice |
| 2. The process | `WorkerProcess`, `WorkerMain`, the messages, and an I/O-free `TaskDispatcher` (floor, takeover, restart delay) that `TaskScheduler.submitTask` calls. `JvmOptions`, `NodeMemory`, `SchedulingClass` instead of `chrt`, `TaskManifest`, metrics. | The dispatcher is simulated, and the fault tests kill, stop and starve the worker and kill its node |
| 3. The disk | The test for kernel locks. An `IoScheduler` that replaces `WritebackQueue` and issues the grants; `PacedFile`, `SstFile` and `SortedRun` draw on it; it sets RocksDB's rate limit and paces deletions. `Pacer` then limits bytes instead of workers. | Fsyncs and cold reads keep their latency, with no compaction deferred |
