# A failover or cut-over at a nested block committed half a transaction

**Found by** a model that tested the clients. 6b45cd6 has it too.

**Symptom.** Django and SQLAlchemy code that caught database errors around a nested block committed a credit without its debit.

**Cause.** The only error 1213 went to a statement of the nested block, and the framework continued the outer transaction. Both do so if `SAVEPOINT` fails.
SQLAlchemy also does after a later statement of the block, although its `ROLLBACK TO SAVEPOINT` gets 1305.

| Event inside SQLAlchemy 2.1's `begin_nested()` | MySQL 8.4 | Quorate before | Quorate now |
|---|---|---|---|
| `ALTER TABLE ... FORCE` | Waits; both rows commit | Only the credit commits | Error 1213; no row |
| `KILL` in MySQL, a killed primary in Quorate | An error; no row | Only the credit commits | Error 1213; no row |
| Deadlock | Only the credit commits | As MySQL | As MySQL |

**Fix.** A failed `SAVEPOINT` leaves the loss pending. A `ROLLBACK TO SAVEPOINT` that follows the 1213 of a failover or schema change makes it pending again, because it shows
that the client considers the transaction open. In both cases `ROLLBACK`, `BEGIN` and `SET autocommit` then succeed and discard it. A retry that sends no `ROLLBACK TO SAVEPOINT` is unaffected.
So is a block that no table access precedes, except after a failover, since the new primary does not know the savepoints.

**Cost.** After a failed `SAVEPOINT` or `ROLLBACK TO SAVEPOINT`, a retry without `ROLLBACK` can get 1213 once more. If it begins with `SAVEPOINT`, it fails until the client sends `ROLLBACK`
or another statement of the transaction.

**Tests.** `NestedTransactionAbortTest`, whose `refusesRemainder` cases failed without the fix, and `RelaySessionTest.keepsLostTransactionPendingAfterFailedSavepoint`.
The latter replaces a case that required the second `SAVEPOINT` to succeed; no second model has reviewed that.

## A handler that reads a table

The first fix took any statement with a table for the client's retry, and forgot the abort. A handler of the nested block that read a table before its `ROLLBACK TO`
therefore still committed the credit alone, in 4 of 4 runs. So did one that wrote, set another savepoint or locked a table.

| Option | Result |
|---|---|
| Close the connection | Right, but a router's client would lose its session for an error that it can handle |
| Refuse only after a write before the savepoint | A locking read before it is lost in the same way |
| Refuse until the client ends the transaction | Chosen |

A transaction is nested if it has a savepoint after a table access, or if the client names a savepoint after the loss. Its loss stays pending until `ROLLBACK`, `COMMIT`,
`BEGIN`, `SET autocommit` or a reset. A failing one of these ends it too, because a pool does not repeat `SET autocommit = 1` and would keep a connection that refuses everything.
The flag travels in the statement state, so a new primary knows it. A node of 0.2.0 does not send it, and its sessions have only the first fix.

**Cost.** A retry of a nested transaction that sends none of those statements gets 1213 until it does.

**Tests.** The 26 cases of `NestedTransactionAbortTest.refusesRemainderAfter*` that have a handler failed before. Three tests required the former behavior:
`acceptsPlainRetry` accepted a write or `SAVEPOINT` as a retry, and both are now handlers that must fail. `CutOverTest.rollsBackATransactionThatStallsTheNumbering` and
`RelaySessionTest.keepsLostTransactionPendingAfterFailedSavepoint` now expect one more refusal and end the transaction before their last assertions.
