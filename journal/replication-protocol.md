# Replication protocol

Each section is a point where the protocol departs from the starting design. Except where a figure is given, the
alternatives were compared by argument and not built.

## Forgotten promises: fence again after copying a tail

**Problem.** Voter X promises an epoch to candidate C, loses its disk, and is readmitted by the old primary. X is now
verified and unfenced, while C still holds its promise. The starting design has every report carry every member's
incarnation so that C can discard it.

**Decision.** The readmission is a log entry, committed without X, and created after C sent its fence. Every
sufficient set therefore has a voter with more log than C had then, and C loses without any incarnation vector. The
argument fails only if C may lengthen its log between fence and start, which is what the design's tail copy does. So
a candidate that has copied a tail fences a new epoch. That costs one round trip and one fsync, in promotions that
copy only. A report carries its sender's own incarnation, as a second line of detection.

## Receiving the log during a snapshot

**Problem.** A snapshot of a large table takes longer than the log is retained.

| Option | Cost |
|---|---|
| Pin the primary's log until the snapshot ends | One slow node can fill the primary's disk. |
| Make the node stale until it ends | With exactly three nodes up, no promotion and so no readmission is ever possible. |
| **Restart the node's log at the commit index** | Its acknowledgements must not count until it has the tables. |

The last option also removes all protocol state from snapshots: "awaits a snapshot" is `appliedIndex < baseIndex`,
which survives a crash with no extra record. Two consequences were not obvious. A new primary must adopt its
replicas' commit index, or with exactly three nodes nobody applies far enough to supply the snapshot. And my first
version let such a node vote for any candidate, which is unsafe (see bugs-replication.md).

## Nomination and split promises

Every node that loses the primary probes, so several nominate at once. A random delay before each candidacy would add
to every failover. Instead, probers wait up to 10 ms for all live voters and rank them by coarse values, so that they
nearly always choose the same node, and only a candidate that is rejected backs off.

## Time

The protocol's clock advances by at most two heartbeat intervals in one poll. A pause of the whole machine or a clock
jump therefore causes no promotion, and the detection of a frozen *peer* is not delayed.

## Recovery

A recovered or restored group gets a new identity, which is enough to keep old members out of it, but not to stop
them from serving. Its epochs therefore start at the next multiple of 1,000,000. An old member that sees such an epoch
under another identity makes itself stale, and clients prefer the higher epoch, with no list of predecessors to store.

## Where a failover's time goes

`quorate bench failover --rows 200000` at peak load, one replica already dead, on 18 cores of a shared machine. From
the first refused connection to a serving primary, the node logs show 45, 18 and 24 ms: 3 to 8 ms to nominate, 5 to
18 ms to fence, and 9 to 19 ms to commit and apply the first entry. The clients' gaps in the first two runs were 344
and 249 ms, so the protocol was not the bottleneck, and I left it untuned.

## Rules and constants at commit 76fbdddb

- The primary sends and fsyncs in parallel, in batches of up to 256 KiB. Each replica has its own window of 8 MiB and
  replies once for each fsync. If its fsyncs take over 100 ms, it may hold a sixteenth of the heap, up to 64 MiB, that it has received and not fsynced.
- The replicas can commit without the primary's fsync. New writes wait while a sixteenth of the primary's heap awaits it.
- A read on the primary waits until a sufficient set has answered a heartbeat that began after the read arrived. One
  heartbeat confirms any number of reads.
- After a start, a node serves no read until it has applied a commit index that was confirmed in the same way.
  While it hears a primary, a replica also waits until it is less than 250 ms behind. So does one that returns from a pause or a
  partition of over 3 s in which it missed more than 10,000 entries.
- A replica serves reads for 30 s after it received a commit index that it has applied, by its own clock. While a majority reports
  that it has lost the primary, the highest commit index of that majority counts too. After 30 s with neither, the node behaves as after a start.

Peers keep the log that an absent member lacks. While the group commits without that member,
the primary sends it in small batches, at 16 to about 100 MiB/s and at least twice the write rate; if a commit needs the member, there is no limit.
