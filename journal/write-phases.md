# Where a write waits

## Problem

At 10 million rows the write p99 of the main job rose to seconds, and no figure of a node said why. Its one histogram of writes
covers only the time from the append to the acknowledgement.

## Options

| Option | Verdict |
|---|---|
| A histogram for each stage | The stages' percentiles do not add up, and do not say what the slowest writes waited for. |
| Flight recorder events | They need a recording and a tool, and cannot follow a write across three threads. |
| **One trace that moves with the write, and is always in exactly one phase** | The phases add up by construction. Grouping traces by their total, in four buckets for each doubling, gives the slowest 1% of any period from two cumulative readings. |

## Decisions

- **One statement in 32 is traced, on the primary only.** At peak load that is 940 a second, so the slowest 1% of 10 s are about 94 writes.
- **Disk reads are derived from the thread, not timed in the store.** The time in which an attempt does not run is `disk_read` if the thread
  read a block meanwhile (`getrusage`), and otherwise `queue`. That covers iterators and page faults, and needs no hook in the store. It also counts
  the wait for a processor after a read as `disk_read`.
- **A collection is subtracted from the phase that it interrupts.** The JVM reports pauses in whole milliseconds. A replica's collection appears as `replication`.
- **`fsync` and `replication` overlap in reality.** The trace charges `fsync` until the primary's own fsync or the commit, whichever is first. A replica's
  longer fsync is therefore `replication`; separating it would need a field in the protocol.
- **The trace starts when an event loop reads the request.** Time in the socket, and the client's wait for a free connection, show only as the difference to the client's
  latency. Under overload that difference is most of it.

## Cost

A traced write makes four system calls for each attempt, and reads the collectors' totals at about six transitions; the others test a few null references. That is an estimated
0.2 µs a write on average. It has not been measured; commit 4d8360ba has the script. The phases confirmed the cause of the [collapse](collapse-at-10-million-rows.md).
