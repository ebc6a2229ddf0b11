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
| A full device queue | `RWF_NOWAIT`, and the statement repeats the read on a worker. A file system that refuses the flag is asked again without it. | Blocking in `io_submit` stops every connection of the loop. |
| A hung disk | The callback fails after 1 s. The slot, its buffer and the descriptor stay reserved until the kernel reports the read. | `io_cancel` does nothing for files. Reusing the slot would let a late read overwrite another's bytes. |
| Closing | Pending reads fail at once, and another thread calls `io_destroy` before it frees the buffers. | `io_destroy` on the loop waits for the disk. |
| `fs.aio-max-nr`, 65,536 by default for the whole host | A loop takes 128 at its first read, and the workers share up to 16 contexts of 32. After a refusal the loop uses workers, and asks again a minute later. | Contexts from the start: 12 loops would exhaust the limit at 43 nodes, most of which never read. |
| Sector size | `statx` reports it from Linux 6.1 on, and also reveals file systems that accept `O_DIRECT` but use the page cache. Otherwise 4 KiB. | Trying 512 bytes first needs a read for each opened file. |
| Worker threads | A lone read is a `pread`. A batch borrows a context, and wakes once. | A context for each of hundreds of threads. |

Bounds of one loop: 128 reads in flight, 4,096 queued, 2 MiB of slot buffers and 3 MiB for longer blocks.

## Observed

One node on a loaded machine whose disk others used too, at 15,000 writes/s on 2 million evicted rows: 514,135 reads of 4,483 bytes on average, in 352,007 submissions. 655 of them met a full
device queue and 9 ended in an error or a short read, probably of obsolete files that were being truncated. All of those were repeated through RocksDB.

## Wrong guesses

- **The fault injector would see the calls by itself.** The JDK's default lookup takes `syscall` from the C library, past `LD_PRELOAD`, so `SystemCall` asks `dlsym`.
  `disk-faults.c` now wraps `syscall`. A stalled read is accepted and submitted later by another thread, as a hung disk would behave.
- **`TableFileStall` needed a change.** It pauses flushes and compactions, and has never affected reads.
- **One AIO reader could serve every thread through one accessor.** A statement that suspends on a thread without a loop would wait forever, so the accessor returns null there.

## Not tested

AArch64, where only the blocking reader is used because the build has no native `epoll` transport; a file system that refuses `RWF_NOWAIT`; and a real seccomp profile.
