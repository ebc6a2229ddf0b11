# One `INSERT` under a new `CHECK` stopped the writes of a group

A model that tested resource limits found it.

While a migration added `CHECK (body NOT LIKE pattern)`, an insert of 20 rows of 30,000 `é` kept every apply thread busy for over 20 s,
and one primary after another stepped down. Every node evaluates a build's expressions while it applies an entry. A step of `LIKE` on
such a character cost far more than the work that it records; [that is fixed](bug-like-ignores-kill-and-blocks-scans.md). But the limit
on work holds for each row, so more rows of ASCII text had the same effect.

`EvaluationBudget` now limits one entry to 1 s of the apply thread's processor time, plus 10 µs for each row image and 50 ns for each of
its bytes. Beyond that the node discards its build and starts again, and the background workers evaluate those rows. The write succeeds.
Processor time ignores pauses and other load, and a local failure of a build needs no agreement among nodes. Recorded work was rejected
as the measure, because `LIKE` records its worst case, which would discard builds with ordinary patterns. The cost is two clock reads
for each captured image of such a build.

Many entries that each stayed below that limit could still saturate apply. The primary now
[slows their writers](bug-batch-update-rolls-back-check.md).

`EvaluationBudgetTest` shows both, and failed without the fixes.
