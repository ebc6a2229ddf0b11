# A pool reused a connection whose ROLLBACK was refused

**Found by** a model that tested the clients. 6b45cd6 has it too.

**Symptom.** After a lost majority, a HikariCP connection acknowledged 99 inserts and stored none.

**Cause.** The router refused the pool's cleanup with 1290 and kept the connection, which the pool reused with autocommit off.

**Fix.** The router closes a connection after refusing `COM_INIT_DB`, or a query or preparation whose remaining statements include `ROLLBACK`, `SET` or `USE`.
A node ends the session if it abandons such a query after repeated node failures, where it gave error 1317.

**First attempt.** It tested only the first word. With three nodes killed, a connection stayed open with autocommit off if the statement followed a line comment,
a comment of 2,000 bytes or another statement, or stood in a versioned comment. `StatementScanner.hasSessionReset` now splits the query as a node does.

**Cost.** Such a client must reconnect.

**A node's other errors**, from reading the code. A short `ROLLBACK`, `SET` of a system variable, or `USE` reserves no memory and is not refused under overload (`TransactionEndTest`).
The router repeats one that gets 1290 from a former primary. Error 1213 after a failover had the same effect on [`SET autocommit = 1`](bug-failover-leaves-autocommit-off.md) and [other settings](bug-failover-leaves-row-limit.md).

**Tests.** `PendingRequestTest`, `RelaySessionTest.endsSessionWhoseResetIsAbandoned` and `RouterGroupsIT.refusesOnlyGroupWithoutMajorityAndResumesOnSameConnection`.
