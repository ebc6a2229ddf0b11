# After a failover, a pool reused a connection with autocommit off

**Found by** a model that tested the clients. 6b45cd6 has it too, except after a failed `SAVEPOINT`, where [an unreleased fix](bug-savepoint-commits-half-a-transaction.md) caused it.

**Symptom.** A connection of Tomcat's pool acknowledged 100 inserts and stored none. So did one of HikariCP whose transaction had only savepoints.

**Cause.** The pool's `SET autocommit = 1` committed the lost transaction, got error 1213 and had no effect. The connection stayed open. A cut-over did the same.

**Fix.** The session records that failure until the next successful `SET autocommit` or reset. Meanwhile a statement that would begin a transaction implicitly gets error 1290
and closes the connection. The exported state ends the session on another node, with the flag that table locks use. After a failed `SAVEPOINT`, `SET autocommit` and `BEGIN` succeed, as in 6b45cd6.

**Rejected.** Closing at once would fail every retry of a client that commits with `SET autocommit = 1`. Enabling autocommit despite the error would run that retry without a transaction.

**Cost.** Such a client loses its connection if its retry sends neither `SET autocommit` nor `BEGIN`, as with a driver that omits a redundant `SET autocommit = 0`.
The server cannot distinguish that retry from the pool's next user.

**Test.** `LostTransactionCleanupTest`. Its cases `closesConnectionThatIsReusedWithoutAutocommit`, `doesNotMoveSessionWhoseAutocommitWasNotRestored` and `discardsTransactionAfterFailedSavepoint` failed without the fix.
