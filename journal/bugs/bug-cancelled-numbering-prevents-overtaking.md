# After a cancelled numbering, ADD COLUMN waits for the next build

**Found** by a model that tested migrations. The script is `migration/cancelled-numbering-prevents-overtaking`.

**Symptom.** After a cancelled `ADD ... AUTO_INCREMENT`, an added column stayed `queued` behind an index build that numbered no rows.

**Cause.** `Overtaking.planOvertaking` gives up for any source with a row number column, also one that [a rollback has left](bug-rollback-keeps-row-number-column.md).

**Open.** No fix was tried. The overtaking change would have to keep that column last in the build's source. Any completed `ALTER TABLE` removes the column, and so ends the effect.

**Test.** `OvertakingTest.overtakesIndexBuildAfterCancelledNumbering` is the expected failure.
