# A rewrite or index build lowered the AUTO_INCREMENT counter

A model that tested migrations inserted the ids 2 and 3, rolled back, and ran `ALTER TABLE t FORCE`. The next row got the id 2, where MySQL gives 4.

The primary discarded its counter after every hold of a table, and the stored counter has only committed transactions.
`RENAME TABLE` and an abandoned cut-over did the same.

The counter is now discarded only with its table, or after an entry that resets it has been applied.

`CutOverTest.keepsTheAutoIncrementValuesOfARolledBackTransactionReserved` failed without the fix.
