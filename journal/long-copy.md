# Preparing the one-hour long copy

## Problem

The [long copy](separate-machines.md#the-long-copy) had never run for its hour, or on nodes whose table exceeds their memory. The benchmark also lacked parts of its definition.

## The benchmark

| Gap | Change |
|---|---|
| No change feed | Debezium's client follows a router's write address, and resumes by GTID set. It keeps one hash for each row, and each old image must match it, so a lost change is found even if a later one overwrites it. The sum of the hashes must equal the table's at the end. |
| "Memory is flat" was not checked | The 95th percentile of all nodes' resident memory in the last third, over that in the first, is at most 1.15. A node's own trend says little, because it restarts every ten minutes and its role changes. |
| The load deletes a sixth of the rows before the scan reaches them, so a constant rate ends the copy minutes early | The rate is corrected every two minutes, and the cut-over is postponed until the hour's end. |
| A failed command, a rollback or a failed verification lost the report | Each is a failed check, and the figures are logged before the verification. |
| A node that was killed at its memory limit still counted as healthy | It is restarted, and fails a check. |
| Outages began at fixed times, and could overlap a catch-up, which left no node to restart | Each begins when every node is healthy. The pause waits for them until minute 49. |
| 64 MiB of retention forced no snapshot in a small run, and ended a feed that was 6 s behind in a large one | The budget is a fifth of the absence's log. |

The last two rows changed the schedule after rehearsals had failed a step. No limit changed.

## The disk

Calculated for 24 GiB, from 264 bytes a row with a tenth for replaced versions, and 10.4 MB of log a second. The reserve is 1.5 GiB.

| Minute | Table, GiB | Files, GiB | Required log, GiB | Left, GiB |
|---|---|---|---|---|
| 15, the end of the first absence | 5.1 | 8.5 | 5.8 | 9.7 |
| 35, as a snapshot's source | 6.0 | 13.5 | 2 | 8.5 |
| 60 | 7.3 | 16.8, at the limit of 2.3 | 0.1 | 7.1 |

The binary log takes what exceeds four reserves, and yields first. A build pauses only at 1.5 reserves, with that log counted as free, and a receiver deletes its own tables before a snapshot.
No order of release had to change.

## The feed fell behind

In the first rehearsal on separate machines (8 million rows, 12 minutes, peak load) the feed stayed 17 s behind, and lost more with each fault. The stream's thread used a quarter of a core.
Peak load is about 25 MB/s of events. Three limits were near that, and all were raised together, so their shares are not known:

- A router's stream had a window of 256 KiB, with two busy event loops in its round trip. The binary log now has 1 MiB. More would delay the other replies on that connection during a catch-up.
- The node waited for one iteration of its event loop after each 64 KiB, and now after 120.
- The consumer took half a core of the load generator's machine, and read TLS byte by byte. It now reads whole events on a reader's machine.

## Catching up

In that rehearsal a replay applied 66,000 entries a second, and so gained 36,000: ten minutes of absence need eight more. Apply is the limit, and its profile is flat.

| Finding | Change |
|---|---|
| A node without clients still paced its compactions and its download, from a floor that every start resets | After 15 s out of service, compactions are unlimited and other work has at least 128 MiB/s. A mere restart stays paced, because the majority may need its fsyncs at once. |
| A build made one step on the apply thread for each write of 2 MiB, and used 0.15 to 0.3 cores | While the node catches up, apply waits 1 ms for the next step, for at most a quarter of the write's time. |
| A snapshot's receiver gained nothing in the merge phase and ended 9.8 points behind. Its repeated verification takes the same window and budgets. | That verification waits while the build is more than three seconds of its limit behind. |
| A new primary stayed at 15,000 to 25,000 writes/s for 140 s, with a saturated apply thread and small writes | By reading: once one reply waited for apply, all later ones did. [Early acknowledgement](early-acknowledgement.md) now resumes when apply is prompt again. |

## Rehearsals

Five 8-core machines with 2 GiB for each node, routers, peak load, 8 million rows and a schedule of 12 minutes, so a kill every 24 s. Each is one run. The first had other machines, and its readers were overloaded.
The later two were stopped early and not verified. Other changes lie between the first two, so no gain is that of one change.

| | 031eeba5 | 37b444ed | The same with no deferral of compactions |
|---|---|---|---|
| The feed's lag | 17 to 35 s, then lost | About 40 ms | About 40 ms |
| Catch-up after 120 s of absence | 100 s | 66 s | 52 s |
| Points behind when a snapshot's receiver serves | None; 9.8 | None; 2.3, because the pause began during its catch-up | Not reached |
| Write p99 of a second, median and 90th percentile: first 3 minutes; next 3 | | 31, 48; 41, 97 ms | 37, 60; 29, 44 ms |
| Files over the table: first 6 minutes; whole run | Not computed; 2.81 | 2.24; about 2.6 | 2.20; not reached |

A throttled build let eight files gather in level 0 and [gained no bytes](migration-compactions.md) by it. The slowest seconds of the second run coincided with compactions of 1.5 to 1.9 cores on the primary, so such a build now defers nothing.
The third run does not show that this lowers the peak of the files, and its latencies differ in both directions.

## The hour

One run of f2bab1fd: `bench long-copy --supervised --router --readers r1,r2,r3,r4`, on the machines of the last two rehearsals. **It finished, broke limits, and was void,** because the generator sent 6.2 ms late at p99.
The cut-over came after 3,646 s, after 31 kills, of which 11 hit the primary. The figures are from its report and its progress log.

| | Result | Limit |
|---|---|---|
| Write and read p99 of the median second | **59 ms;** 25 ms | 25 ms in every 10 s |
| Worst 10 s of writes; of reads | **86 s; 14.5 s** | 25 ms |
| Gap at the cut-over | **57 ms** | 25 ms |
| Gaps at the 11 failovers | 108 to 195 ms | |
| Lost writes, differences or bad reads: 27,180,118 rows on four nodes, and 112 million changes in the feed | None | None |
| Load completed; apply lag p99 | 100%; 258 ms | 99%; 1 s |
| Progress lost by a restart; by a snapshot | None; none | 1; 2 points |
| A node's files over the table | **2.98** after the first absence, and 2.7 after the last snapshot. Other nodes had 2.0 to 2.3 near the end. | 2.3 |
| Least free disk | 2.8 GiB | |
| Resident memory, 95th percentile of the first and last third | 1,690 and 1,841 MiB | 15% more |
| The feed's lag: median, highest | 47 ms, 1.1 s | |
| From the return after 10 minutes until the replica served | 3 minutes | |
| The same with a snapshot of about 11 GiB | 4.5 minutes | |

- **A long replay outruns the compactions.** Apply slows down only from 40 files in level 0, so the returning replica gathered 6 GiB of backlog with three cores of compactions, and needed 3 more minutes to clear it.
  Slowing the replay by the size of that backlog would trade time for space, and was not built.
- **The host of the writers' machine withheld 2 to 4 of its 8 cores** from minute 11 to at least 19. Writes fell to 19,000 a second while the primary had three idle cores, and their backlog lasted until minute 23. The first absence therefore missed fewer writes than at peak load.
- **Reads waited up to 14 s** after the return from the second absence and around the loss below. In the first case a quarter of them were late, which is one reader's share, and a reader's host had withheld two cores shortly before. The cause was not isolated.
- **The machine of one node was lost** at minute 37, while the erased node received its snapshot. The group continued. An empty machine replaced it by hand at minute 48, and installed a snapshot of 14 GiB.
  One restart failed for that reason. Nodes were not sampled in those 11 minutes, and the benchmark counted the replaced node as faulted until the end, so it is not verified.
