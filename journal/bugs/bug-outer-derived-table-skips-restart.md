# A join keeps the rows of its first table across a wait

Fixed. A model that tested the fixes of [statement waits](../statement-waits.md) found it: `outer-derived-table-skips-restart`.

At `READ COMMITTED`, a write of a join began with a derived table of sums, waited for a cart, and then deleted it with the item that its holder had added.

**Cause.** Only a derived table in a hash table counted as a kept read. A plain first table likewise missed rows that the holder added behind its scan.

**Fix.** Every derived table counts. A scan of a join or a subquery restarts the statement if a row was written behind it and the statement waited meanwhile.

**Test.** `StatementWaitTest.seesRowsThatHolderAddsToEarlierTableOfJoin`.
