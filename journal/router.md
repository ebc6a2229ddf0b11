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

## Rules and constants at commit 76fbdddb

Each event loop of a router has one connection to each node that it uses, and each session is a flow-controlled stream on
it. The node frames every response and appends the changes to the session's state, so the router parses no results. After
a failure the router attaches the session, with that state, to the next node, which first looks up whether the unanswered
request has committed. Each listener of a router issues connection ids from a range that follows from the router's id,
starting at a random one.

A router counts a connection as lost after 10 s without a TCP acknowledgement. A node does so after 30 s, and releases the locks of its sessions.

| At the moment of failure | Result |
|---|---|
| Autocommit statement, each statement of a multi-statement query, DDL | A pause, then success. It takes effect exactly once. |
| `COMMIT`, or a statement that commits implicitly | Success if it committed, otherwise error 1213 |
| Open transaction | The next statement gets error 1213, unless it is `ROLLBACK`. Retry the transaction. Drivers do not repeat `USE`, a `SET` of other variables than `autocommit`, or the release of a named lock, so these run, and the statement after them gets the error. Clients ignore the errors of statements such as `SELECT DATABASE()`, so after one without a table, the first statement that would continue or commit the transaction gets 1213 too. The same holds after a failed `SAVEPOINT` or `ROLLBACK TO`, so send `ROLLBACK` before the retry. |
| `LOCK TABLES`, `FLUSH TABLES WITH READ LOCK` | The connection is closed |
| Waiting `ALTER TABLE` | Keeps waiting for the same migration |
| Database, variables, `SET TRANSACTION`, prepared statements and their streamed parameters, connection id | Kept |
| `LAST_INSERT_ID()`, `ROW_COUNT()`, `FOUND_ROWS()`, `SHOW WARNINGS` | Kept. Warnings beyond 24 KiB are replaced by a note with their number. |
| Named locks | Kept, unless another session has held one meanwhile; then the connection is closed. Each grant is a log entry, and a new primary reserves its first 2 s for restoring locks. |
| Open cursor | Error 1421 at the next fetch |
| Result of which over 256 KiB has been received | The connection is closed |

A recovered response has the original's affected row count, insert id, summary text, warnings and effect on
`LAST_INSERT_ID()`. It cannot restore session state, so through a router an autocommit write that assigns a user variable
with `:=`, or takes or releases a named lock, gets error 1235. Run it between `BEGIN` and `COMMIT`.

A request could itself be what kills its nodes. The router stops running it once two nodes have failed under it if it uses
over 1 MiB of memory. It stops a smaller one once two nodes that ran it are down together, and it was computing on one that
repeated it and died. One that was waiting, as for a lock, a commit or a migration, or whose node only froze, runs until three are down together. It still looks up whether the request
has committed, and answers with success, error 1317 or error 1180.

The router stops holding a group's writes after 5 s without a primary if no majority is reachable, and otherwise after
15 s. Until the group recovers, requests then fail at once. Other groups are unaffected.

| Error | Meaning | What to do |
|---|---|---|
| 1290 | The request was not executed. The message gives the reason, such as `no majority, reachable=2/5`. | Retry later |
| 1180, SQLSTATE 08007 | It was sent and its outcome is unknown. The connection is closed. | Read the data before retrying |
| 1213 | The transaction was rolled back | Retry the transaction |
| 1317 | It had no effect, and nodes failed repeatedly while running it | Check `quorate status` and the nodes' logs before retrying |
| 1040, 1041 | A limit was reached | Retry later, or with less data |
| 1637 | The node is overloaded, and did not execute the statement | Retry after a pause |

As after a lost connection to MySQL, a statement that got error 1180 can still be running, for example in a lock wait, while `SHOW PROCESSLIST` lists its connection.
The router also closes the connection after refusing the execution of a prepared statement, or a query whose remaining statements include `ROLLBACK`, `SET` or `USE`, so that no pool reuses a session that it could not reset. Such a query gets error 1180 instead of 1317 at the write address. For `SET autocommit = 0`, which begins a transaction, the next command gets the error 1290 and closes the connection. A group keeps the last result
of its 50,000 most recently committing sessions; a retry that may have committed, and whose result may have been evicted, gets error 1180.
