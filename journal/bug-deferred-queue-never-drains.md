# Small writes kept a build's deferred queue growing

**Found** by a model that tested [the deferral of costly changes](bug-batch-update-rolls-back-check.md), which introduced it.

**Symptom.** After one `UPDATE` of 20,000 rows under a costly new `CHECK`, updates of 100 rows kept the migration at `verify 100%`, even 60 s after the last one.

**Cause.** Every change joins a queue that is not empty. That is cheaper than evaluating it, so nothing limited the writers, while a step recorded changes for only 10 ms.

**Fix.** `DrainBudget` extends a step until it has recorded two changes for each one that a later entry added, up to 1 s of processor time or 16 MiB.
The time that those changes need beyond one step delays the replies to the table's commits, by at most 10 s. No format changes.
The tester's migration now completes within about 3 s under load, with one writer and with four.

**Failed attempt.** Counting every drained image in `WritePacer` learned the cost too late: after repeated updates of all rows, the migration had not ended 60 s after the last one.

**Cost.** While the queue drains, a write takes twice its evaluation time from apply, which other tables share.

**Open.** Transactions that each exceed their entry's budget, and follow each other without a pause, still keep the cut-over from starting. With one client
that updated all 20,000 rows for 46 s, the migration ended only 2 s after the last write. Before the deferral such a load rolled it back.
Delaying replies by the whole queue was not tried, because one large transaction would then delay every small one by seconds. `becomesReadyBetweenRepeatedCostlyEntries` is the expected failure. No test covers the delay of replies.

**Test.** `EvaluationBudgetTest.drainsDeferredChangesWhileSmallEntriesContinue` failed without the fix.
