# Replicated events

**Problem.** Each node kept its own `events.json`, and the command merged those of the reachable nodes. Only the promoted node knows the cause and the duration of its promotion, so a switchover read
"fenced by NODE" once that node was down. A node that is replaced, or passes a cut-over by a snapshot, knows nothing of it, and a restored group had no history.

The options were compared by reading the code. None was timed.

| Option | Result |
|---|---|
| Put the cause into the entry that starts an epoch | The duration is not known yet, and the group version does not govern that entry |
| Record a cut-over in its apply | Work while writes are held, and a second mechanism beside the one that promotions and findings need |
| The primary polls its members | Requests forever, for a few events a month |
| Nodes copy each other's files | Never known to be equal, and in no snapshot or backup |
| Each node records locally as before, and a background task replicates what the group's state lacks | Chosen |

The last needs no special case for an upgrade or an outage. What 0.2.0 recorded, or a node recorded without a primary, is simply still missing from the replicated state. A node answers with both sets merged.

- **The primary commits at once,** from the task's thread, since it may be the next to fail. No promotion or cut-over waits for that.
- **A replica waits one round** of a second. My first design sent at once, which would open four TLS connections to the primary just after each promotion and cut-over, mostly for an event that it has.
- **The primary merges, and apply only replaces and trims.** A later release can then rank reports differently without a group version. It costs a lock around merge and commit.
- **The ranking uses `GroupEvent.Reporter`.** It used to prefer a report with a duration, and then the earlier clock, but a node that is promoted before it has seen any primary knows no duration. No decision reads the cause, which stays a text.
- **Bounds:** the newest 500 by time, with truncated texts. A report that would be trimmed at once is no change, so nodes do not resend old events. The log index would need no clock, but falls with a restore and on an empty node.
- The records are ordinary replicated metadata, so snapshots and backups have them, and the consistency check includes them. They are absent below version 4, so that digest still equals the one of 0.2.0. They omit the group's name, which a restore can change.

**Limits.** A primary that is lost for good within milliseconds of its promotion leaves only the replicas' reports. Once 500 events exist, one from a clock that is behind all of them is dropped.
Each event adds one or a few log entries to an idle group.

**Tests.** `ReplicatedEventsTest`, `EventsIT`.
