# How soon the sockets of a killed node close

**Decision: nothing changed.** A child process that shares the address space removes the delay, but doubles the memory that `ps` shows.

## Problem

Replicas detect a crash by a refused connection, or else by a timeout of at least 230 ms. Linux closes a killed process's files only after it has destroyed its
[AIO contexts](asynchronous-reads.md#a-cost-the-exit-takes-longer) and freed its memory. A cold primary on separate machines left a gap of 241 ms, against a target of 150.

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

The child appears with the node's command line and its whole resident size. Any monitor that sums a node's processes would report twice its budget, as our benchmark would,
and a script that finds a node by its command line would find two. That is too high a price for a tenth of a second, while the
[backlog after a failover](failover-tail.md#a-cold-table) lasts for seconds. Reconsider it when the gap is what remains.
