# Fleet runs

## Cheap trials first

| Trial | Result | Consequence |
|---|---|---|
| `local up --groups 120` on 18 cores | Writable after 118 s. 37 GiB in total; a node has 129 MiB resident and 57 MiB proportional set size. The idle nodes used 15.6 cores just after the start. | Memory is not the limit of a local fleet; CPU is. |
| 4 groups of 3 million rows on five 4-core hosts, one client host | Loading took 255 s and the final check 290 s. A small node grew to 500 MiB. | One client host for every two groups, and ten nodes on 8 cores. |
| One group at the peak rate from a 4-core client | The client saturated at 12,000 writes/s. | Own 8-core hosts for the two peak groups and their clients. |

## First run of 120 groups

One run of commit 8351a53. The hosts were virtual machines whose network is a user-space tunnel with round trips of 2 ms
or more; their processors differ by up to a factor of two. 118 groups had the small profile on 60 hosts of 8 cores, and
the two peak groups had the standard profile on ten more. Each group had 3 million rows.

`quorate bench fleet` offered 30,000 writes/s and 50,000 reads/s to each peak group, and 1/(10 k) of that to the k-th
other group: 76,000 writes/s and 127,000 reads/s in total. The rollout was the main job's statement with
`--max-concurrent-groups 80`. A random node got SIGKILL every 2 s (90 in all) and was started again after 1 s. One of
two coordinators was killed at 37 s. One zone, with 200 nodes and 40 primaries, was cut off silently from 63 s to 123 s.

- The rollout completed in 143 s with no operator step. A group took 24 to 126 s, median 62 s.
- The checker passed for all 120 groups, on all 600 nodes.
- 39 of the 40 groups that lost their primary with the zone acknowledged writes again after 0.55 to 1.27 s. The other took
  5.2 s: the restart schedule had killed a third node 0.4 s earlier, so it had no majority until that node was back.
  Eleven later kills of a third node stopped a group for 3.0 to 9.2 s, the time of a restart on a saturated host.
- During the rollout the peak groups served 25,000 and 28,000 writes/s, and 38,000 and 46,000 reads/s. They did not hold
  the offered rate, before the rollout either. The other groups completed 99.99% of their writes.

The run showed three defects, none of which gave a wrong answer:

- Five backfills failed their first attempt with "the file ends before offset", reading a table file directly while the
  store was compacting. All succeeded at the second attempt. Commit d91bd23 has the fix; the run was not repeated.
- 43 primaries were replaced after 450 ms of silence while the tables were being loaded and no fault was injected, and 81
  in the 200-group run. Every host was loading ten or more small nodes at once. [small-profile.md](small-profile.md)
  has the cause.
- The rollout's ETA jumped to 32 minutes, because it took the largest estimate of any group. It now uses the median.

## Scaling at the first run

One run each on the same hosts, with the small profile, 100,000 rows and 100 writes/s and 100 reads/s in each group. All
groups migrated at once. Then the primary of every tenth group was killed three times. The checker passed for every group.

| Groups | Nodes on each 8-core host | Migration of a group, median / worst | Write gap at a kill, median / worst | Coordinator cores, before / during the rollout | Coordinator memory |
|---|---|---|---|---|---|
| 1 | 1 | 2.0 s | 141 / 212 ms | 0.03 / 0.02 | 126 MiB |
| 20 | 10 | 6.3 / 15.8 s | 211 / 230 ms | 0.07 / 0.17 | 147 MiB |
| 120 | 10 | 8.4 / 12.9 s | 216 / 329 ms | 0.15 / 0.29 | 305 MiB |
| 200 | 17 | 12.9 / 20.2 s | 308 / 717 ms | 0.25 / 0.35 | 469 MiB |

Migration time and failover gap follow the number of nodes on a host more than the number of groups: 20 and 120 groups
at the same density differ little.

## Second run

docs/performance.md has its figures. Two rehearsals came first:

- **One group at peak load** completed 84% of its writes and 75% of its reads with the default 600 write and 100 read
  connections, which allow only 20 and 2 ms for each request. With 800 and 400 it completed all of them, at a write p99 of 35 ms.
  That second run was also on warm nodes and a smaller table.
- **Twelve groups with all faults** completed the rollout, but the final check finished for one group only. 192 scans to one
  client congested the tunnel, and nodes closed connections that accepted nothing for 60 s. The clients then got a TCP receive
  buffer of at most 256 KiB and four groups each.

What the run itself showed:

