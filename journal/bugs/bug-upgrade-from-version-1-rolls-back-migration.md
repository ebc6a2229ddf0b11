# A rolling upgrade from 0.1.0 rolled back a migration that was numbering rows

A model that tested the operator's tools started `ADD id BIGINT AUTO_INCREMENT UNIQUE` on 0.1.0, and upgraded the nodes during the numbering. The migration ended
as `rolled_back` with error 1235, "Lowering an AUTO_INCREMENT counter needs group version=2".

**Cause.** 0.1.0 does not name the migration in the row number column, so the upgraded primary replaces that column and resets the counter, which needs version 2.
The [earlier fix](bug-upgrade-rolls-back-numbering.md) made a queued migration wait for only one of the planner's version checks. The others still rolled it back: a lower
`AUTO_INCREMENT` option, a rewriting revert, and a `CHECK` that 0.1.0 accepts without storing it.

**Fix.** `MigrationDriver` keeps a migration queued after every refusal for the group version, with the refusal as its wait reason. A new numbering that needs the reset
is refused at its submission, so that its client still gets 1235 at once. No entry or format changes. The cost: the table's later migrations also wait until the upgrade
ends, or that migration is cancelled.

Keeping the unnamed column was rejected without an attempt, because it may hold [the numbers of another migration](bug-row-numbers-wrong.md).

**Tests.** In `MigrationStartTest`, `delaysANumberingThatVersion1HasBegun`, `delaysAQueuedChangeThatNeedsVersion2` and
`refusesANewNumberingThatMustResetTheCounterAtVersion1` failed without the fix.
