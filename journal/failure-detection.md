# Detection time against false promotions

A crash is detected by a refused connection, with no timeout. The timeout matters only for a primary that is frozen or cut
off: a shorter one ends that outage sooner, and deposes a healthy primary that pauses.

| Heartbeat and timeout | Gap with a frozen primary | Longest silence of a healthy primary | False promotions |
|---|---|---|---|
| 20 and 120 ms (commit d38825e) | 204, 154, 140 ms at peak load | 72 ms | 0 |
| **50 and 450 ms** | 515, 473, 488 ms at 15,000 + 15,000 requests/s | 116 ms, on a busy host | 0 |

Silences and promotions are from one run each of `quorate bench main-job --no-faults --rows 1500000`, about a minute, with
the replicas instrumented.

Within two minutes a healthy primary came within 4 ms of the shorter timeout, although its heartbeat interval may account for up
to 50 ms of that. Transactions at the size limit pause a node for up to 300 ms (bugs-node.md). 450 ms meets the 700 ms target and
leaves room for both.

## A timeout that follows the primary's silences

One value cannot serve both a dedicated machine, whose target is a gap of 300 ms, and a host with a dozen nodes, where 450 ms deposed
healthy primaries (small-profile.md). The timeout also fired up to 50 ms early in an idle group: a message got the time of the previous
poll.

| Option | Result |
|---|---|
| 230 ms for all | Not built: an idle primary is silent for 50 ms anyway, and its first large statement comes with no warning |
| An accrual detector on the mean and variance | Not built: at 1,000 messages a second, one pause does not move them |
| **Three times the longest recent silence, from 230 or 450 ms up to 800 ms** | **Chosen** (`PrimaryTimeout`) |

The lower limit of 230 ms needs a second of continuous messages, which is when an outage costs most and the replica has most evidence.
It is twice the longest silence in the table above. The small profile never uses it. A pause with no earlier sign still deposes a primary
at 230 or 450 ms; no detector can tell it from a frozen one.

`bench failover --variant freeze` at 3,000 writes/s on a busy machine gave 271, 264, 253, 258 and 265 ms. On eight loaded virtual machines, a
probe process was never paused for 50 ms in 40 minutes.

## Step-downs with a bare majority

After a zone loss on saturated hosts ([fleet-runs.md](fleet-runs.md)), about 40 promotions followed a step-down. In most of those that we read,
one of the two remaining replicas had stalled for about a second, over the 900 ms after which it counts as unreachable. The promotion then
needed that same replica, and every client had to reconnect.

A longer timeout for all groups would delay the failover when a primary can send but not receive. So a primary waits 2.7 s only if the
replicas that it has heard in that time are no majority without it. The price is that writes to such a group fail after 2.7 s instead of 0.9 s when a third node freezes.

## Thirty minutes of migrations under load

Commit b92082f ran on five 8-core virtual machines about 2 ms apart, with the client on a sixth. They held neither the peak
load nor 80% of it while migrating, so the load was 60%:

```sh
quorate bench load --cluster FILE --duration 1800s --writes-per-second 18000 --reads-per-second 30000 \
    --write-connections 900 --read-connections 500
# At the same time, in a loop that alternates with "DROP KEY by_status":
quorate migration start "ALTER TABLE orders ADD KEY by_status (status, created_at), ALGORITHM=COPY" --database quorate_bench --wait
```

**There was no promotion,** in these 30 minutes with about 280 consecutive rewrites or in the two overloaded trials before them.
All 32.4 million writes and 54 million reads completed, and the final comparison of all five nodes passed. The latency limits
did not hold this close to saturation: p99 was 61 ms for writes, 52 ms for reads and 3.1 s for apply lag. The shorter timeout was
not given such a run.

## Rules and constants at commit 76fbdddb

| Value | Meaning |
|---|---|
| `detection_ms` | From the old primary's last message until this node gave it up |
| `own_stall_ms` | A pause of this node's replication thread in the last 10 s. If the old primary has none, look for packet loss |
| `last_gc_ms` | Its last garbage collection in that time |
| `cpu_pressure`, `io_pressure`, `memory_pressure` | The share of that time in which a task on its host waited for the resource |

A primary asks for 1,350 ms during large transactions, and during bulk statements on a saturated host. It
steps down if it applies nothing for 4 s; its log then gives that cause.

| The primary | Timeout |
|---|---|
| Has the standard profile, and has been sending continuously for 1 s | 230 ms |
| Any other | 450 ms |
| Was silent in the last 30 to 60 s | At least three times that silence, up to 800 ms |
| Announces long pauses, because large transactions or sorts hold over 3% of its heap | 1,350 ms |

In a switchover the primary checks the target, refuses new writes, commits the accepted ones and nominates the target. It answers the
queries that are still in flight once it has applied a commit index that the new primary has confirmed.

A primary steps down when it sees a higher epoch, when no sufficient set is reachable (at once if connections are
refused, otherwise after 900 ms, or 2.7 s if the group had only a bare majority), when its log cannot be written for lack of space (a disk that is only down to its reserve causes a switchover, if a majority has space), after 4 s without commit, fsync or apply progress,
or when a read from the disk of its tables, made at least twice a second, has taken 4 s. One that is only slower than its peers switches over.
