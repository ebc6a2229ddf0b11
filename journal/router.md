# Router: exactly-once statements across failovers

## Problem

A response can be lost after its statement has committed. The router must then learn the outcome, and make sure that the
lost attempt cannot commit later. It must also rebuild the client's session on another node.

## Fencing the lost attempt

The starting design logged a fence entry for the (session, sequence), after which apply would reject the original. We
did not build it, because of a counterexample. Row locks are released when an entry gets its log index, and the next
writer builds on its pending row image. If the original is appended just after the fence and rejected at apply, that next
entry still holds the rejected change in its full row image. Apply would also need a lookup for every write.

The fence is instead made of three rules, with no log entry:

1. A session's stream to a node runs statements in one epoch only. A request that sat in a socket while the node was deposed and
   promoted again is refused.
2. A primary has applied every earlier epoch, and a majority confirms it before it looks up the result.
3. Within one epoch, a new attachment of a session closes the previous one, and waits until that one's commit is resolved.

`RelaySessionTest` has a test for each rule. Two cases needed more than one result for each session:

- A multi-statement query commits several times. The router requests its statements one by one, each with its own
  sequence. That costs a round trip for each statement, which is small beside its commit.
- `BEGIN`, DDL and `SET autocommit = 1` commit the open transaction first. Without a record of that commit, a lost
  response would be reported as a rollback. Sequences therefore advance by two, and the implicit commit has the odd one.

An `ALTER TABLE` takes its migration id from the session and sequence, so its retry attaches to the same migration.

## What the router understands

A conventional proxy parses result sets to find their end, and tracks `SET`, `USE` and prepared statements itself. That
repeats the node's logic, and cannot follow `SET @a = @a + 1`. Here the node frames each response and appends the changes
to the session's state as opaque entries. The router classifies only `KILL`, and has no accounts: it forwards the client's
password proof. The conventional design was not built.

Nodes push their role to routers, so no polling interval adds to a failover. In the logs of three consecutive kills, the
router had the new primary 8, 1 and 1 ms after its promotion.

## Named locks

Replicating them would need leases to free the locks of dead routers. They stay in the primary's memory instead. Routers
restore them at once, and a new primary grants no other lock for 2 s.

At first that timer was the only protection: a router that was paused for longer restored a lock that another session had
taken and released. The options were:

| Option | Why not |
|---|---|
| Close every holder at a change of primary | Ends each Flyway run at a switchover |
| Each primary remembers its grants | Misses a grant by an earlier primary, also by the one that had dropped the disconnected holder |
| One logged marker before an epoch's first grant | Misses the second case, and closes the late holders of unrelated locks |

We chose to log every grant, as a session result under a hash of the name, with the connection id. That needs no new kind of
entry and is bounded like all session results. It turns the majority round trip of `GET_LOCK` into a commit. Only the last
grantee can restore a lock. The primary writes the record of a held lock again after its eviction; without a record the
session is closed. The timer now only makes that rare.

## Requests that kill their nodes

One `SELECT` that exhausted the heap killed all five nodes, because the router repeated it on each. A plain limit of two
lost attempts would keep a majority, but would also fail a waiting `ALTER TABLE` at its second ordinary failover. The node
therefore tells the router when a statement passes 1 MiB, and only such a statement has the limit of two. Any other is
stopped once three nodes that ran it are down together, which ordinary failovers with a majority never cause.

## Slow start of a replica

A rolling restart through a router was reported to have a read p99 of 1.9 s. We repeated the runbook's loop with release
0.1.0 on one shared machine, at 5,000 reads/s and 2,000 writes/s, timing each read from its scheduled start. Each row is one run.

| Cores of a restarted node | Read p99 | Longest read | Reads over 100 ms |
|---|---|---|---|
| 2 | 7 ms | 171 ms | 343 of 275,000 |
| 1 | 760 ms | 1,093 ms | 11,897 of 325,000 |

The longest reads followed each `undrain`, mostly while writes stayed fast. The router moved a quarter of its sessions to
the new process at once, where they waited for a password hash and for interpreted code. A returning replica's share now
grows with the square of the time, over 10 s.

With that, five 2-core hosts were restarted one every 15 s, at 4,000 reads/s and 1,000 writes/s through a router on a sixth. In one run, all
requests through the router completed. Read p99 was 22 ms, 28 ms in the worst 10 s, and the longest read took 199 ms.

## Session state of a recovered response

The insert id in a response does not determine `LAST_INSERT_ID()`: an explicit id sets only the first, and
`LAST_INSERT_ID(0)` only the second. The session result therefore holds the new value whenever it changes. User variables
can be large, and 50,000 results are kept, so `:=` in an autocommit write is refused instead. In a transaction it is
safe, because a lost response there ends in error 1213.
