# Rollouts without a leader

## Problem

A rollout must survive the death of its coordinator, and two coordinators at once must do no harm. A coordinator can
be paused for any time between reading the state and sending a request, so a lease alone would not give the second
property.

## Options

Only the last was built; the others were rejected on the counterexamples given, not on measurements.

| Option | Why not |
|---|---|
| An elected leader with a lease | A paused former leader still sends its request, so requests need fencing anyway. Takeover waits for the lease. |
| A replicated queue of commands for each group | A duplicate `pause` that arrives after `resume` is never corrected. |
| Desired state in one row, updated by compare-and-set and reconciled by every coordinator | Chosen. |

One row for a rollout makes admission atomic: the concurrency limit and the halt after a rollback are checked against
the same revision that the update replaces. The cost is rewriting the document, about 300 bytes a group, whenever a
group starts or ends. Progress is not replicated; each coordinator asks the primaries.

## What a delayed request can do

| Request | Effect |
|---|---|
| start, revert | None: the id exists. A group that is cancelled after its admission is started postponed and then cancelled, so that the id does exist. |
| retry, cancel, complete | None on a later attempt: they carry the attempt number. The first design had no such number, and a duplicate retry would have rerun a failed migration after the rollout had reported its end. |
| pause, resume, throttle | Wrong for one round (0.5 s), then corrected. |

One window remains. If a group refuses a start, for example for lack of disk space, it has no record of the id. A second
coordinator's copy of that request could succeed later, while the rollout lists the group as rolled back. `retry` then
adopts the migration that it finds.

## Slots

A group without a primary gives up its slot after 10 s, and a canary is replaced in the same way. The alternative,
holding the rollout for an unavailable canary, bounds the number of exposed groups exactly but lets one group delay all.

The first ETA extrapolated the overall fraction. During the canary of a 7-group rollout that took 42 s it showed 1 min
55 s at 6 s, because it assumed one group at a time for the rest. It now divides the remaining group-seconds by the
concurrency limit.

## Drain markers

A marker is a file on the node, not a log entry, so that draining needs no new entry kind and works on each node's own
admin API. The price is that a node that is down cannot be marked. Two concurrent drains are kept from both passing by
setting the markers first and checking the majorities again.

## Restores

A restored coordinator group brought back a rollout that had been cancelled after the backup, and it dropped a column in groups that
were never restored. A restored data group stayed "completed" with the old layout.

| Option | Result |
|---|---|
| `backup restore` edits the rollouts table | Not built: the store would need the coordinator's format, and `group recover` loses decisions too |
| Store the group id in each rollout | Dropped: rollouts of 0.1.0 have none, so an upgrade would pause them or a restore would not |
| **Store the group id only once the group has been restored** | **Chosen.** The epoch's range shows that, so a missing id means "never restored" |

The pause is applied when a rollout is read, so no coordinator can act on it first. Each task has its own group's id as well.
Outcomes are compared with the groups on each `show` of an ended rollout, and otherwise when a group's schema version changes.

## Admission by host load

Ten groups at a time is too few on 100 hosts and too many on five. Each node reports its host's spare processors and its disk and
memory pressure, and each primary estimates its build without reading rows.

The first version added a host's running builds to its spare processors. It admitted five groups where three fit, because the second
round ran before the host's sample included the first round's builds. A build now counts as sampled only after 3 s.
The constants are reasoned, not tuned.

A large group that starts last runs alone, and small groups that always fit could keep it waiting. Groups therefore start largest first, and a
host that a group waits for takes later groups only up to the load of one build. Rebuilds under skewed load on separate machines, one run each:

| Fleet | By load, largest first | By load, in file order | 2 at a time | 10 | All |
|---|---|---|---|---|---|
| 44 groups of 40,000 rows and 4 of 500,000, on 13 hosts of 8 cores | 7.9 s | 9.6 s | | 10.6 s | 9.2 s |
| 109 of 30,000 and 11 of 400,000, on 23 such hosts | 14.5 s | | | 21.1 s | 14.9 s |
| 9 of 200,000 and 3 of 1.2 million, on 5 busy hosts of 4 cores | 83 s | | 108 s | 75 s | |

In the last row, ten at a time left the writes of the busiest large group a full second behind for about 40 s, and admission by load never did.
In the second row both admission by load and all at once did so for several seconds, and ten at a time did not. Admission does not look at latencies,
and it ignores a busy minority of a group's hosts even if that includes the primary's.

## ETA

The median group's duration hid one large group among many small ones. The forecast now schedules the queued groups behind the
running ones. A running group has its own ETA, and a queued one its estimate, scaled by the median ratio of actual to estimated time.

