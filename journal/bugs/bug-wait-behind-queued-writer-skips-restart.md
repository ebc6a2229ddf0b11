# A wait behind a queued writer restarts nothing

Fixed. A model that tested the fixes of [statement waits](../statement-waits.md) found it: `wait-behind-queued-writer-skips-restart`.

A statement read its snapshot, waited behind a writer that had priority for a row, and overwrote that writer's total.

**Cause.** `PriorityRequests` did not count its wait as a conflict, and the row was free afterwards.

**Fix.** It counts now.

**Test.** `StatementWaitTest.seesCommitOfQueuedWriter`.