- Promotions during the bulk load ([small-profile.md](small-profile.md)).
- The balancer followed those with more than 150 switchovers. Both coordinators corrected the same imbalance, and they took
  groups in the order of the cluster file, so the first peak group moved five times and its write rate dropped each time. Now
  one coordinator balances and moves the least busy groups first; the run was not repeated.
- Reads of the first peak group stayed near 42,000/s although nothing failed. The third run explains that.
- On one host all twelve nodes suspended their builds for lack of disk space. They were left out, caught up unaided and passed
  the check.
- The restart schedule of the long run was still active in the short runs after it. It killed 20 more nodes in the
  200-group run and one in the 20-group run.
- The short 120-group run was cancelled to limit the cost.

## Third run

The budget allowed one peak group, twelve large groups and 120 small ones. docs/performance.md has the figures.

The peak group took three attempts:

| Attempt | Result | Cause |
|---|---|---|
| One client, 900 write and 400 read connections, no fault | 41,000 to 47,000 reads/s for 20 s at a time | The servers were 55 to 74% idle. Reads took about 9 ms through the client's host, which 400 connections cannot cover. |
| One client, 1,200 of each, with faults | All reads, 85% of the writes | That host carried about 85,000 requests/s, too few to work off a backlog. After a restart, writes stayed near 90/s for 9 s, probably because 1,800 connections queued for four concurrent handshakes. |
| Two clients, 32 concurrent handshakes | The full load | |

Readers also used to wait on a partitioned replica until it returned. They now move when its probe has no reply for 1 s.

The second attempt failed its check with 848 wrong reads; the ten listed were point reads of rows in the last tenth of the load.
It reused the group of the first, whose heartbeat row had a higher counter, so the wait for catch-up could pass while replicas
still applied the load. Each run now has a heartbeat row of its own. The third attempt was on a new group.

In the rollouts without faults the slowest groups took twice the median. In the one that we looked at, four replicas were ready
after 11 s and waited for a primary on a slow host, which was less than the 15 s behind that cause a switchover.

## Many nodes on few hosts

Three runs, one each, with the small profile on 8-core hosts. Rollouts with the default admission ran back to back. A node was
killed every 2 s for 100 s, a host was away from 5 to 25 s, a coordinator died at 15 s, and a zone was frozen with SIGSTOP from 61 s
and restarted at 85 s. Only the last run had all the fixes below. Two groups had the listed rate; no group was near the peak load.

| | Saturated | 48 groups | 120 groups |
|---|---|---|---|
| Groups; nodes on a host | 120; 48 | 48; 19 | 120; 27 |
| Rows of most groups; of one in 11 or 12 | 20,000; 150,000 | 40,000; 500,000 | 30,000; 400,000 |
| Writes/s of the busiest groups | 2,000 | 1,000 | 1,000 |
| A rollout, with no operator step | 142 s | 10 to 21 s | 13 to 45 s |
| Checker | Passed | Not run | Passed |
| Writes; reads completed | 64%; 97% | 99.94%; 100% | 99.90%; 100% |
| Promotions without a fault | About 60 | 0 | 0 |
| From the zone loss to the promotion | | 0.54 to 0.80 s in the seven that we read | 0.51 to 1.74 s; 35 of 49 within 1 s |
| From the zone loss to an acknowledged write | Up to 30 s | 0.67 to 1.37 s | 0.78 to 7.5 s, median 1.5 s |
| From the start of a third node to one | | 1.2 to 4.4 s | 1.2 to 13 s |

The completed shares of the last two runs include about three and two minutes of load before the faults.

The first run was an overload by mistake: its hosts had 100 to 200 runnable threads. That exposed three causes of promotions: the remark
pause and the wait for a processor ([small-profile.md](small-profile.md)), and step-downs in groups with a bare majority
([failure-detection.md](failure-detection.md)). It was not repeated with the fixes, so the last run does not show what they gain.

**Both targets for writability are missed.** What remains:

- The first write follows the promotion by 0.4 s or more. We suppose that is the TLS handshakes of all writers at once, in
  barely compiled code; we did not trace it.
- Equal replicas are ranked by id, so 43 of 49 new primaries were the third node of their group, and all were in one zone. The two
  longest gaps had their new primary on the one saturated host. A replica's recent stalls should lower its rank.
- A third node's time is almost all the start of its JVM, which took 11 s on that host.

`quorate status` for 1,000 running nodes without load took 0.86 to 1.23 s through a coordinator, and 1.53 to 1.73 s with none
running (five runs each).

## Runbook and dashboard

The commands of docs/operations/maintenance.md and docs/operations/recovery.md, except the rolling restart, were run on a local cluster of four groups,
and the dashboard was opened in Chromium with 1 and 120 groups. That found:

