# What a statement holds across a wait

## Problem

A commit releases its locks when it is submitted, and is acknowledged before it is applied. A statement computes things before it waits. Six bugs came from
the two together: each lost a row or overwrote a committed value, without any fault. `ReadValidator` now owns the rule: after a wait, a statement revalidates what it holds, or starts again.

## The waits, and what a statement holds at each

"Attempt" means that the wait ends the attempt, whose caches and `READ COMMITTED` snapshot go with it. A snapshot of an earlier statement always stays, as in MySQL.

| Wait | Read confirmation | Snapshot that the statement has opened | Cached subquery or derived table | Hash table of a locked table | Generated id |
|---|---|---|---|---|---|
| Row or range lock, while rows are selected | The snapshot first waits for the holders' commits (1) | Restart (2) | Restart (2) | Follows the writes (3) | None yet |
| Row or range lock, while rows are written (parent, duplicate, cascade) | (1) | Stays, as in MySQL | Stays, as in MySQL | Finished, or (3) | Restart at a collision (4) |
| A holder that came and went without a wait | (1) | Stays, as in MySQL | Restart if it is a locking subquery of a one-table statement (7) | (3) | (4) |
| Table lock, global read lock | The snapshot first waits for the holder's last write (5) | Opened afterwards | None yet | None yet | None yet, or given up (4) |
| Write gate (schema change) | Still valid: the hold ends after its apply | Attempt; the layouts are checked | Attempt | Attempt | Given up |
| Named lock | The grant is a log entry, and returns once applied | Closed if unread (6) | Stays, as in MySQL | (3) | 1062 at a collision (4) |
| Disk read | (1), (5) | A plain query keeps it; it is consistent | Attempt | Attempt | Kept, and (4) |
| Move to a worker | (1), (5) | Attempt; (2) at `REPEATABLE READ` | Attempt | Attempt | Given up, or kept and (4) |
| Memory, a worker's slot | As for a holder that came and went: no lock changes hands, and a lock that follows is covered by the rows above | | | | |

`StatementWaitTest` has the pairs:

1. `seesCommitOfRowLockHolder`, `seesWriteThatWasAcknowledgedDuringWait`. A snapshot that follows a lock waits until the pending commits of the lock's holders are acknowledged, and then for
   the visibility barrier. It skips both if it ends with the statement and no table that it reads has an unapplied commit. A write without a snapshot never waits: `writesHotRowBeforeApply`.
2. `seesCommitOfRowLockHolder`, `keepsLocksOfRestartedAutocommitStatement`, `keepsSnapshotOfEarlierStatement`. The check follows the selection of the rows, so nothing is written or sent.
   The locks stay, so the next attempt waits only for other rows. After four restarts, or an irreversible effect, it only [rechecks its rows](bugs/bug-sleeping-statement-uses-outdated-subquery.md), and its other reads are as old as MySQL's.
3. `findsRowsThatFollowHashTable`, `joinsRowOnceThatWasWrittenDuringBuildOfHashTable`. See `HashTableChanges`.
4. `generatesNewConsecutiveIdsIfOneIsTakenDuringWait`, `generatesNewIdIfItIsTakenDuringDiskRead`, `reportsTakenIdInStatementThatCannotRestart`.
5. `seesLastWriteUnderTableLock`.
6. `seesWritesOfNamedLockHolder`.
7. `seesWriteThatFollowsCachedSubqueryWithoutLockWait`. MySQL can run `NOT IN` again for each locked row. Quorate watches the subquery's tables, and after a write there restarts unless the rows were
   locked before the attempt. The last attempt [rechecks its rows](bugs/bug-last-restart-skips-matching-rows.md) instead. The first version lacked this, and the comparison below missed it: a wait in the same statement restarts it anyway.

An `UPDATE` whose reply skips the wait for the previous holder passes that wait to the later reads; see [hot-row-transactions.md](hot-row-transactions.md).

`NOW()` was read at its first use, and so was late by any wait. The statement now reads the clock before it moves to a worker: `keepsTimeOfItsStart`.

The waits for memory and for a slot have no test of their own.

## Options

These were decided by analysis; the rejected ones were not built.

- **Keep the locks until apply.** It would remove (1) and (5) only, and limit a hot row to one write in a round trip.
- **Restart a join for its hash table, or build the table again.** MySQL reads the inner table anew for each outer row, so it also sees a transaction that ended without making it wait.
  Under steady inserts every pass would find new outer rows, and never end. A watch collects the written images instead, and a probe locks only those with its key.
- **Make that scan lock its range.** The holder of an outer row would then deadlock with the join.
- **Restart without the locks.** A statement on contended rows would use up its restarts.
- **Lock a generated id, as InnoDB's early insert does.** No lock is held during a disk read. Taking another id in place would break the consecutive ids that drivers assume.

## Comparison with MySQL

`InterleavingDifferentialIT` runs seeded schedules on an engine that applies each write as late as it may. A schedule passes if MySQL gives the same replies and rows, either in the order of completion or in
the same order. One statement waits at a time, because two that resume together race.

It found one more bug in its first 450 schedules. At `REPEATABLE READ`, `id IN (SELECT cart_id FROM items)` locked all of `items` before it reached a locked cart, whose holder then got 1213. A subquery
that locks now keeps looking up each value in its index, [unless those lookups are costly](bugs/bug-locking-in-subquery-is-quadratic.md).

Six clients added carts and children beside five maintenance statements at `READ COMMITTED`, on a real cluster. The three kinds of `DELETE` left no orphan, and a total from a subquery was always right.
`UPDATE carts ... WHERE NOT EXISTS (child)` still changed carts that had just got a child: 275 of 1,008, and 5,207 of 5,662 in MySQL. Both read that subquery from one snapshot, and no lock wait is involved.
