# A revert kept the AUTO_INCREMENT counter of its migration

**Found by** a model that tested the operator's tools.

**Symptom.** After the revert of `MODIFY id BIGINT AUTO_INCREMENT, AUTO_INCREMENT=5000000000`, an insert got error 1467. So it did after the revert of a move of the attribute to a wider column.

**Cause.** `MigrationPlanner` planned no counter for an inverse, and nothing recorded the former one.

**Fix.** From group version 3, a cut-over that sets the counter or changes its column records the former value beside the migration. If the counter exceeds the restored column, `CounterHistory`
takes the highest record after a period in which that column generated ids in its range, and the revert resets the counter to it. A revert of that revert raises it again.

**Rejected.** A reset to the largest value would repeat the ids of deleted rows. A refusal would stop reverts that work, such as that of a table with explicit ids.

**Cost.** One metadata record, which expires with its migration. A revert that lowers the counter ends open write transactions, as `AUTO_INCREMENT=N` does.

**Limits.** The counter stays if inserts have taken it beyond the restored range, or if it was set before group version 3, which left no record. No lower value is then known to be unused.
If another statement widens the column after the revert, the counter can reach deleted ids that were generated beyond the restored range.

**Tests.** `MigrationValuesIT.restoresCounterInRevertWithoutRepeatingAnId`, of which six cases fail without the fix, and `raisesCounterAgainInRevertOfRevert`.