- `retry` after `revert` completed a rollout and listed the reverted group with the new layout. It is now refused.
- Only the promoted node recorded a promotion, so the event vanished while that node was down.
- The dashboard dropped a group's migrations while it had no primary, drew lines across times without samples, and let one
  spike flatten the latency plot.

## Deployment guide

`docs/operations/deployment.md` was followed on five 4-core hosts with the release archive of commit 48eed8a. The hosts had no init
system, so systemd ran in a namespace on each, and each host ran its own step of the rolling restart instead of `ssh`.

- The rolling restart took 5 to 6 s a host, under an offered load of 5,000 writes/s on direct connections, of which the
  client completed 89%. The checker passed, and the longest write gap was 308 ms.
- After `systemctl stop` on all five hosts, three restarted nodes were verified and writable, so the units keep the witness.
- The section without systemd failed, because `/run` was not a tmpfs there and the node refused it as a witness directory.
  It now uses the default directory, and passed on one host.

## The design of 0.3.0

**Question for separate machines.** Does a rollout to 120 groups still need no operator, lose nothing and depose no healthy primary, and is every group with a majority writable within 1 s of each fault?
One machine cannot show that: 600 idle nodes take 20 of its 32 cores, and it has no zone that can be cut off. Hosts with 27 nodes were saturated, so the smallest cluster that can answer has 20 nodes on each of 30 hosts of 8 cores, and four client hosts.

**Question for the third run.** The first two had saturated hosts, and the second measured no direct client. With 15 nodes on each of 39 hosts and the warm-up on all nodes, do both kinds of client meet the 1 s?
The fourth repeats it on other machines, and asks whether the last changes of the release, to routers, pacing and migrations, keep those results.

### Method

Every node had the small profile, and each group had two, two and one nodes in the three zones, in rotation. `bench fleet --skew-divisor 1` ran on four client hosts, of which two sent through a router of their own.
Rollouts with the default admission ran back to back: the main job's statement, and then `FORCE`. From the first one's start:

| Seconds | Fault |
|---|---|
| 1 to 129 | A random node gets SIGKILL every 2 s, and is started 1 s later |
| 15 to 80; 86 to 125 | The first coordinator is dead; the second one |
| About 40 to 65 | A zone is cut off silently |
| 96 to 110 | All 200 nodes of another zone are dead |

A gap runs from a group's last acknowledged write to its next one, as the client saw them. A rehearsal with six groups on one machine passed the check, with gaps of up to 0.66 s and no promotion without a fault.

### Results

One run each. Times are median and worst, in seconds.

| | First, 76fbdddb | Second | Third, cfe32342 |
|---|---|---|---|
| Nodes on a host; rows of a group | 20; 150,000 | 20; 100,000 | 15; 100,000 |
| Offered writes/s; reads/s | 14,700; 22,000 | About half of the third's | 4,800; 6,300 |
| Busy share of most hosts | 75 to 95% | 40 to 85% | 30 to 80% |
| Rollouts, all with no operator step | Two of 81 and 84 s | Four of 27 to 40 s | Five of 18 to 29 s |
| Groups that passed the check | 120 | 120, of which 60 had no load | 120 |
| Completed writes; reads | 96.3%; 100% | 99.99%; 100% | 99.94%; 100% |
| Primaries replaced for silence, with no injected fault | 0 | 2 | 0 |
| Switchovers from hosts that lost a fifth of their time or more, during the faults | 4 | 8, and one that became a failover | 1 |
| The zone is cut off: to the promotion | 0.83; 2.5 | 0.52; 2.8 | 0.62; 0.92 |
| Gap through a router | 1.7; 3.4 | 0.65; 3.5 | 0.73; 1.04 |
| Gap of direct clients | 1.7; 4.7 | | 1.02; 1.25 |
| Gaps over 1 s | 39 of 39 | 2 of 25 | 13 of 38 |
| The zone is killed: gap through a router | 0.83; 1.8 | 0.63; 1.6 | 0.33; 0.77 |
| Gap of direct clients | 1.1; 2.9 | | 0.47; 0.98 |
| One primary is killed: worst gap | 1.2 | 0.33 | 0.67 |
| From the return of a majority to a write, worst | 2.4 | 7.2 | 1.1 |
| From a kill to that node's start, with the 1 s | 6.3; 27 | 3.7; 50 | 2.6; 21 |

- **The first run was an overload by mistake, again.** We sized it by requests, but these machines pay for wake-ups: 100 writes/s cost a small primary 0.45 cores and a replica 0.2 to 0.3, in about 1,000 to 1,500 wake-ups a second.
  Two groups never held their 2,000 writes/s, which is nearly all of the missing writes. Even so no healthy primary was deposed, and the four handovers all left one host that had lost over half of its time.
