# How soon the sockets of a killed node close

**Decision: a second process shares the node's address space, and frees it after the sockets have closed** (`AddressSpaceHolder`).

## Problem

Replicas detect a crash by a refused connection, or else by a timeout of at least 230 ms. Linux closes a killed process's files only after it has destroyed its
[AIO contexts](asynchronous-reads.md#a-cost-the-exit-takes-longer) and freed its memory. A cold primary on separate machines left a gap of 241 ms, against a target of 150.

Cached nodes on one machine then had gaps of either about 110 ms or 250 to 355 ms, which is that timeout. The last thread to exit frees the memory, and a thread in the idle class is the likeliest
to be last. That is our reading of the kernel, and was not traced; on six saturated cores, the replicas of a small killed node did fall back to the timeout.

## Measurements

From `SIGKILL` to the peer's end-of-file, in ms, on a **loaded machine**:

| Process | No context | Linux AIO | `io_uring` |
|---|---|---|---|
| Small | 2; 1; 1 | 81; 89; 85 | 2; 1; 1 |
| With 1,500 MiB in pages of 4 KiB | 270; 283; 295 | 391; 375; 314 | 260; 334; 340 |

| Five cold nodes under load, with AIO contexts and 1.3 to 1.4 GiB each, and huge pages enabled | |
|---|---|
| As shipped | 113; 142; 137; 158; 104 |
| With a child that holds the address space (`106d6a09`, `-Dquorate.memory.holder=true`) | 11; 16; 16; 4; 2 |

## Options

| Option | Verdict |
|---|---|
| `io_uring` where it is allowed | Not built. It removes the 80 ms but not the part that grows with the memory, and is a second reader for the disk faults of the tests to cover. |
| A child with `CLONE_VM` that waits for the end of a pipe | Removes both parts, for clients too. It runs three system calls through a chain of `makecontext`, so it needs no native library. |
| A thread with its own file table that exits last | Not built. Nothing that is cheap orders the exits of a killed process's threads. |
| Two such threads that each hold a connection to the peers | Not built. At least one closes at once, but it needs a new peer message, and clients would still wait. |

The child was rejected at first, because it appeared with the node's command line and its whole resident size. A monitor that sums a node's processes would have reported twice its budget.
Linux takes both from a process's main thread, so the holder now waits on a second thread and its main thread exits. The price is a process that `ps` calls defunct. It is not the node's child, because it outlives the node,
and because scripts take the only child for the build worker.

The separate connections were designed further, and dropped. A proxy that closes idle connections looks like a death to all replicas at once, so they would still have to wait out a heartbeat interval: 70 ms instead of 10.

`bench failover --variant kill` with 200,000 cached rows and 3,000 writes/s, on a loaded machine, had gaps of 98, 70 and 71 ms without the holder, and 48, 50 and 88 ms with it.
Every thread of the node must still be scheduled once before the sockets close.
