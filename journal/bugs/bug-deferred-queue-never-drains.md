# Writes kept a build's deferred queue growing

**Found** by a model that tested [the deferral of costly changes](bug-batch-update-rolls-back-check.md), which introduced it.

**Symptom.** After one `UPDATE` of 20,000 rows under a costly new `CHECK`, updates of 100 rows kept the migration at `verify 100%`, even 60 s after the last one.

**Cause.** Every change joins a queue that is not empty. That is cheaper than evaluating it, so nothing limited the writers, while a step recorded changes for only 10 ms.

**Fix.** `DrainBudget` extends a step until it has recorded two changes for each one that a small entry added, up to 1 s of processor time or 16 MiB.
While one step does not suffice for those, replies to the table's commits wait.

That left large transactions, which each exceed their entry's budget. The primary now answers one only after the queue is empty, and after a pause as long as the queue
had existed, plus 1 s. In that pause the build advances, slower replicas finish their queues, and the cut-over runs. Its end, a cancellation or a step-down answers at once.
A session has one commit in progress, so the primary's queue holds at most one large transaction of each. No format changes.

Two clients repeatedly updated 10,000 rows each, on an overloaded machine. Before, the migration had not ended 64 s after `complete`; now it took 6 s.
A whole build beside updates of all 20,000 rows took 50 s.

**Failed attempts.** Counting every drained image in `WritePacer` learned the cost too late. A delay that is estimated before the commit, and limited to 10 s, never
let the queue of several writers empty, and delayed small transactions as much as large ones.

**Cost.** A large transaction takes about twice its evaluation time, or that of all concurrent ones. While a build evaluates expressions, a commit of several rows is answered only after its apply.

**Limit.** Only the primary slows writers. The queue of a replica of less than half its speed can grow until the cut-over leaves it out, or low disk space deletes its build.
By reading, that breaks no promise, so it has no expected failure. A slow replica must throttle no other node, the cut-over needs only a ready majority, and a left-out node catches up by itself.
The queue is on disk and keeps its build unready, so the documented deletion of unfinished builds below 1.25 reserves bounds it. If a majority is that slow, the cut-over waits until the writes ease. None of this was run.

**Tests.** `EvaluationBudgetTest.drainsDeferredChangesWhileSmallEntriesContinue` and `becomesReadyBeforeTheWriterOfACostlyEntryIsAnswered`, `DrainBudgetTest` and `ReplyDelayTest`.
