# A pool reused a connection whose ROLLBACK was refused

**Found by** a model that tested the clients. 6b45cd6 has it too.

**Symptom.** After a lost majority, a HikariCP connection acknowledged 99 inserts and stored none.

**Cause.** The router refused the pool's cleanup with 1290 and kept the connection, which the pool reused with autocommit off.

**Fix.** The router closes a connection after refusing `COM_INIT_DB`, or a query that begins with `ROLLBACK`, `SET` or `USE`.

**Cost.** Such a client must reconnect.

**Not covered.** A node's own refusal of `SET`, and such a statement after a line comment or another statement.

**Test.** `RouterGroupsIT.refusesOnlyGroupWithoutMajorityAndResumesOnSameConnection`.
