# Processor sets and priorities for request threads

**Decision: no thread has an affinity, and the commit path has no raised priority.**

## Problem

On separate machines, runnable event loops and apply [wait behind each other](disk-stalls.md#open-the-usual-tail-is-mostly-a-wait-for-a-processor) while other processors idle. These kernels boot with `sched_vcpu_pack=15`,
which by its name prefers running virtual processors to halted ones; we have not seen its source.

## Options

The prototype (`d8f94ba0`, `46084d95`) reads its mode from a file every 100 ms, so that all modes alternate within one run. A thread is busy from 10% of a processor on.

| Mode | |
|---|---|
| `sets` | The busy loops, apply and replication partition all processors |
| `loops` | The same, with one set for apply and replication |
| `single` | One processor for each |
| `exclusive` | The same, and compactions, compilers and the log writer use the others |
| `gc` | Each of the collector's four workers has a quarter of the processors |
| `urgent` | Nice -10 and a slice of 100 µs for replication, the log writer and the collector |

Medians of the write p99 of quarter seconds, in ms:

| Setting | None | `sets` | `loops` | `single` | `exclusive` | `gc` | `urgent` |
|---|---|---|---|---|---|---|---|
| Separate machines, cold, four periods of 5 s each. The writer's host withheld a quarter of its time. | 38.2 | 29.1 | 29.3 | 59.2 | 25.7 | | |
| One quiet machine with eight processors for the primary alone; cold writes; six periods of 1.5 s each | 7.4 | 6.7 | 6.6 | | 6.3 | 6.5 with `urgent` | |
| The main job on that machine's tmpfs, during the migration; three periods each | 6.7 | | 6.8 with `gc` and `urgent` | | | 6.8 | 5.6 |

The means of the second row are 6.9 to 7.5 ms in every mode. In the third, `urgent` shortened a collection from 7.4 to 4.5 ms, but raised the mean p99 from 7.5 to 8.2 ms.

## Why not

The quiet gain is a tenth of the median, and less of the mean; the larger one comes from a disturbed run. An affinity also has costs that a default must not have. A confined thread cannot leave a processor that the host withholds,
as `single` shows. New threads inherit the set, and the JVM may derive `availableProcessors` from the calling thread's. And nodes that share a machine would have to agree on their processors.
