# A revert kept the AUTO_INCREMENT counter of its migration

**Found by** a model that tested the operator's tools.

**Symptom.** After the revert of `MODIFY id BIGINT AUTO_INCREMENT, AUTO_INCREMENT=5000000000`, an insert got error 1467. So it did after the revert of a move of the attribute to a wider column.

**Cause.** `MigrationPlanner` planned no counter for an inverse, and nothing recorded the former one.

**Fix.** From group version 3, a cut-over that sets the counter or changes its column records the former value beside the migration. If the counter exceeds the restored column, `CounterHistory`
takes the highest record after a period in which that column generated ids in its range, and the revert resets the counter to it. A revert of that revert raises it again.
So does any later plan in which the column can store the former counter, if the revert is the table's latest counter change. The first fix lacked this, and a model that tested DDL got deleted ids again after a second widening.

**Rejected.** A reset to the largest value would repeat the ids of deleted rows. A refusal would stop reverts that work, such as that of a table with explicit ids.

**Cost.** One metadata record, which expires with its migration. A revert that lowers the counter ends open write transactions, as `AUTO_INCREMENT=N` does.

**Limits.** The counter stays if inserts have taken it beyond the restored range, or if it was set before group version 3, which left no record. No lower value is then known to be unused.
A widening does not raise the counter if the new type cannot store the former one, or if the revert is no longer among the 1,000 retained migrations. It can then reach ids that were deleted before the revert.

**Tests.** `MigrationValuesIT.restoresCounterInRevertWithoutRepeatingAnId`, of which six cases fail without the fix, `raisesCounterAgainInRevertOfRevert` and `raisesCounterAgainInWideningAfterRevert`.
