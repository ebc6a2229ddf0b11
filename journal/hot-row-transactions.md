# Transactions on a hot row

## Problem

`bench load --writes-per-transaction 3` offers 10,000 transactions/s, and no release [held it](sql-locking.md#transactions-are-slower-than-in-020).
Of 30,000 writes/s, 80% are updates, half of those follow Zipf 0.99, and at a million rows the first rank has 1/15.4 of that half. So the hottest row takes **780 writes/s,
in 760 transactions, and one hold may last 1.3 ms.** With `--seed 1` that row comes first in the lock order, which is the worst case: three client round trips follow its lock.

## One hold

A temporary patch recorded the time of each statement, lock, submission and acknowledgement on the primary. A hold counts from one holder's submission to the next one's.
The command was `bench load --rows 200000 --writes-per-second 26400 --write-connections 64 --reads-per-second 1000 --writes-per-transaction 3 --seed 1`, which has the same hottest rate.
**The host was shared, with a load average of 84 to 172 on 32 vCPUs and a saturated disk, so the times are about 20 times those of a quiet host.** Only their shares mean something.
Each cell has the means of three alternating runs, of about 700 holds each.

| Part of a hold, ms | Before | With the early reply |
|---|---|---|
| Until the next holder has the lock (a worker's wake-up), or nobody wants it | 1.6, 0.9, 0.4 | 2.1, 1.2, 1.6 |
| Its reply waits for the previous holder's commit | **12.7, 16.5, 21.2** | 0, 0, 0 |
| Hand-off to the session's event loop | 2.0, 1.2, 0.4 | 2.4, 1.2, 1.2 |
| Two or three client round trips | 9.0, 5.8, 2.3 | 10.9, 6.5, 5.8 |
| Execution of the statements | 0.4, 0.4, 0.4 | 0.6, 0.8, 0.6 |
| A later statement waits for a commit or a confirmation | 0.4, 0.4, 0.4 | 1.0, 0.5, 0.8 |
| Waits for other rows | 0.6, 0.2, 0.3 | 0.4, 0.5, 0.3 |
| Waits for apply; deadlocks | None | None |
| **Hold** | 26.6, 25.4, 25.4 | 17.3, 10.6, 10.2 |
| One commit round trip, from submission to acknowledgement | 14.3, 17.5, 21.7 | 33.1, 19.7, 27.8 |
| Hold over the commit round trip | 1.9, 1.5, 1.2 | 0.5, 0.5, 0.4 |
| Transactions/s | 1,106, 668, 597 | 1,613, 2,751, 2,661 |

The hold was one commit round trip plus the client's round trips, in series, and little else. The wake-ups that the earlier attempts suspected are 3% to 13% of it.
On a quiet host I estimate a commit at 0.8 ms and a client round trip at 0.2 ms, from commit-path.md and the latency of reads, so that sum exceeds 1.3 ms with a perfect server. Between zones the commit alone does.
The floor of one commit round trip therefore had to go.

## Decision: answer an update whose reply no pending commit can change

`KeyLock` keeps the values that its unacknowledged commits have replaced. A failover leaves a prefix of the log, and so one of those values or the newest. `UpdateDryRun` evaluates
the `WHERE` clause and the assignments on each. If the row matches and changes in every case, without a warning, the reply is sent at once: it is the reply that the client would get had any suffix of those
transactions rolled back. Comparing only the committed and the newest image would be wrong, for example after a pending `DELETE` and `INSERT`.

The wait is deferred, not dropped:

| What follows | What it waits for |
|---|---|
| `COMMIT` | Nothing more. Its entry follows the others in the log, like that of an autocommit write |
| A write that uses only its target table | The pending commits of the keys that it locks, also keys that the transaction already holds. A scan adds all deferred commits |
| Any other statement, `ROLLBACK` included | All deferred commits, before it starts |
| A new read on the primary, in any session | The same, before its confirmation |
| A deferred commit fails | Every statement with a table, and `COMMIT`, ends the transaction with 1213 or 1290 |

The fourth row answers the objection in sql-locking.md, that the reply tells an application that the previous holder has ended. An application that uses a row as a mutex, and reads on
another connection, still sees that holder's writes, or they are lost for good.

**Costs.** While such replies are outstanding, the first read of a statement or transaction on the primary waits up to one more commit round trip. Each written key has a node of 24 bytes until
its apply. A dry run decodes at most 32 images of 16 KiB. Autocommit statements run no dry run.
A primary whose log backlog is full holds back writes, and such a read then waits with the write.

**Not covered.** `SELECT ... FOR UPDATE` shows the pending image, so a row that is read under a lock still takes one transaction for each commit round trip. So does a second write of the same row.

`DeferredDependencyTest` has each row of the table, and compares seeded early replies with the reply after every prefix of the pending writes. Two older tests needed a reply that waits, and used an update
that no longer does. Their updates now have a condition on the pending value, and their assertions are unchanged: `PendingImageTest.answersDependentWhileTheEventLoopOfTheCommitIsBlocked` and
`TransactionTest.flushesABatchedCommitOnWhichAnOpenTransactionDepends`.

## Results

The trace above has the gain of this one change: 1.5, 4.1 and 4.5 times the transactions. A slow disk inflates it. None of these runs was on a quiet host. On one, [all three runs held the load](timings.md#transactions-of-three-writes), and none of 0.3.0 did.

With the data in `tmpfs`, 2,000 rows, 16,500 writes/s and a load average of 147 to 206, the early reply completed 780, 611 and 1,693 transactions/s. The earlier code completed 286 and 786, and its second run
gave no report, for a reason that was not recorded. A raised `nice` priority did not make the traces quieter.

With 800 transactions/s on 5,000 rows, `bench failover` lost and repeated no write in two kills, two freezes and two switchovers. Neither did `bench main-job` on 30,000 rows, through its cut-over.

**What remains** is the client's round trips, at about 60% of the hold, and two wake-ups at about 20%. A waiter could stay on its event loop instead of a worker, which would save one of the two. That
was not built: it changes the lock waits, for a gain that this host could not have shown. A client in another zone still exceeds 1.3 ms with its round trips alone.

## Rejected in a model

I guessed that convoys matter: the holder of one hot row waits at the end of another's queue. A discrete-event model of the 600 connections had a commit of 0.8 ms, a wake-up of 0.12 ms, and the benchmark's
key distribution. It also tried to grant a lock first to a waiter that blocks others, as InnoDB does. That gained nothing, and was not built. These are the model's figures, not measurements:

| Highest transactions/s, for seeds 1, 300000, 700000 and 999999 | Client round trip 0.2 ms | 0.3 ms |
|---|---|---|
| Before | 8,800; 9,700; 11,000; 12,300 | 7,300; 8,500; 9,700; 10,800 |
| **Early reply** | 18,100; 21,100; 26,600; 32,300 | 12,900; 14,500; 19,900; 23,600 |
| Also priority for a waiter that blocks others | 17,900; 21,300; 27,000; 33,800 | 12,400; 14,700; 19,500; 25,800 |
