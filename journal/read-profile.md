# Where the time of a cold read goes

**Decision: remove the calls into the JVM and the cost of each run, and leave the rest to batching.** That gained 5 to 7% of a replica's SQL time, and 13% with [many runs](run-probes.md).
No single cause explains the 130 µs of [the headline runs](headline-runs.md), and the aim of twice the limit is missed.

## Method

Three nodes of 1 GiB and a router on one machine; 7 million rows, which a script kept out of the page cache; `bench load --router` with 6,000 writes/s, and 26,000 reads/s on 700 connections.
A read took 1.3 disk reads, against 1.76 in the headline runs. The two replicas ran different builds side by side. Times are from `schedstat`, and shares from async-profiler with kernel stacks.
**The machine was loaded,** with a load average of 50 to 200 on 32 processors. The same build took 75 to 120 µs a read, depending on that load, so only simultaneous figures compare.

## Profile

Release 0.3.0 at 90 µs a read, the mean of three profiles. The limits are estimates: 8.5 µs for a disk read in a batch ([cold-reads.md](cold-reads.md)), system calls shared by ten requests, and 0.2 µs for each dependent access to memory.

| Part | µs a read | Limit |
|---|---|---|
| `io_submit` and interrupts | 17.5 | 11 |
| `send`, `recv`, sleeping and waking | 13.5 | 3 |
| Row lookups: caches, filters and indexes | 12 | 4 |
| Checksum, decompression and search of the blocks read | 3.5 | 2 |
| Index seeks | 2.5 | 1 |
| Admission, snapshot, plan and decoding, in 1.7 attempts | 9 | 2 |
| Suspending and resuming: exceptions and futures | 3 | 0 |
| Lambdas and streams | 4.5 | 0 |
| Decoding the command, encoding the reply, the router's streams | 13.5 | 3 |
| TLS | 6 | 1 |
| Netty's loop and the rest | 5 | 1 |
| **Total** | **90** | **28** |

No Java method had 2% by itself. The largest ones are the first access to an object: a session's, a cache's bucket, or in the kernel an inode. A request allocates 14 KB.
**Most suspects were innocent.** Seeks use no RocksDB iterator, under one statement in 5,000 moves to a worker, checksums and LZ4 are 1%, and `ReadValidator` does not appear.

## Changes

With `PerMethodTrapLimit=0` ([restart-cost.md](restart-cost.md)), the optimizing compiler also omits each intrinsic that could trap. A capturing lambda is then allocated by a native call,
and `MemorySegment.copy` to or from an array makes one for the array's length. A replica with the default limits had 0.1% in such allocations instead of 3.5%. No option separates intrinsics from the pruning of branches.

| Change | Share before, % | After |
|---|---|---|
| Records, loops and direct calls replace the most frequent lambdas | 3.5; 3.7; 3.6 | 2.4; 2.6; 2.4 |
| Loops replace two streams | 1.9; 1.9; 1.7 | 0.6; 0.6; 0.6 |
| The caches copy between two segments | 0.5 | 0 |
| `O_NOATIME` | 0.8 | 0; the share of `io_submit` did not fall, so the miss on the inode may only have moved |

| All changes, leveled tree; µs a read | Release 0.3.0 | After |
|---|---|---|
| Three periods | 86.1; 92.4; 91.3 | 79.9; 87.6; 84.5 |
| With the replicas exchanged | 88.0; 94.2; 87.9 | 83.1; 87.5; 81.4 |

## Not kept or not built

| Idea | Result |
|---|---|
| A loop polls once in 0.5 or 1 ms | 96 and 87 µs against 95, in five alternating periods that ranged from 65 to 120 |
| A loop waits for all its disk reads, up to 0.5 or 1 ms | 109 and 97 µs in the same series |
| A better admission to the row cache | By calculation an ideal one makes 1.5 disk reads instead of 1.76, and needs more history than a run has. |
| Reading the row before the first attempt | At most 8%, and the snapshot would precede the checks that make it valid. |
