# Asynchronous reads on the event loops

**Decision: each SQL event loop has one context of Linux AIO.** [cold-reads.md](cold-reads.md) has the comparison with `io_uring` and threads. This entry has what the prototype left open.

## Problem

The prototype had its own `epoll` loop, threw on any error, and never closed with reads in flight. The product runs inside Netty, shares a host with other nodes, and must survive a hung disk.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| How completions reach the loop | The eventfd is an `EpollIoHandle`, edge-triggered and never read, like Netty's own. One `io_getevents` collects the batch. | A thread that waits and wakes the loop: two wake-ups for one. |
| When to submit | In the `IoHandler` decorator, just before the loop polls. That covers the reads of sockets, tasks and completions. | A task for each batch would run before the later tasks of its iteration. |
| The result | A callback on the read's own buffer | A future with an array, which allocates 4 KiB for each miss. |
| A full device queue | `io_submit` waits, and with it the loop. The devices here take 256 requests, and a node now [uses at most half of them](disk-stalls.md). | `RWF_NOWAIT`; see below. |
| A hung disk | The callback fails after 1 s. The slot, its buffer and the descriptor stay reserved until the kernel reports the read. | `io_cancel` does nothing for files. Reusing the slot would let a late read overwrite another's bytes. |
| Closing | Pending reads fail at once, and another thread calls `io_destroy` before it frees the buffers. | `io_destroy` on the loop waits for the disk. |
| `fs.aio-max-nr`, 65,536 by default for the whole host | A loop takes 128 at its first read, and the workers share up to 16 contexts of 32. After a refusal the loop uses workers, and asks again a minute later. | Contexts from the start: 12 loops would exhaust the limit at 43 nodes, most of which never read. |
| Sector size | `statx` reports it from Linux 6.1 on, and also reveals file systems that accept `O_DIRECT` but use the page cache. Otherwise 4 KiB. | Trying 512 bytes first needs a read for each opened file. |
| Worker threads | A lone read is a `pread`. A batch borrows a context, and wakes once. | A context for each of hundreds of threads. |

Bounds of one loop: 128 reads in flight, 16,384 queued, 2 MiB of slot buffers and 3 MiB for longer blocks.

## `RWF_NOWAIT` failed

The first version (`5c32660e`) set the flag, and a refused read went to a worker. On one loaded machine, 655 of 514,135 reads were refused, so it looked harmless. Four retries
1 ms apart (`04cf54a7`) were added for those bursts. Then came the first run on five machines with 32 million rows and 2 GiB:

| Before the migration | Primary | Replicas | | | |
|---|---|---|---|---|---|
| Reads refused | 14% | 13% | 1% | 41% | 67% |
| Latency of the device, ms | 0.52 | 0.28 | 1.63 | 0.47 | 0.36 |
| Cores of the workers | 0.5 | 1.4 | 0.6 | 1.7 | 1.8 |

The queues were not full: about 7 reads were in flight, and the one node with 50 had the fewest refusals. That node's compactions also kept replacing its page cache. The likely cause is a
kernel or file system that refuses the flag for any cached range, so that each fallback caused further refusals. **That was not confirmed:** the development machine refuses only dirty
ranges. Retries cannot cure a lasting refusal, and without the flag the cause does not matter, so it is gone.

Another 0.1 to 0.7 reads a second fail with a short read or a closed file, as expected when a compaction removes their file. They are repeated through RocksDB.

## A cost: the exit takes longer

The kernel destroys a killed process's contexts before it closes its sockets, and waits for RCU to do so. From `SIGKILL` to the peer's end-of-file, a small process on a loaded machine took
1.7 ms without a context, 67 ms with one and 67 ms with twelve (medians of seven). That adds to the failover after the crash of a primary that has used its readers. [death-signal.md](death-signal.md) has the remedies.

## Wrong guesses

- **The fault injector would see the calls by itself.** The JDK's default lookup takes `syscall` from the C library, past `LD_PRELOAD`, so `SystemCall` asks `dlsym`.
  `disk-faults.c` now wraps `syscall`. A stalled read is accepted and submitted later by another thread, as a hung disk would behave.
- **`TableFileStall` needed a change.** It pauses flushes and compactions, and has never affected reads.
- **One AIO reader could serve every thread through one accessor.** A statement that suspends on a thread without a loop would wait forever, so the accessor returns null there.

## Not tested

AArch64, where only the blocking reader is used because the build has no native `epoll` transport, and a real seccomp profile.

## Rules and constants at commit 76fbdddb

Reads by primary key first try the row cache (`store.cache`). Apply writes every row through it before it publishes the
snapshot, so a hit is exact; an older snapshot falls back to RocksDB. A full cache admits a row only at its second miss, so scans
do not evict hot rows, and `node.memory` sizes it. Apply also maintains a Bloom filter for each unique
index that takes many inserts, which spares the primary most seeks. A replica keeps those of at least 500,000 keys for its promotion.

While a node is disk-bound, rows and short ranges are read by *lookups*, which never block. A lookup merges the keys of the unflushed writes
(`store.unflushed`), which apply then records, with a listing of the table files (`store.sst`), and reads each missing block asynchronously. A
background thread renews the listing. A failed or corrupt read is repeated through RocksDB on a worker thread, which alone marks damage.

A statement that needs a pending lookup is suspended, and then runs again with its snapshot and the results (`transaction.StatementReads`). The rows of a range or
an `IN` list are fetched together. A write reads without holding its lock, and uses the result only if nobody has written the key since. Scans of over 100 entries and
locking reads of a range move to a worker. A node is disk-bound from 10% slow reads on, until probes find the page cache sufficient again.

After a cut-over, a miss converts the row that is still cached in the old layout, unless its key has changed or been written, or the conversion has expressions. The build has already cached the new index and filter blocks. A restart reads the hot rows back.
