# A batch of `UPDATE` statements rolled back a migration that added a `CHECK`

**Found.** By a model that tested recent fixes.

**Symptom.** A migration added a `CHECK` with `LOWER`, `LIKE` and `LOCATE` on 9 KB of text, and was ready. Four clients updated
10 rows at a time. About 10 s later it was `rolled_back` with error 1030, although a build is promised to finish.

**Cause.** The first fix for [many small costly entries](bug-like-in-new-check-stops-group.md) discarded a build once its expressions had
occupied most of the apply thread for a few seconds. Any client that writes without a pause does that, and on every node at once.

**Fix.** That rule is gone. `WritePacer` averages, over a table's entries, the processor time of the row images that take over 250 µs.
The primary spaces its replies to the table's commits by twice that average, with a delay of at most 10 s. Only the reply waits: the entry
is committed and its locks are released as usual, so a cut-over and other sessions do not wait for it. Delaying the entry instead was rejected,
because the entries of transactions that share rows must keep their order. A costly image also counts as progress of apply, so the
first burst of such entries does not make the primary step down. No format changes.

**Cost.** All writers of the table are slower during such a build. With 32 clients that updated 20 rows at a time for 30 s, the migration
completed, and they changed 6,660 rows instead of 9,740 without any limit. The median time of an insert into another table was 5 ms instead of 2 s,
after a first burst that delayed one by 2 s.

**One large transaction** whose rows needed over 1 s still made each node start its build again, and repeating it rolled the migration back. Now `Capture`
stores the rest of such an entry, and the table's later changes, in a queue, and records them in steps of 10 ms between the batches of apply. Until the queue is empty the build is not
ready, and `BuildTaskExecutor` holds its other tasks. A restart or a snapshot continues the queue as it would a log replay. Below group version 3 the build's state is
deleted meanwhile, because an earlier release would ignore the queue; a restart in that time starts the build again.

Three updates of 1,000 costly rows, with a restart of a replica, discarded no build, and delayed an insert into another table by at most 2.1 s on an overloaded machine.
Writers could [keep the queue filled](bug-deferred-queue-never-drains.md) at first.
With 30% of all changes deferred by a temporary patch that also slowed the steps, 146 of 147 property and migration tests passed. One timed out, and passed without the slowdown.

**Tests.** `EvaluationBudgetTest.defersRestOfCostlyEntry` replaces the expected failure.
`EvaluationBudgetTest.keepsBuildAndSlowsWritersAfterManySmallCostlyEntries` replaces the two tests of the removed rule.
`ReplyDelayTest` fails without the delay, and `WritePacerTest` checks the schedule.
