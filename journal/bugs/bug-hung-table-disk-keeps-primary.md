# A primary whose tables could not be read kept its role

A model that tested the core made all I/O on the primary's `tables/` hang. No write succeeded for a minute, and no failover followed.

**Cause.** Every statement waited in a read, before the log. The primary steps down when a commit, an fsync or apply stalls, and none
was in progress.

**Fix.** Each node reads one block beside its table files every second, with direct I/O where available. While that read has taken
more than 4 s, the node cannot be primary, and `quorate status` names the cause. Timing the reads of statements instead would add
work to each of them.

**Limit.** A hang that affects only some files is not detected.

**Test.** `DiskFaultIT.primaryStepsDownWhileReadsOfItsTablesHang`, with a new fault in `DiskFaultInjector`.
It failed without the fix.
