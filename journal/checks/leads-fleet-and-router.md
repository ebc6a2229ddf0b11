# Leads on the router, rollouts and the operator's commands

Models that tested these parts listed suspicions from the code. A model that fixed bugs tried those that could mean lost data, a
wrong answer or a security hole, on five nodes and a router unless the bug's file says otherwise.

| Suspicion | Result |
|---|---|
| `drain` accepts a majority without disk space | [Fixed](../bugs/bug-drain-ignores-disk-space.md) |
| A coordinator that is paused across a restore resumes the restored migration | [Fixed](../bugs/bug-coordinator-resumes-restored-migration.md) |
| `drain` counts a replica that cannot fsync | [Fixed](../bugs/bug-drain-counts-node-with-stalled-log.md) |
| `rotate-token` skips a paused node | [Fixed](../bugs/bug-token-rotation-skips-paused-process.md) |
| The migrations A, B, A end in layout B | [Fixed](../bugs/bug-attach-skips-later-migration.md) |
| The router skips `/*! ... */` | [Fixed](../bugs/bug-versioned-comment-is-not-scanned.md) |
| Error 1317 follows an implicit commit | [Fixed](../bugs/bug-abandoned-statement-denies-implicit-commit.md) |
| A left-out replica keeps a removed account | No. With its applied index still before the cut-over, it had closed the account's connection and gave 1045. |
| `mysqldump --single-transaction` ignores the 1213 and continues without its snapshot | No. Of 150 dumps under transfers between two tables, each with a reset of the router's connections, 110 failed with exit code 2 and 40 were complete and consistent. |
| A migration switches back to a drained node | It does, if the primary's build is stuck. The node cut over at once, and the coordinator moved the primary 3 s later. Unchanged: the manual says that an automatic promotion may choose a drained node. |
| A named lock that a direct session took on a replica displaces the routed holder after a promotion | It does. The routed connection is closed with 3572, as the manual says for a lock that another session has held. Unchanged: the alternative is to close the direct connection, which is promised to stay open. |

Settled by earlier fixes, as their files and the code show, and not run again:

| Suspicion | File |
|---|---|
| A cancelled task is retried, and a refused start hides a later one | [Fences](../bugs/bug-stale-coordinator-resumes-paused-rollout.md) |
| Commands use a coordinator that is cut off; a partial revert of an old rollout is no problem | [Rollout state](../bugs/bug-rollout-state-reported-wrongly.md) |
| Evicted results end a waiting statement or a named lock | [Results](../bugs/bug-evicted-results-end-waiting-statements.md), [locks](../bugs/bug-uncontended-named-lock-lost.md) |
| Equal connection ids share a named lock | [Connection ids](../bugs/bug-routers-share-connection-ids.md) |
| A committed latin1 write gets 1041 | [Replay](../bugs/bug-committed-write-gets-error-on-replay.md) |
| A replayed `ALTER TABLE` gets 1317 | [Replayed `ALTER`](../bugs/bug-replayed-alter-fails-but-completes.md) |
| `KILL` waits for a read permit | [`KILL`](../bugs/bug-kill-at-read-address-gets-1094.md) |
| `LOCK TABLES` locks a renamed table; two tables get one `CHECK` name | [Schema lock](../bugs/bug-truncate-and-drop-hit-renamed-table.md), [reserved names](../bugs/bug-duplicate-check-name.md) |
| An isolated primary answers 1049 | [`COM_INIT_DB`](../bugs/bug-deposed-primary-answers-init-db.md) |

Not tried, because they cost only time or availability:

- A first coordinator that cannot reach the nodes keeps the second from balancing primaries.
- A `RELEASE_LOCK` whose response is lost gets 1180 if another session has taken the lock since.
- A statement that waits for a worker slot notices `KILL` only when it has one.
- An account can hold 64 MiB of request memory with one byte a minute. Its cursors [no longer fill the temporary directory](../bugs/bug-cursors-take-log-space.md).
- Many unnamed keys, or a deeply nested `IN` of mixed types, take long to plan or evaluate.

## Open leads from the tests of 08203de and 6e739b6

Seen once:

- A routed client with a named lock disconnected during a lock wait, and its `UPDATE` committed within the 2 s for which the node keeps that lock. By the code, a revocation in those 2 s does not end it either.
- Under partitions, a session received `GET_LOCK` = 1 while another held that lock, probably in a delayed reply.
- `CHECK (JSON_SCHEMA_VALID(...))` gets 3812 instead of 1235.

From the code:

- Without a usable replica, 16 stalled readers would hold all of a router's reads on the primary.
- A `KILL` just before a failover may be lost.
- A `reader` can evict session results with `GET_LOCK`.
