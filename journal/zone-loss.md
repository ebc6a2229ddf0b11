# Seconds without writes after the loss of a zone

**Decision: a candidate waits for promises whose fsyncs are in progress.** The other causes are a saturated host's.

## Problem

In [two fleet runs](fleet-runs.md#many-nodes-on-few-hosts) with 27 and 48 nodes on a host, groups had no writes for up to 7.5 and 30 s after a zone was frozen. Their logs no longer exist, so what follows are causes that
give such gaps, and not proof that they gave those.

## In the simulator

Commit f5e3425e freezes the primary and one replica under writes, in 300 seeds for each row. Simulated milliseconds until a write is acknowledged, median and worst:

| The remaining nodes | Before | After |
|---|---|---|
| Are healthy, with or without migrations | 252; 264 | The same |
| Pause for up to 400 ms at a time | 647; 1,679 | 642; 1,682 |
| Pause for up to 1.5 s at a time | 1,221; 6,947 | 1,220; 7,882 |
| **Have fsyncs of up to 1.5 s** | **5,456; 8,705** | **2,896; 4,462** |
| **The same, and four are left** | **Over 30,000 in most seeds** | **2,400; 4,028** |
| Lose a third node during migrations; counted from its start | 23; 2,055 | The same |

We had suspected a node that was left out of a cut-over, and the fence timeout's limit of 7.2 s. The cause was its start at 450 ms:

- A candidate gave up before the promises were durable. It then lowered its own priority, so the next candidate was another node, whose timeout had not doubled yet. Each attempt queued one more fsync on every voter.
- With four voters, most seeds had no primary after 30 s. A voter gave up on its candidate after 450 ms, which never doubled, and any three of them nominated the next one.

| Option | Verdict |
|---|---|
| Longer timeouts, or one that doubles on voters too | Not built. It delays the replacement of a frozen candidate, and still needs failed attempts to find the duration. |
| A new message for "my promise is pending" | Not needed |
| **The voter sends a `Probe` with the fence's token** | Chosen. A candidate of 0.2.0 answers it like any probe. |

The candidate's deadline and the voter's timeout run from the end of these fsyncs, unless one stalls for 4 s. Voters with fast disks still replace a candidate with a slow one. What remains is three fsyncs in a row: promise, start of the epoch and write.

## On a saturated host

Eight groups and their load generator ran on four cores of a loaded machine, with 30 direct connections for the writes of each. Ten nodes a core is more than the six of the saturated fleet run. One zone was frozen for 20 s.

The five groups that lost their primary had a new one after 0.7 to 1.1 s, and their first write after 1.3 to 3.2 s. Switchovers in the same run took about 0.1 s, and were followed by gaps of 1.4 to 14 s. So on such a host most of a gap comes **after** the promotion,
when all writers reconnect to a node whose code is cold. We did not trace it further, and the load generator had the same cores.
In a second run two groups had a gap of 21 s with no fault and no promotion, which would fit two of its connection timeouts. So such a gap need not involve the protocol at all.

A third cause needs no defect. A group whose third node was killed had no majority until that node had started, which took 11 s on a saturated host, or until the zone returned, after 24 s and a restart. That fits the 30 s.

A node whose host is saturated while its peers' are not is now [ranked last](slow-nodes.md). Equal nodes are still ranked by id: two of three remaining nodes share a zone anyway, and a hash would disagree with 0.2.0.

[Later fleet runs](fleet-runs.md#the-design-of-030) kept their logs. On saturated hosts the largest stage did follow the promotion, and [a warm-up](small-profile.md#a-short-warm-up) shortened it.
Every gap over 5 s in them belonged to a group whose third node was down.
