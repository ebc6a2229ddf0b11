# A replica refuses a `WRITE` lock with another error (open)

A model that checked a client record found it. `LOCK TABLES t WRITE` on a replica or at a read address gets error 1290, as a write does; the manual promises 1235. No fix was tried.

`LostTableLockTest.refusesWriteLockOnReplicaAsUnsupported` is the expected failure.
