# Processor sets and priorities for request threads

**Decision: a node that is alone on its host uses the mode `loops` (`ThreadPlacement`). The commit path has no raised priority.**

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
| The same with 16 million rows and a router for the writes. The readers' hosts withheld a third. | 34.7 | | 24.3 | | 27.8 | 27.2 with `urgent` | |
| One quiet machine with eight processors for the primary alone; cold writes; six periods of 1.5 s each | 7.4 | 6.7 | 6.6 | | 6.3 | 6.5 with `urgent` | |
| The main job on that machine's tmpfs, during the migration; three periods each | 6.7 | | 6.8 with `gc` and `urgent` | | | 6.8 | 5.6 |

`exclusive` with `gc` and `urgent` had 24.0 ms in the second row. The means of the third are 6.9 to 7.5 ms in every mode. In the fourth, `urgent` shortened a collection from 7.4 to 4.5 ms, but raised the mean p99 from 7.5 to 8.2 ms.

## The choice

After the first run on separate machines we decided against any affinity: its client was disturbed, and the quiet gain was a tenth of the median. The second run repeated the gain, and `loops` is the only mode that was near the best in both.
It also leaves each thread the most processors. **The target of 15 ms is still missed.** The modes always alternated in one order.

- A confined thread cannot leave a processor that the host withholds, which may explain `single`. So no thread is confined while less than 12% of the time is spare, or under a CPU quota. The prototype had no such condition, and the product was not timed.
- Nodes that share a host would have to agree on their processors, and gained nothing in the fourth row. They are not confined.
- New threads and the build worker inherit a set, and are released from it.
