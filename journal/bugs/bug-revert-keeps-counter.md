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

**Second fix.** The first one derived everything from migration records and knew only the last counter. A widening repeated deleted ids if its type could not store that counter, or after 1,000 migrations.
From group version 4, `UsedIds` is one record for each table. One highest counter for each column is not enough: after the ids 2000 to 2499 and a jump to 40000, `SMALLINT` must continue at 2500.
It therefore has one for each bit length of a range's start. If the used ids reach the end of the new type, the widening is refused; raising the counter would have failed every insert.
The records of version 3 are replayed for a table that has none yet, and still expire until its counter is next set. The record of a dropped table is deleted when another is written.

**Tests.** `MigrationValuesIT.restoresCounterInRevertWithoutRepeatingAnId`, of which six cases fail without the fix, `raisesCounterAgainInRevertOfRevert` and `raisesCounterAgainInWideningAfterRevert`.
`UsedIdsTest` and `repeatsNoIdOfAnEarlierRangeInATypeThatCannotStoreTheFormerCounter` cover the second fix.
