# A replica refused a `WRITE` lock with another error

A model that checked a client record found it. `LOCK TABLES t WRITE` on a replica or at a read address got error 1290, as a write does; the manual promises 1235.

`LockStatementExecutor` looked for a replica only if all locks were `READ` locks. It now refuses both kinds before the implicit commit. A direct session that has
been on a primary still gets 1290, so that its client reconnects. `LostTableLockTest.refusesWriteLockOnReplicaAsUnsupported` was the expected failure.
