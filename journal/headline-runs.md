# The headline runs and the long copy of release 0.3.0

**Questions for separate machines.** What do five 8-core nodes with 2 GiB each and a disk of their own achieve on 32 million rows, which limits fail, and why?
Does the pacer's floor cost rate there without protecting anything? Does a copy of one hour finish through its faults, within its limits on progress, disk and memory?
One machine cannot answer them: its five nodes saturate one disk at a third of the load. The smallest cluster is the setting itself: five nodes, a machine for the writes and four for the reads.
The long copy occupies such a set for over an hour, so it gets a second one.

## Method

Virtual machines on hosts with other tenants, joined by user-space tunnels. A round trip takes about 2.7 ms. Each node runs in a memory control group of 2 GiB, page cache included.
Each client machine has a router. A script reads every thread's `schedstat` every 2 s. `bench main-job --supervised --router --readers r1,r2,r3,r4`, 32 million rows at peak load, unless stated.
A machine whose host withheld more than a core was replaced between runs, and the next host was often as busy later.

## What limited the nodes

**An 8-core node is saturated at 6.5 busy cores.** With up to eight threads waiting for a processor, 1.3 to 1.5 cores stayed idle on every node, spread evenly over the processors.
The idle periods are too short for the kernel to move a thread. So the roofline of [time-breakdown.md](time-breakdown.md), which counted that time as spare, was too high by about 1.4 cores.

| Cores during a migration with three replicas (`afa8fc26`) | Primary | A replica |
|---|---|---|
| Requests | 2.1 to 2.2 | 2.5 to 2.8 |
| Apply, replication and the log | 1.1 | 0.7 to 0.9 |
| The tunnel and interrupts | 0.85 | 1.05 |
| Flushes, merges and compactions | 0.2 | 0.2 to 0.3 |
| **The build** | **1.0 to 1.2** | **0.45 to 0.8** |

The lagging replica serves no reads, and built the whole table in 36 s, or 880,000 rows/s, on 1.4 cores. A busy node needs about twice that processor time.
**500,000 rows/s thus need 1.5 to 2 free cores on the slowest replica, which has 0.5 to 0.8.**

## Each change

| Change | Its own effect | Kept |
|---|---|---|
| Each reader uses its own router | All reads had gone through the first one, which completed 35,000 a second. That run (`76fbdddb`, about 165 s) measured the client. | Yes |
| Fewer event loops for the routers' connections | Cores of a replica's loops for 1,000 disk reads/s, side by side on different machines: 0.098 with six loops, 0.072 with three, 0.062 with two. | Four of eight, which a new primary needs for its backlog |
| A loop polls at most once in 1 ms (`94d83489`) | 15 to 20% less time in the loops, for 1.3 ms more at the median. Half of that tick, or one in the routers, gained about a tenth. | No |
| No thread placement | No difference in periods of 12 s | Unchanged |
| The worker's budget is four times the pacer's | In successive periods of 12 s, the worker got 0.3 to 0.7 cores at the floor and 0.8 to 1.5 without one. The write p99 was 48 and 54 ms. | Yes |
| The build in the node, at 1.5 processors | 0.85 to 1.0 cores; 54 ms, and a read p99 of 20 ms instead of 17 | No |
| Each task of the worker is confined to one processor in turn (`729e8974`) | No difference in alternating periods, with a script that did the same | No |
| Twelve tasks at once instead of six (`316595c2`) | The worker waited for 4 to 5 cores instead of 3, and still got 0.7. A restart repeats more. | No |
| Three carrier threads in a reader instead of five | 1.65 cores instead of 1.9; we had expected half | Yes |
| [Flushed files are merged once](migration-compactions.md) | Compactions fell from 1.0 to 1.7 cores late in a migration to 0.2 to 0.5. Not separated from the two changes above it that were kept. | Yes |

