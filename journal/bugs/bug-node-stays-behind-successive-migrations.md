# A node stayed behind while migrations followed each other

**Found** by two models that tested the core and checked records of requests.

**Symptom.** A node that had lost its log or tables was left out of each cut-over, and downloaded one snapshot after another until the migrations stopped.

**Causes.**

- `LeftOutRecovery` timed a series of replayed cut-overs across a snapshot. Each further cut-over raised the required index above the snapshot in transfer, and the first
  one after its installation asked for the next. It also assumed 50 MB/s, although every snapshot leaves the node behind by its real duration.
- A node replays builds no faster than the group ran them, and one that had not reached a build got no grace period for it. So it never gained.

**Fix.** The series starts again when a snapshot ends, and may take twice as long as that snapshot did. While a node advances through builds of ended migrations
(`CatchUpTracker`), the next build starts up to 2 s later. No format or message changes. Waiting until it has caught up was rejected, because one lagging replica may delay a migration only briefly.

Some wait is necessary. If builds follow each other without a pause, a node that builds as fast as the others keeps its distance, and a snapshot leaves it behind by its own duration.

**Failed attempt.** The first fix gave such a node the whole grace period of the next cut-over, up to 60 s, even if its build was paused or blocked. That broke the promise that a cut-over does not
wait for a node that cannot finish in time.

**Cost.** While a node replays builds, each migration with a build takes up to 2 s longer. Nothing waits for a node that has no builds, as during its first transfer, or whose builds have not advanced for 2 s.
A node that builds more slowly without pacing than the others do with pacing and that delay still catches up only in a pause.

**Runs** of the first fix. Four sessions repeated `ALTER TABLE ... FORCE` on tables of 1,000 to 30,000 rows. A replica lost its log, and was paused for 10 s in each snapshot, on an overloaded machine.

| | Seconds until it served reads | Snapshots installed |
|---|---|---|
| Before, without migrations | 17 | 1 |
| Before | 32, over 60, over 60 | 2, 2, 3 |
| After | 24, 41, 58 | 1, 1, 1 |

In the last 10 s of those runs it was left out of all 62 cut-overs before, and of 8 of 8, 1 of 11 and 0 of 16 after. Why one run still left it out was not examined.

On a machine with eight runnable threads for each core, one simultaneous run of each fix served reads after 130 s with the grace period and 119 s with the delayed start.
Afterwards the node was left out of 2 of 11 and of 7 of 9 cut-overs. A later run of the delayed start took 33 s, and left it out of 0 of 21.

The first script paused every restarted download too, so that even its control never finished. Without a pause, and with 0.5 s between migrations, the old code needed only 3 and 9 s.

**Tests.** `LeftOutRecoveryTest.requestsNoFurtherSnapshotDuringATransferOrTheReplayOfItsCutOvers`
failed without its part of the fix.
`CatchUpTrackerTest` checks which nodes delay a start, and `CatchUpDelayTest` the delay and its bound.