- Its largest stage came after the promotion, in code that a small replica had never run. That led to [a short warm-up](small-profile.md#a-short-warm-up), which half of the second run's groups had.
- **The second run's faults began before its tables were loaded.** Both direct clients then waited for their replicas to catch up until the faults had ended, and measured nothing. Its two promotions for silence replaced primaries that had been stalled for 0.6 and 2.7 s, on hosts that lost 25 to 40% of their time.
- In the third run nine of the 13 long gaps belong to one direct client, whose host lost 37% of its time just then. A direct client of a light group also polls for the primary only every 200 ms. We left the load generator as it is.

### On the release's code

Two runs of 689e33b6 had the third's setting, on one new set of machines. **The fourth lacks the silent zone,** because we failed to start that fault, so the fifth repeated it with new tables and other victims. Its nodes had mostly run for over seven minutes, which favours it.

| | Fourth | Fifth |
|---|---|---|
| Rollouts, all with no operator step | Seven of 12 to 32 s | Seven of 13 to 25 s |
| Groups that passed the check | 120 | 120 |
| Completed writes; reads | 99.98%; 100% | 99.95%; 100% |
| Primaries replaced for silence, with no injected fault | 0 | 0 |
| Switchovers from slow primaries during the faults | 4, from three hosts that were 91 to 97% busy or withheld | 0 |
| The zone is cut off: to the promotion | | 0.52; 0.81 |
| Gap through a router; of direct clients | | 0.59; 0.97, and 0.73; 1.07 |
| Gaps over 1 s | | 2 of 42 |
| The zone is killed: gap through a router; of direct clients | 0.49; 1.09, and 0.66; 1.64 | 0.38; 0.83, and 0.32; 0.67 |
| Gaps over 1 s | 6 of 40 | 0 of 42 |
| One primary is killed: worst gap | 0.40 | 0.74 |
| From the return of a majority to a write, worst | 0.62 | 4.2; the other eleven took under 1 s |

**A few groups still miss the 1 s.** Four of the fourth's six long gaps had their new primary on one host that lost 38% of its time.

### What remains

- The 4.2 s followed the restart of a primary that was its group's third node. It was elected again, one second old and on a host that was 89% busy, and needed 3.3 s for its first write. Only standard nodes rank lower after a restart.
  Small ones probably should too; that is untried.
- Detection takes 0.45 s, and up to 0.8 s after a primary has stalled. A shorter timeout [deposes healthy primaries](small-profile.md).
- After a zone's loss every write needs all three remaining nodes, so one saturated host delays its groups whichever node leads. In the second run a candidate also gave up after 450 ms on such a voter in four groups, and the next attempt added 0.4 s or more.
  A candidate with a bare majority could wait longer. That was not built: a voter that is silent for so long has missed the target anyway.
- A zone whose 200 nodes start at once saturates its hosts for 10 to 30 s. Their groups stay writable, and some nodes that missed a cut-over install a snapshot.

### The stress cases beside these runs

One run each on a machine with a load average of 30 to 115, so the rates mean little. Most ran on cfe32342, and `growth`, `check-rate`, `memory-growth` and `files-during-long-copy` had four cores instead of seven.

| Case | Exit code | |
|---|---|---|
| `gray-primary`, `build-starves-when-disk-bound`, `overload` | 0, on 76fbdddb | The build ended before the second case's comparison at nice 0, which is therefore void |
| `stalled-readers`, `batch-insert-overload`, `insert-burst`, `disk-bound-overload`, `hot-row-transactions`, `table-larger-than-caches`, `check-rate`, `memory-growth` | 0 | |
| `growth` | 0 | From 1 to 8 million rows a restart stayed at 3 s. A backup went from 24 to 217 s, and the restart of a ready node from 2.9 to 10.9 s. |
| `large-transactions` | 1, and 0 on 689e33b6 | Gaps of 1,540 and 233 ms. In the first run a stall of the machine caused a failover during the load, which lost 15 unacknowledged batches of 250 rows. The case does not repeat those, and so reported exactly 3,750 missing rows. |
| `files-during-long-copy` | **1** | 2.35 times the table, against 2.3. The old table's rows grew from 568 to 823 MiB in the last 20 s before the cut-over. We did not find out whether its compactions were deferred or starved. |
| `reconnect-storm`, `large-transactions-depose-primary` | 1, on 76fbdddb | [failover-tail.md](failover-tail.md) and [large-transactions.md](large-transactions.md) have later runs |
