# A waiter for a row lock could be overtaken until its timeout

**Found by** the model that designed the locks, which recorded it as a cost in [sql-locking.md](../sql-locking.md).

**Symptom.** On a row that other sessions keep locking, a statement can get 1205 although every holder is brief. MySQL serves waiters in turn.

**Cause.** A released lock goes to the first request, and a running statement is faster than a parked one.

**Fix.** A lock is reserved for the first waiter once that has waited 250 ms. Handing over every lock was rejected earlier, because each writer of a hot row would then wait for a thread wake-up.

**Test.** `KeyLockTest`, which fails without the reservation. The starvation was not reproduced on a cluster.
