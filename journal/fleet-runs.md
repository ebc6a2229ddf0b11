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
