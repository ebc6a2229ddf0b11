# Statements that wait for the disk on their event loop

**Decision: a statement that misses the caches starts its reads, abandons its attempt, and runs again when they complete.** It keeps its snapshot, the
results and its generated ids. It holds no thread meanwhile, and no lock on the key that it reads.

## Problem

While the store was disk-bound, every statement moved to a worker thread and blocked in one `pread` after another. That cost about 140 µs of CPU a miss, and five
8-core machines did not hold the peak load ([cold-reads.md](cold-reads.md)). The store now has lookups that never block, but the executor is a call stack.

## How a statement continues

| Option | Verdict |
|---|---|
| Callbacks or a state machine for each operator | Not built. Every operator, joins included, would exist in two forms. |
| A virtual thread for each statement | Not built. JDK 25 has no public way to schedule it on its event loop, so each miss would again wake another thread. |
| **Run it again, with the results** | `Suspension` already restarts statements that wait for a hold, and effects that cannot be undone already move to a worker first. |

A point read takes two attempts. A range takes three: one starts the seek, one starts the lookups of all its rows, and one returns them. The keys of an `IN` list are fetched together.

Each attempt passes every check again, so P3, holds, epochs and imports need no new rule. What an attempt takes over from the last one is therefore all that can be wrong:

| Kept | Used only if |
|---|---|
| The snapshot | The catalog is the same object, and the statement has not opened a table for locking, since a snapshot that follows a lock must not be older |
| A row or a range | It was read from the view that the attempt uses |
| The value of a locked key | Nobody has read or written that key's lock object since (below) |
| `AUTO_INCREMENT` values | The counter, the layout and the number of values are the same, and the statement has waited for nothing but reads or a worker |

The first plan was to keep the whole transaction open. A cut-over would then have had to wait for every pending read, or abort its statement, and a switchover would have failed queries.

## A write reads without its lock

The design asked the store whether a key was written since the read. The row cache can tell that for rows, with false positives, but nothing can for the prefix of a unique key.
The lock table already has the answer: a `KeyLock` that is still in the table has the newest value of its key once anybody has read or written it. So a write acquires
the lock, starts the read, *pins* the object and releases the lock. If the next attempt finds the object without a value, its read is exact. Otherwise it uses that value.

## What still moves to a worker

- Scans of more than 100 entries, locking reads of a range, and the probes that choose between two indexes.
- A statement after 16 waits, or with more than 1 MiB of results, or whose memory account cannot grow at once.
- A statement that waits again without having used its last read. `INSERT ... VALUES (UUID())` has a new key in each attempt, and would otherwise waste 16 reads.
- Any lookup that fails or times out. Only RocksDB's read reports damage.

`KILL`, a disconnect and `max_execution_time` end the wait without the read.

## Choosing the path

`DiskReadDetector` times one read in 16 while statements use the page cache. It now switches at 10% slow reads instead of 30%, because the other path has become cheap
and a blocked loop delays all its connections. Direct reads say nothing about the page cache, so the way back needs another signal:

- **Comparing the size of the files with the memory** was rejected. It is wrong in a container without a limit, beside other programs, and under `bench --cold`.
- **Probes** were chosen. At most 50 times a second, a background thread repeats a miss through RocksDB. Below 2% slow probes, statements return to the page cache, which takes 4 to 10 s.
  Probes fill that cache only slowly, so after a reboot a table that would fit stays on direct reads until compactions have rewritten it or the row cache holds it.

## Tests, and what they found

`-Dquorate.suspendReads=true` runs the SQL tests with a reader that suspends every lookup. Of 802 tests, two failed at first, and a third later:

- A recorded MySQL script got error 1467. A reservation that ends at the maximum of its column was not recognized as the one that the next attempt asks for. Reservations now store the requested count.
- One test has an event loop of its own, which the test reader did not know.
- `TableLockTest.grantsGlobalLockOnceSubmittedWritesAreApplied` assumed that `DELETE FROM t` has submitted its entry when its first attempt returns, but it moves to a worker in that mode. The test now waits for the submission, and keeps its assertions.

`DiskReadDetectorTest` changed with the thresholds, and now checks both directions with their own signals. `WorkerSlotsTest` calls the renamed method.

## Results

Counts from a group of five processes with 2 million rows, `--cold --node-memory 1GiB`, 3,000 writes/s and 6,000 reads/s. Every answer and the final tables were right.
About 0.6 of the writes and 0.8 of the reads waited for a read, and of 200,000 waits in 32 s, about 115 statements moved to a worker.
At full size, 10 to 50% did at first, all because the kernel refused a read while the device's queue was full ([asynchronous-reads.md](asynchronous-reads.md)).

One profile of the event loops at twice that load, on a loaded machine, as shares of their CPU time:

| | Primary | Replica |
|---|---|---|
| Kernel: sending replies; sleeping and waking; submitting reads | 13; 14; 10% | 15; 14; 12% |
| Starting lookups and scans | 7% | 12% |
| Throwing `Suspension`, in the JVM's runtime | 1.8% | 2.1% |
| Classifying a resumed statement, only to see whether it may be cancelled; now skipped | Not seen | 1.9% |
| Estimating the size of a write | 5.7% | |

**The guess that the second attempt would be the main cost was wrong:** with its plan and admission it is about 6% of a replica's loops. The estimate shared one meter for each table, which overlapping
writes rebuilt, during a build with a row converter. Each thread now has its own.

A cached statement creates none of this state. At 5,000 writes/s and 10,000 reads/s on a cached table, the primary used 1.33, 1.03 and 1.25 cores in release 0.2.0, and 1.00, 1.37 and 1.08 with all changes
up to `400590fd`, in alternating runs. The machine was loaded and the figures follow that load, so they exclude only a large regression.