Four local groups of 8,000, 8,000, 30,000 and 8,000 rows, two at a time and limited to 1,000 rows/s, took 38 s. From 3 s on, the ETA
was within 1.5 s. Progress weighted by size read 60% at 45% of the time, because the large group ran alone at the end. Progress is
therefore the finished share of the same schedule.

Fleet runs showed four defects:

| Defect | Change |
|---|---|
| A group counted as 0% between its end and the update that stores it, so progress fell from 85% to 23% | It keeps its progress |
| Small groups' fixed costs were extrapolated to large ones | The ratio comes from the groups of the most similar size |
| A group's first ETAs were up to 444 s, with 5 s to go | They count from 25% or after 15 s |
| A group with a ready majority had no ETA while its primary was still building | It counts as running |

**The targets, 20% or 5 s for the ETA and 10 points for progress, are still missed.** Samples after the first tenth, in the last fleet above:

| Admission | Samples with an ETA within the target | Largest error of progress |
|---|---|---|
| By load; the main job, 145 s | 42% | 20 points |
| By load, 83 s | 23% | 36 points |
| 2 at a time, 108 s | 37% | 32 points |
| 10 at a time, 75 s | 24% | 31 points |

The schedule assumes that a group's speed and the concurrency are constant. On shared hosts neither is: a large group ran several times as fast
once the small ones had ended. A forecast from each host's remaining processor time would model that; it was not built.

## Rules and constants at commit 76fbdddb

- Groups start, the largest first, as the load on their hosts allows: about one build for each
  spare processor, and only one on a host that mostly waits for its disk or memory. Small and rate-limited builds count in
  proportion. `--max-concurrent-groups N` sets a fixed number instead. Then, and for canaries, the order is that of `--groups` or of
  the cluster file.
- The ETA is that of the group that is expected to finish last, which `show` and the dashboard name. Progress is the finished
  share of the expected time.
- The first `--canary` groups
  must cut over, or become ready under `--postpone-cut-over`, before any other starts.
- A group gives up its slot when it is ready and postponed, or after 10 s without a primary. It continues when its
  majority returns. The next group takes the place of such a canary, and of a reverted one.
- `pause`, `resume`, `throttle`, `cancel`, `complete`, `retry` and `revert` apply to the whole rollout, or to `--groups`.
  They are stored first, so they also reach groups that are unavailable or have not started.
- When a group rolls back, no more groups start, and running ones continue. `show` lists which groups have which layout.
  Fix the cause and run `quorate migration retry widen`, or undo the change with `quorate migration revert widen`.
  `retry --groups` starts only those groups while another is rolled back. A revert that is impossible in a selected group
  is refused. A reverted rollout cannot be retried; start the change again with a new id.
- Each group runs the rollouts of one table in submission order; `show` names the rollout that a group waits for. A halted
  rollout that has changed some group holds later ones back until it is retried, reverted or dismissed, and its `retry` is
  refused where a later one has started. If it has changed no group, later ones proceed and its retry follows them.
  A migration of one group, or from a SQL client, does not wait for a rollout that has not started in that group.
- A rollout that is paused, halted or has left different layouts is a problem in `status` and on the dashboard. To accept
  those layouts, run `quorate migration dismiss widen`.
- Layouts come from the groups, and are `unknown` for a group without a primary. So is the progress of a started group that the coordinator has no report of. A group that is restored to a time before
  the change shows as rolled back, and `retry` applies the change again.
- A restore of the `coordinator_group` pauses every unfinished rollout, and a restore of another group pauses its part, started or not. For a group that is down at the submission, any restore that no coordinator has observed counts.
  If that restore undoes the rollback that halted a rollout, the groups that have not started are paused too. `resume` or `cancel` them. A rollout that is newer than the backup is forgotten; start it again with the same `--id`.

The state is in the `coordinator_group`. Any coordinator continues a rollout, and several can run at once. From
group version 3, a group rejects the requests of a coordinator that has missed a later control. While none
runs, or while that group has no majority, running migrations continue and no more groups start. A control of a whole rollout
is then refused, and a rollout that may have more groups has unknown progress and layout (`"partial": true` in JSON). Its state is `unknown` unless a group is still
at work, and `--wait` continues. You can still
control one group with `--groups`, but a returning coordinator restores the rollout's pause and rate limit.

`quorate group create` spreads the primaries of its groups evenly over zones and hosts. The first reachable coordinator
corrects an imbalance once one zone or host has had two primaries more than another for five minutes. It switches over the least
busy groups that have been healthy with one primary for as long and are not migrating, so it may undo a manual switchover.
To change that time, set `rebalance_after_seconds` on each coordinator in the cluster file; `off` leaves only the moves off drained
nodes. No restart is needed.
