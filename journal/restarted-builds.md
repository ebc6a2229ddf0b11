# What a restarted node waits for before its build continues

## Problem

After the main job's faults only two nodes have never restarted, so a restarted one decides the time. A log line every 500 ms showed what it does.
One run with 6 million rows and 20,000 writes/s, on a **loaded machine**:

| Step, in seconds | The replica | The former primary |
|---|---|---|
| From the JVM's first log line until the build is open | 0.7 | 0.8 |
| Waiting until replay reaches the last recorded task (57,000 and 48,000 entries) | 0.7 | 0.9 |
| Draining the delta that replay has just filled | 0.4 | 0.7 |
| Starting the worker, which only the first task does | 0.8 | 0.5 |
| Until tasks end at about the former rate | 1.5 | 0.8 |

It repeats almost no work: it had lost only its open tasks. But these steps ran one after another, and the second and third grow with the unflushed writes, of which there can be 10 s of apply's time.

## Options

| Option | Verdict |
|---|---|
| Flush more often during a build | Shortens the replay, but every flush adds files to level 0 of all keyspaces, and [those compactions](build-tasks.md#following-live-writes) are the dearest. Not built. |
| Start the worker with the node | Hides 0.8 s and nothing else |
| **Continue during the replay** | Removes the second and third step, and so overlaps the others with the replay |

The recorded files are ahead of the source until replay has passed them. That matters only to whatever *reads* the shadow table: replay repeats every write since the flush, so the last write to each key is right,
whether it goes through the delta or not. The build therefore switches its recorded ranges to direct writes at once, and goes on scanning and merging at whatever index apply has reached.
Each result enters the digests when replay reaches its index (`ResultMerger`). Read-backs and the checks of suspects wait for the last one, and at most 512 new results wait with them.

**The exception** is a primary key that changes its type but cannot collide. `OverwriteDetector` then reads the shadow table at each insert, and would take the row of a replayed insert for another one. Such a build waits as before.

## Result

The first task now starts when the build opens, which was 1.1 and 1.6 s later above. In a run on a far more loaded machine, the former primary recorded 20 tasks during a replay of 4 s, and all
4,058,607 rows were verified on four nodes. **The effect on the main job's time is not measured.**

## Wrong guesses

- The first version started the conflict monitor with the tasks. It could have screened suspects on a table that was at no single index, and would have spun on a long queue. Reading the code found that.
- Neither the random test with a slow replay nor the first test for the exception failed without the exception. The latter wrote before the build's first flush, so that nothing was replayed.

## What remains

A restarted node has no baseline for its own read latency, so its pacer uses the minimum limit of 5 ms until the next pause for a baseline, one to three minutes later.
Where the normal latency is higher, that holds tasks in the node at the floor; tasks in the worker are not paced. This is from the code, and was not seen in a run.
