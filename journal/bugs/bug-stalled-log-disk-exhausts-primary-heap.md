# A short stall of the primary's log ended it with OutOfMemoryError

A model that ran stress tests blocked the fsync of the primary's log under updates of 2 MB.

**Cause.** The replicas commit without the primary's fsync, so the sessions kept writing, and every entry stays in memory until it is
durable locally. A log that was merely slower than the write rate had the same effect.

**Fix.** While a sixteenth of the heap awaits its fsync, `CommitPipeline` keeps new writes in a queue, in order. Reads pass them. At a
step-down they get error 1290, because they have no entry.

**Cost.** The write rate is limited to that of the primary's log, which it could exceed only briefly before.

**Test.** `DiskFaultIT.primarySurvivesLargeWritesWhileItsLogIsStalled`.
Without the fix, the node exited.
