# With one replica dead, a lock on one table delayed the cut-overs of all others

**Found by** a model that tested the core. A migration waited for `LOCK TABLES ... READ`, and `ALTER TABLE` on another table of one row took 29 and 60 s.

**Cause.** [`CutOverGuard`](bug-concurrent-cut-overs-leave-out-a-majority.md) allowed one attempt at a time among the cut-overs that leave out a node. A dead node is left out of all of them,
and an attempt includes its wait for a table lock, which [doubled](bug-write-hold-doubles.md) up to 60 s.

**Fix.** A cut-over waits only if it and the attempts in progress together leave out a majority. It has no cost.

**Test.** `CutOverGuardTest.delaysACutOverOnlyIfThoseInProgressTogetherLeaveItNoMajority`, which failed without the fix.
