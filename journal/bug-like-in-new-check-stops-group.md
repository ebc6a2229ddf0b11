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

Many entries that each stayed below that limit could still saturate apply. The budget therefore also keeps a debt: the processor time beyond 250 µs and 50 ns a byte for
each image, less the elapsed time between evaluations. At 1 s of debt the build is discarded in the same way. That needs expressions that take over half of the apply thread, so
a migration whose writes leave it idle is unaffected, and so is a bulk load with ordinary expressions. A node that replays over 1 s of such costly rows loses its build too.

`EvaluationBudgetTest` shows both, and failed without the fixes. Its `...OfManySmallEntries` was the expected failure; it now applies its entries in one task, because on a busy
machine a thread handoff for each counts as idle time.
