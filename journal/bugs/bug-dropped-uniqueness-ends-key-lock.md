# A change of metadata ends a lock on an absent key

Fixed. A model that tested recorded histories found it: `history/dropped-uniqueness-ends-key-lock`.

A transaction locked an absent unique key. After the index became non-unique, another session inserted that key, and both committed. The finder's leads had three more such changes: a column that becomes nullable
after a search for `NULL`, a new `ENUM` member after a search for it, and a dropped unique index whose key the transaction had found or written.

**Cause.** In each case the definition, and no lock, kept the row absent. `TableWrites` noticed only a dropped keyspace with a lock in it.

**Fix.** `LockAssumptions` records the unique lookups, and the searches for values that a column cannot store. A change that removes such an assumption ends the transaction with 1213; others continue.
Locking instead would take the whole table for `IS NULL` on a column without an index, where MySQL locks nothing.

**Test.** `MetadataChangeTest.abortsOnlyTransactionThatReliedOnDroppedUniqueness`, `abortsTransactionThatFoundRowThroughDroppedUniqueIndex` and `abortsOnlyTransactionThatSearchedForNewlyStorableValue`.
