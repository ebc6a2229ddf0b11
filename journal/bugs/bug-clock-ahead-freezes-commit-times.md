# After a primary's clock was ahead, a restore to a time omitted rows

**Found by** reading the journal, and reproduced by a model that tested membership: `membership/known-b9-clock-ahead-freezes-commit-times`.

**Symptom.** Every time of the following hour restored the state before the wrong clock, with exit code 0.

**Cause.** Commit times never decrease, so the entries of that hour all have one future time.

**Fix.** A primary whose clock is over 2 s behind the commit time alerts, and records the range in the archive before it uploads the log. A time is refused if the archived times on
either side of it touch such a range, and `--before-index` remains. Nobody can tell which of the two clocks was right, so the time cannot be resolved instead.
Letting times decrease was rejected for that reason, and because the binary log's index and every name in the archive rely on their order.

**Tests.** `MarkerWriterTest`, and `RestorePlannerTest.refusesOnlyTheTimesBesideEntriesOfAWrongClock`.

**Limit.** The binary log still has the frozen times. A range that only 0.3.0 saw is not recorded.