**Wrong guesses.** Both attempts to give the worker the idle time failed, because that time cannot be used. And [the floor did set the rate](worker-and-placement.md#with-the-closed-loop-pacer) in the first minute: the earlier test raised it while compactions took what it freed.

## Tuning runs

One run each, with faults (`--t0 80s`), not verified, with a cool-down of 30 s. None was valid.

| Commit | Rows/s | Write p99 before → during, ms | Worst 10 s: writes; reads, ms | Gaps: kill; cut-over, ms | Withheld, cores |
|---|---|---|---|---|---|
| `afa8fc26` | 194,656 | 27.6 → 31.4 | 47; 408 | 137; 25 | 1.3 to 2.2 of one replica |
| `1964ff25`, with the confinement half of the time | 233,222 | 30.9 → 600 | 712; failed | 139; 19 | About 3 of two readers, one of which never caught up, and up to 2 of the writer |
| `316595c2`, twelve tasks | 232,580 | 33.8 → 69 | 207; 1,765 | 177; 34 | 1.9 of one reader |

Two more loads, of 28 and 20 million rows, served the comparisons above and were stopped without a report.

## The release's runs

`b1cdec77` with its defaults, verified, with the cool-down of 60 s, on two sets of machines. **None was valid, and all rows and index entries were right in each.** The in-memory runs have 20 million rows and no memory limit.

| Run | T0, s | Rows/s | Write p99 before → during, ms | Worst 10 s: writes; reads, ms | Gaps: kill; cut-over, ms | Note |
|---|---|---|---|---|---|---|
| Cold, no faults | | 158,446 | 27 → 5,981 | 6,094; 386 | None; 51 | The replicas were ready at 119 to 145 s, the primary at 202. |
| **Cold** | 202 | **170,740** | 24 → 1,524 | 1,653; 5,679 | 136; 44 | The read window is that of a backlog before the migration. |
| **Cold** | 140 | **177,157** | 40 → 3,615 | 3,668; 485 | 179; 31 | The hosts withheld at most 0.3 cores. |
| **Cold,** second set | 140 | **159,615** | 555 → 1,603 | 1,661; 6,367 | 155; 14 | Apply lag p99 was 1,087 ms. |
| Its control | 140 | | 20 → 40 | 60; unanswered | 126 | A reader's host withheld 4.5 cores, so 89% of the reads completed. |
| In memory, no faults, second set | | 227,764 | 102 → 177 | 219; 24 | None; 25 | The replicas were ready at 42 to 49 s, the primary at 88. |
| In memory, second set | 88 | 323,732 | 47 → 184 | 207; 1,185 | 186; 81 | |
| In memory | 60 | 341,396 | 19 → 56 | 199; 53 | 109; 28 | |
| In memory | 60 | 513,034 | 38 → 52 | 67; 157 | None; 13 | **Void:** the cut-over preceded the primary's kill. |

The first T0 was measured with a slow primary. The later cold runs use 140 s, about the time of its replicas, which moves their faults earlier.

**Why the cold runs fail, and by how much**

1. **The limit of 25 ms is missed without a migration.** A write needs two round trips, a disk read and an fsync, and has a median of 8 to 14 ms. The control's write p99 was 40 ms, and its ratio 2.0.
2. **Two replicas cannot serve 50,000 cold reads/s.** That is their number after each later kill, until the killed node is warm. The reads' backlog lasts about 10 s.
3. **Compactions return after about 140 s,** when the merged files reach their bounds. In the run with 177,157 rows/s they then took 1.45 cores of the primary, and writes fell behind by up to 3.7 s until 18 s after the cut-over.
   The tuning run `afa8fc26` held every write within 141 ms, and the release's runs did not repeat that. The machines' speed varies, also with no time withheld; a regression between the two commits is not excluded.

**The third cause matters most for a real table,** whose migration lasts for hours and so has no benefit from the merged files. At peak load and an unthrottled rate, such a node probably needs more than these eight cores.
The next steps are a lower write amplification in the steady state, and cheaper reads: a replica spends about 130 µs on each.

The routers and the load generator also need five machines at half of their capacity. Of about 25 client machines used, at least seven had a host that withheld two cores or more during a run.
